package forward

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// maxReplayAge is the longest gap that is replayed. After a longer one the subscriber needs a current picture.
	maxReplayAge = time.Second
	// replayDuration is the time over which a replay is spread. Keyframes would arrive within a frame interval too.
	replayDuration = 60 * time.Millisecond
	// replayLead is how far a replay may be ahead of its rate.
	replayLead = rtpstream.FeedbackInterval
)

// replay sends a peer the video that went to its previous address, one stream at a time.
type replay struct {
	peer *peer
	// The live packets of downlinks stay in the cache until the replay reaches them.
	downlinks []*downlink
	// gapBytes take replayDuration. idleAt is when sentBytes have left at that rate.
	gapBytes, sentBytes int
	idleAt              time.Time
}

// resumeDownlinks continues p's video on a new address. gapAge is the age of the first packet that p may have missed.
//
// The new path's capacity is unknown for a round trip, so a gap is replayed only if it is no larger than the
// keyframe that it saves. journal/decisions/network-switch.md has what larger replays gain, and cost on a slow path.
func (p *peer) resumeDownlinks(gapAge time.Duration) {
	r := p.router
	started := &replay{peer: p, idleAt: r.now}
	for _, d := range p.downlinks {
		switch gap, found := d.findReplayableGap(gapAge); {
		case !found:
			d.requestKeyframe()
		case d.keyframeBudget.AllowRequest(r.now):
			d.isReplaying, d.replayIndex = true, gap.FirstIndex
			d.track.source.extendRetention()
			started.downlinks, started.gapBytes = append(started.downlinks, d), started.gapBytes+gap.PayloadBytes
		}
	}
	r.replays = append(r.replays, started)
}

// findReplayableGap finds none that is larger than a keyframe, or during a replay, whose first packets are older than age.
func (d *downlink) findReplayableGap(age time.Duration) (gap rtpstream.Gap, found bool) {
	if d.track.source == nil || !d.canSend() || d.IsWaiting() || d.isReplaying || !d.Stream().IsVideo() || age > maxReplayAge {
		return rtpstream.Gap{}, false
	}
	gap, found = d.track.source.cache.FindGap(d.peer.router.now, age)
	return gap, found && gap.PayloadBytes <= d.track.source.cache.GetKeyframeBytes()
}

// advanceReplays queues the packets that are due.
func (r *router) advanceReplays() {
	r.replays = slices.DeleteFunc(r.replays, func(current *replay) bool {
		if r.engine.callGuarded(current.queuePackets) {
			current.peer.disable()
			return true
		}
		return len(current.downlinks) == 0
	})
}

func (r *replay) queuePackets() {
	now := r.peer.router.now
	if r.idleAt.Before(now) {
		r.idleAt = now
	}
	for len(r.downlinks) > 0 && r.idleAt.Sub(now) < replayLead {
		d := r.downlinks[0]
		source := d.track.source
		if !d.isReplaying || source == nil || !d.canSend() || d.replayIndex >= source.NextIndex() {
			d.isReplaying, r.downlinks = false, r.downlinks[1:]
			continue
		}
		if cached, found := source.cache.Find(now, d.replayIndex); found {
			if packet, ok := d.Rewrite(now, cached); ok && d.maySend(&cached, &packet) {
				d.queueCachedPacket(packet)
				r.chargeBytes(len(packet.Payload))
			}
		}
		d.replayIndex++
	}
}

// chargeBytes paces only the gaps. The live packets behind them would otherwise never let a slow replay end.
func (r *replay) chargeBytes(byteCount int) {
	if chargedBytes := min(byteCount, r.gapBytes-r.sentBytes); chargedBytes > 0 {
		r.sentBytes += chargedBytes
		r.idleAt = r.idleAt.Add(replayDuration * time.Duration(chargedBytes) / time.Duration(r.gapBytes))
	}
}
