package sim

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// findDivergence returns nil once the store, the forwarding tables and every client agree, and every move
// has a result.
func (o *oracle) findDivergence() error {
	for _, c := range o.simulation.clients {
		if err := compareClient(c, o.getRoom(c.claims.Room).state); err != nil {
			return fmt.Errorf("%s: %w", c, err)
		}
		if err := o.findMissingWebhook(c.claims.Room); err != nil {
			return err
		}
	}
	for _, host := range o.simulation.hosts {
		if n := host.node; !n.dead && n.pendingMoveCount > 0 {
			return fmt.Errorf("%s has not answered %d moves", n.self.Incarnation, n.pendingMoveCount)
		}
	}
	return o.simulation.findModerationDivergence()
}

func compareClient(c *client, state room.State) error {
	_, live := state.FindSession(c.secretHash)
	self, _ := state.FindParticipant(c.claims.Identity)
	visible := slices.DeleteFunc(state.Participants(), func(other protocol.Participant) bool { return isHiddenFrom(c, other.Identity) })
	switch roster := c.machine.Roster(); {
	case c.dead && live:
		return errors.New("session has not expired")
	case c.dead:
		return nil
	case !live || c.state != clientstate.StateConnected || self.Presence != protocol.PresenceConnected:
		return fmt.Errorf("state is %s, and the stored presence %q", c.state, self.Presence)
	case roster.Sequence != state.Sequence || !reflect.DeepEqual(roster.Participants(), visible) || !reflect.DeepEqual(roster.Room, state.Room):
		return fmt.Errorf("roster at %d differs from the store's at %d", roster.Sequence, state.Sequence)
	}
	if c.pendingQueryCount > 0 {
		return fmt.Errorf("%d queries of the history have no page", c.pendingQueryCount)
	}
	for id := range uint64(len(c.requests)) {
		if !c.requests[id+1].completed {
			return fmt.Errorf("request %d has no outcome", id+1)
		}
	}
	if stored := listTrackIDs(self.Tracks); !slices.Equal(stored, slices.Sorted(slices.Values(c.trackIDs))) {
		return fmt.Errorf("stored tracks are %v, but the application has %v", stored, c.trackIDs)
	}
	if c.selection.SendID != c.selection.PrimaryID {
		return fmt.Errorf("selection is %+v, expected the owner's transport", c.selection)
	}
	return compareLinks(c, self.Tracks, slices.Collect(state.Subscriptions(self.Identity)))
}

// compareLinks checks the transport to the owner and, unless the client keeps none, the one to the standby.
func compareLinks(c *client, tracks, subscriptions []protocol.Track) error {
	if len(c.paths) == 0 && len(tracks)+len(subscriptions) == 0 {
		return nil
	}
	expectedCount := 2
	if c.hasNoStandby {
		expectedCount = 1
	}
	if len(c.paths) != expectedCount && len(tracks)+len(subscriptions) > 0 {
		return fmt.Errorf("client has %d transports, expected %d", len(c.paths), expectedCount)
	}
	for _, path := range c.paths {
		if err := compareMedia(c, path, tracks, subscriptions); err != nil {
			return fmt.Errorf("transport to %s: %w", path.Node.Name, err)
		}
	}
	return nil
}

func compareMedia(c *client, path *mediaPath, tracks, subscriptions []protocol.Track) error {
	_, entry := c.findServerEnd(path)
	if entry == nil || c.offerPending {
		return errors.New("transport is not connected and stable")
	}
	var uplinks []table.Stream
	for _, uplink := range entry.Uplinks {
		if !slices.ContainsFunc(tracks, func(track protocol.Track) bool { return track.ID == uplink.TrackID && track.Muted == uplink.Muted }) {
			return fmt.Errorf("uplink %+v matches none of the tracks %+v", uplink, tracks)
		}
		uplinks = append(uplinks, uplink.Stream)
	}
	return errors.Join(compareStreams(tracks, path.Sending, uplinks), compareStreams(subscriptions, path.Receiving, entry.Downlinks))
}

func compareStreams(tracks []protocol.Track, atClient, atServer []table.Stream) error {
	var negotiated []string
	for _, stream := range atClient {
		if slices.ContainsFunc(tracks, func(track protocol.Track) bool {
			return track.ID == stream.TrackID && track.GetCodec() != stream.Codec.GetName()
		}) {
			return fmt.Errorf("stream %+v has another codec than its track in %+v", stream, tracks)
		}
		negotiated = append(negotiated, stream.TrackID)
	}
	slices.Sort(negotiated)
	if !slices.Equal(atClient, atServer) || !slices.Equal(negotiated, listTrackIDs(tracks)) {
		return fmt.Errorf("tracks %v have the streams %v at the client and %v at the server", tracks, atClient, atServer)
	}
	return nil
}

func listTrackIDs(tracks []protocol.Track) []string {
	var ids []string
	for _, track := range tracks {
		ids = append(ids, track.ID)
	}
	slices.Sort(ids)
	return ids
}

// findLeakedRecord returns nil once the store has no room, and no lease or record of a dead node.
func (o *oracle) findLeakedRecord() error {
	records := o.simulation.store.ListRecords()
	leases, _ := o.simulation.store.ListLeases(context.Background())
	liveCount := 0
	for _, host := range o.simulation.hosts {
		if !host.node.dead {
			liveCount++
		}
	}
	if len(records.Ownerships) > 0 || len(records.Nodes) != liveCount || len(leases) != liveCount {
		return fmt.Errorf("store has %+v and the leases %v for %d live nodes", records, leases, liveCount)
	}
	return nil
}
