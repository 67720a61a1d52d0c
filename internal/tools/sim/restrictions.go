package sim

import (
	"reflect"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

const moderationEventCount = "moderation event"

// restriction is a saved moderation event that still holds. A mute has one for each kind. The oracle derives
// them from the events, and checks that neither a later event nor a forwarding table bypasses one.
type restriction struct {
	protocol.Event
	mutedKind protocol.TrackKind
}

func isModeratorRemoval(event protocol.Event) bool {
	return event.Reason == protocol.CodeSessionRemoved || event.Reason == protocol.CodeBanned || event.Reason == protocol.CodeRoomClosed
}

func (r restriction) forbidsSending(kind protocol.TrackKind) bool {
	return r.Type == protocol.EventLeft || r.mutedKind == kind || r.Grants != nil && !slices.Contains(r.Grants.Publish, kind)
}

func (r restriction) forbidsReceiving() bool {
	return r.Type == protocol.EventLeft || r.Grants != nil && !r.Grants.Subscribe
}

// updateRestrictions handles a newly saved event about c.
func (o *oracle) updateRestrictions(history *roomHistory, c *client, event protocol.Event) {
	history.restrictions = slices.DeleteFunc(history.restrictions, func(r restriction) bool {
		return r.Identity == event.Identity && r.isLiftedBy(c, event)
	})
	if event.Kinds == nil && event.Grants == nil && !isModeratorRemoval(event) {
		return
	}
	o.simulation.counts[moderationEventCount]++
	for _, kind := range event.Kinds {
		history.restrictions = append(history.restrictions, restriction{Event: event, mutedKind: kind})
	}
	if event.Kinds == nil {
		history.restrictions = append(history.restrictions, restriction{Event: event})
	}
}

// adoptStoredGrants handles the join of c. Grants that were set while its identity was absent made no event, so they
// are read from the store.
func (o *oracle) adoptStoredGrants(history *roomHistory, c *client, join protocol.Event) {
	isGrants := func(r restriction) bool { return r.Identity == join.Identity && r.Grants != nil }
	var known restriction
	if index := slices.IndexFunc(history.restrictions, isGrants); index >= 0 {
		known = history.restrictions[index]
	}
	for _, stored := range history.state.Restrictions(wallClockStart) {
		if stored.Identity == join.Identity {
			join.Grants = stored.Grants
		}
	}
	o.checkStoredGrants(c, join.Grants, known)
	if join.Grants != nil && !reflect.DeepEqual(join.Grants, known.Grants) {
		history.restrictions = append(slices.DeleteFunc(history.restrictions, isGrants), restriction{Event: join})
	}
}

// checkStoredGrants checks that stored, which may be nil, are the grants of a call that neither known nor a
// confirmed later call has superseded.
func (o *oracle) checkStoredGrants(c *client, stored *protocol.Grants, known restriction) {
	calls := o.simulation.moderationCalls
	setsGrants := func(call *moderationCall) bool {
		return call.roomName == c.claims.Room && call.Identity == c.claims.Identity && call.Action == room.ModerationSetGrants
	}
	isConfirmed := func(call *moderationCall) bool { return setsGrants(call) && call.result != nil }
	isSuperseded := func(call *moderationCall) bool {
		precedesKnown := call.result.Sequence < known.Sequence && !reflect.DeepEqual(stored, known.Grants)
		return precedesKnown || slices.ContainsFunc(calls[call.laterCallIndex:], isConfirmed)
	}
	isSource := func(call *moderationCall) bool {
		return setsGrants(call) && reflect.DeepEqual(call.getEffectiveGrants(), stored) && (call.result == nil || !isSuperseded(call))
	}
	if (stored != nil || slices.ContainsFunc(calls, isConfirmed)) && !slices.ContainsFunc(calls, isSource) {
		failf("%s joined with the stored grants %+v, which are not those of its last call", c, stored)
	}
}

// isLiftedBy reports whether an event about c ends r, and fails if it does so wrongly.
func (r restriction) isLiftedBy(c *client, event protocol.Event) bool {
	if r.Type == protocol.EventLeft {
		// No simulated token is newer than a removal.
		failf("%s has the event %+v after its removal at event %d", c, event, r.Sequence)
	}
	if event.Type != protocol.EventUnmuted || c.trackKinds[event.TrackID] != r.mutedKind {
		return r.Grants != nil && event.Grants != nil
	}
	if c.requests[event.RequestID].appliedAtRequest < r.Sequence {
		failf("%s lifted the mute at event %d with a request that it made before that event", c, r.Sequence)
	}
	return true
}

// checkTable checks the restrictions that a replica has confirmed, or that were saved before its epoch.
func (o *oracle) checkTable(running *runningRoom) {
	for _, r := range o.getRoom(running.id.Room).restrictions {
		if r.Epoch >= running.report.Position.Epoch && r.Sequence > running.confirmedSequence {
			continue
		}
		r.checkTable(running)
	}
}

func (r restriction) checkTable(running *runningRoom) {
	for _, entry := range running.table.Transports {
		if c := running.node.connections[replica.GetCreatingConnection(entry.ID)].client; c.claims.Identity == r.Identity {
			c.simulation.counts["transport checked against a restriction"]++
			r.checkEntry(c, entry)
		}
	}
}

func (r restriction) checkEntry(c *client, entry table.Transport) {
	isForbidden := func(uplink table.Uplink) bool { return !uplink.Muted && r.forbidsSending(c.trackKinds[uplink.TrackID]) }
	if slices.ContainsFunc(entry.Uplinks, isForbidden) || len(entry.Downlinks) > 0 && r.forbidsReceiving() {
		failf("transport %+v of %s bypasses the event %+v", entry, c, r.Event)
	}
}
