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
)

// flow is one subscriber's reception of one track.
type flow struct {
	subscriber *client
	trackID    string
}

// samplePackets follows a packet of every track to every subscriber.
func (o *oracle) samplePackets(lastDelivered map[flow]bool) {
	if o.simulation.quiet {
		return
	}
	delivered := map[flow]bool{}
	for _, subscriber := range o.simulation.clients {
		history := o.getRoom(subscriber.claims.Room)
		for track := range history.state.Subscriptions(subscriber.claims.Identity) {
			_, identity, _ := history.state.FindTrack(track.ID)
			publisher, key := history.clients[identity], flow{subscriber, track.ID}
			if !slices.Contains(publisher.trackIDs, track.ID) {
				continue // It is being unpublished.
			}
			delivered[key] = publisher.isDelivered(key)
			o.checkPacket(key, track, lastDelivered[key], delivered[key])
		}
	}
	o.simulation.schedule(packetInterval, func() { o.samplePackets(delivered) })
}

func (o *oracle) checkPacket(key flow, track protocol.Track, wasDelivered, isDelivered bool) {
	history := o.getRoom(key.subscriber.claims.Room)
	if track.Muted {
		if key.subscriber.appliedSequence == history.state.Sequence {
			if o.simulation.counts["packet checked after a mute"]++; isDelivered {
				failf("%s received %s after it saw the mute", key.subscriber, key.trackID)
			}
		}
		return
	}
	if key.subscriber.isMoving() {
		o.simulation.counts["packet checked during a move"]++
	}
	if !wasDelivered || o.simulation.now-history.trackChangedAt[key.trackID] < renegotiationTime {
		return
	}
	if !isDelivered || key.subscriber.state == clientstate.StateReconnecting {
		failf("%s (%s) lost a packet of %s", key.subscriber, key.subscriber.state, key.trackID)
	}
}

// isMoving reports whether c still has the transport on which it sent before.
func (c *client) isMoving() bool {
	return c.findPath(c.previousSendID) != nil
}

// isDelivered reports whether a packet that c writes now reaches the subscriber. It ignores the
// publisher's own mute, so that only the server and the subscriber enforce it.
func (c *client) isDelivered(key flow) bool {
	hasTrack := func(stream table.Stream) bool { return stream.TrackID == key.trackID }
	paths := []*mediaPath{c.findPath(c.selection.SendID), c.findPath(c.trackTransportIDs[key.trackID])}
	index := slices.IndexFunc(paths, func(path *mediaPath) bool {
		return path != nil && path.IsConnected && slices.ContainsFunc(path.Sending, hasTrack)
	})
	if index < 0 {
		return false
	}
	c.trackTransportIDs[key.trackID] = paths[index].TransportID
	running, source := c.findSuccessor(paths[index])
	isForwarded := func(uplink table.Uplink) bool { return hasTrack(uplink.Stream) && !uplink.Muted }
	if running == nil || !running.mayForward() || !slices.ContainsFunc(source.Uplinks, isForwarded) {
		return false
	}
	subscriber := key.subscriber
	return slices.ContainsFunc(subscriber.paths, func(path *mediaPath) bool {
		entry := path.findEntry(running.table)
		return entry != nil && entry.Group == source.Group && path.IsConnected && slices.ContainsFunc(entry.Downlinks, hasTrack) && slices.ContainsFunc(path.Receiving, hasTrack) &&
			(path.TransportID == subscriber.selection.PrimaryID || subscriber.machine.Roster().AllowsMedia(subscriber.claims.Identity, key.trackID))
	})
}
