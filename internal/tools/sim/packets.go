package sim

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	packetInterval = 20 * time.Millisecond
	// renegotiationTime is how long after a change a track may still be interrupted by it.
	renegotiationTime = time.Second
	// maxHeldRequestTime covers the 2 s for which a new owner may hold a change.
	maxHeldRequestTime = 2500 * time.Millisecond
)

// flow is one subscriber's reception of one track.
type flow struct {
	subscriber *client
	trackID    string
}

// samplePackets follows a packet of every track to every subscriber.
func (o *oracle) samplePackets(lastDelivered map[flow]bool) {
	if o.world.quiet {
		return
	}
	delivered := map[flow]bool{}
	for _, subscriber := range o.world.clients {
		history := o.getRoom(subscriber.claims.Room)
		for track := range history.state.Subscriptions(subscriber.claims.Identity) {
			_, identity, _ := history.state.FindTrack(track.ID)
			publisher, key := history.clients[identity], flow{subscriber, track.ID}
			if !slices.Contains(publisher.trackIDs, track.ID) {
				continue // It is being unpublished.
			}
			delivered[key] = publisher.isDelivered(key)
			if !delivered[key] && publisher.isMutePending(track.ID) {
				delivered[key] = lastDelivered[key]
				continue
			}
			o.checkPacket(key, track, lastDelivered[key], delivered[key])
		}
	}
	o.world.schedule(packetInterval, func() { o.samplePackets(delivered) })
}

func (o *oracle) checkPacket(key flow, track protocol.Track, wasDelivered, isDelivered bool) {
	history := o.getRoom(key.subscriber.claims.Room)
	if track.Muted {
		if key.subscriber.appliedSequence == history.state.Sequence {
			if o.world.counts["packet checked after a mute"]++; isDelivered {
				failf("%s received %s after it saw the mute", key.subscriber, key.trackID)
			}
		}
		return
	}
	if key.subscriber.selection.PreviousID != 0 {
		o.world.counts["packet checked during a handover"]++
	}
	if !wasDelivered || o.world.now-history.trackChangedAt[key.trackID] < renegotiationTime {
		return
	}
	if !isDelivered || key.subscriber.state == clientstate.StateReconnecting {
		failf("%s (%s) lost a packet of %s", key.subscriber, key.subscriber.state, key.trackID)
	}
}

// isMutePending reports whether c has asked for a mute that has not committed. Its SDK has stopped
// sending, and an old owner that cannot tell whether the mute was saved stops forwarding.
func (c *client) isMutePending(trackID string) bool {
	for _, request := range c.requests {
		isPending := request.sequence == 0 && !request.rejected && c.world.now-request.requestedAt < maxHeldRequestTime
		if isPending && request.Action == protocol.ActionMute && request.TrackID == trackID {
			return true
		}
	}
	return false
}

// isDelivered reports whether a packet that c writes now reaches the subscriber. It ignores the
// publisher's own mute, so that only the server enforces it.
func (c *client) isDelivered(key flow) bool {
	hasTrack := func(stream table.Stream) bool { return stream.TrackID == key.trackID }
	paths := []*mediaPath{c.findPath(c.selection.PreviousID), c.findPath(c.selection.CurrentID)}
	if c.selection.Switching {
		slices.Reverse(paths)
	}
	index := slices.IndexFunc(paths, func(path *mediaPath) bool {
		return path != nil && path.connected && slices.ContainsFunc(path.Sending, hasTrack)
	})
	if index < 0 || !c.world.findHost(paths[index].Node.URL).node.hasPermit() {
		return false
	}
	forwarding, source := c.findServerEnd(paths[index])
	if source == nil || !slices.ContainsFunc(source.Uplinks, func(uplink table.Uplink) bool { return hasTrack(uplink.Stream) && !uplink.Muted }) {
		return false
	}
	return slices.ContainsFunc(key.subscriber.paths, func(path *mediaPath) bool {
		entry := path.findEntry(forwarding)
		return entry != nil && path.connected && slices.ContainsFunc(entry.Downlinks, hasTrack) && slices.ContainsFunc(path.Receiving, hasTrack)
	})
}
