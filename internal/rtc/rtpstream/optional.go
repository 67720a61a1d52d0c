package rtpstream

import "slices"

// A browser forgets the video that feedback has acknowledged. After a takeover it therefore cannot resend what the previous
// replica received after its last checkpoint. That replica has forwarded those packets, so their loss needs no keyframe
// unless a subscriber requests one of them.

// optionalRange is the gap that follows a checkpoint. The zero value has no packets.
type optionalRange struct {
	// isNext lasts from ExpectAcknowledgedPackets until the next gap or new packet.
	isNext bool
	// indexes has the packets of that gap that have neither arrived nor been required.
	indexes []uint64
}

// ExpectAcknowledgedPackets makes the packets between NextIndex and the next new one optional.
func (r *Receiver) ExpectAcknowledgedPackets() { r.optional.isNext = true }

// recordOptionalGap precedes the handling of a packet above all earlier ones.
func (r *Receiver) recordOptionalGap(next uint64) {
	if r.optional.isNext = false; next-r.nextIndex <= MaxOutageCount {
		for index := r.nextIndex; index < next; index++ {
			r.optional.indexes = append(r.optional.indexes, index)
		}
	}
}

func (o *optionalRange) removeIndex(index uint64) (wasOptional bool) {
	position, wasOptional := slices.BinarySearch(o.indexes, index)
	if wasOptional {
		o.indexes = slices.Delete(o.indexes, position, position+1)
	}
	return wasOptional
}

// RequirePacket tells r that a subscriber lacks index. If that was optional, and r has given it up, r requests a keyframe.
func (r *Receiver) RequirePacket(index uint64) {
	isMissing := slices.ContainsFunc(r.missing, func(m missingPacket) bool { return m.index == index })
	if r.optional.removeIndex(index) && !isMissing {
		r.abandonPacket(index)
	}
}
