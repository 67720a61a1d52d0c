package sim

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// oracle knows what has committed, and checks every commit and every message of a node against it.
type oracle struct {
	simulation   *simulation
	rooms        map[string]*roomHistory
	lastFaultEnd time.Duration
	// mayChangePresence is set by the first fault that does more than cause a wrong activation.
	mayChangePresence bool
	// webhooks has what the receiver has processed, by room instance.
	webhooks map[int64][]replica.Delivery
}

type roomHistory struct {
	// confirmedSequence is the last moderation event that an owner has confirmed.
	confirmedSequence uint64

	state  room.State
	events []protocol.Event // of the current instance, untrimmed
	// clients has the client of each identity's last join.
	clients map[string]*client
	// owners has the incarnation that spoke under each epoch.
	owners         map[int64]string
	trackChangedAt map[string]time.Duration
	// assignments start with the last confirmed one. They are empty in a room that never had groups.
	assignments []assignment
	// seenEpoch is the highest epoch under which a client has attached.
	seenEpoch    int64
	restrictions []restriction
}

func (o *oracle) getRoom(name string) *roomHistory {
	if o.rooms[name] == nil {
		o.rooms[name] = &roomHistory{clients: map[string]*client{}, owners: map[int64]string{}, trackChangedAt: map[string]time.Duration{}}
	}
	return o.rooms[name]
}

func (o *oracle) recordCommit(commit store.Commit) {
	log, _ := o.simulation.store.ReadLog(context.Background(), commit.Room)
	restored, err := room.Restore(log)
	if err != nil {
		failf("log of %s does not restore after batch %d: %v", commit.Room, commit.NextIndex, err)
	}
	if commit.TrimBelow > 1 {
		o.simulation.counts["log trimmed"]++
	}
	history := o.getRoom(commit.Room)
	if restored.State.Instance != history.state.Instance {
		if len(history.state.Sessions()) > 0 {
			failf("%s was deleted with live sessions", commit.Room)
		}
		history.events, history.restrictions = nil, nil
	}
	history.state = restored.State
	ownership, _ := o.simulation.store.GetOwnership(context.Background(), commit.Room)
	for _, event := range restored.Events {
		if event.Sequence <= uint64(len(history.events)) {
			continue
		}
		if event.Epoch != ownership.Epoch {
			failf("%s saved %+v while its epoch was %d", commit.Room, event, ownership.Epoch)
		}
		history.events = append(history.events, event)
		o.checkNewEvent(history, event)
	}
	o.simulation.messages.getAttributeOracle().checkState(commit.Room, history)
}

func (o *oracle) checkNewEvent(history *roomHistory, event protocol.Event) {
	if event.Participant != nil {
		joiner := o.simulation.clients[slices.IndexFunc(o.simulation.clients, func(c *client) bool {
			return c.secretHash.DeriveSessionID() == event.Participant.SessionID
		})]
		if joiner.joined {
			failf("%s joined twice", joiner)
		}
		if event.Type == protocol.EventReplaced {
			replaced := history.clients[event.Identity]
			if joiner.successorIndex > 0 && replaced.index >= joiner.successorIndex {
				failf("the abandoned join of %s replaced the later session of %s", joiner, replaced)
			}
			replaced.endReason = protocol.CodeSessionReplaced
		}
		joiner.joined, history.clients[event.Identity] = true, joiner
		o.adoptStoredGrants(history, joiner, event)
	}
	if event.Message != nil {
		o.simulation.messages.checkCommitted(history, event)
	}
	if event.Attributes != nil {
		o.simulation.messages.attributes.checkCommitted(history, event)
	}
	if event.Type == protocol.EventGroups {
		history.recordAssignment(event)
	}
	if event.Reason == protocol.CodeRoomEmpty {
		o.checkEmptyRoom(history, event)
	}
	history.trackChangedAt[event.TrackID] = o.simulation.now
	c := history.clients[event.Identity]
	o.updateRestrictions(history, c, event)
	if event.RequestID != 0 {
		request := c.requests[event.RequestID]
		if request.sequence != 0 || request.rejected {
			failf("request %d of %s took effect after its outcome %+v", event.RequestID, c, *request)
		}
		request.sequence = event.Sequence
	}
	if event.Type == protocol.EventPresence {
		if c.presenceEventCount++; !o.mayChangePresence {
			failf("%s changed presence without a fault", c)
		}
	}
	if event.Type == protocol.EventLeft {
		c.endReason = event.Reason
		o.simulation.counts["left: "+string(event.Reason)]++
		wasRequested := event.Reason == protocol.CodeSessionLeft || event.Reason == protocol.CodeRoomEmpty ||
			event.Reason == protocol.CodeSessionRemoved && o.simulation.wasModerated(c.claims.Room, event.Identity, room.ModerationRemove) ||
			event.Reason == protocol.CodeBanned && o.simulation.wasModerated(c.claims.Room, event.Identity, room.ModerationBan) ||
			event.Reason == protocol.CodeRoomClosed && o.simulation.wasModerated(c.claims.Room, "", room.ModerationClose)
		if !wasRequested && c.longestAbsence < resumeWindow {
			failf("%s was removed (%s) without having been away for %s", c, event.Reason, resumeWindow)
		}
	}
}

// checkServerMessage runs when a node sends message, so everything in it must have committed.
func (o *oracle) checkServerMessage(conn *connection, message protocol.ServerMessage) {
	c, history, sender := conn.client, o.getRoom(conn.client.claims.Room), conn.node.self.Incarnation
	if owner, spoke := history.owners[message.Epoch]; spoke && owner != sender && message.Epoch != 0 {
		failf("%s and %s both spoke under epoch %d", owner, sender, message.Epoch)
	}
	history.owners[message.Epoch] = sender
	if message.Epoch == 0 && (message.Events != nil || message.Outcome != nil || message.Error != nil && message.Error.IsFinal() && conn.room != nil) {
		failf("%s sent %+v without owning the room", sender, message)
	}
	o.simulation.messages.checkPrivacy(c, message)
	if message.Epoch < history.state.Instance {
		return // The sender owned an instance that has been deleted.
	}
	for _, event := range message.Events {
		history.checkCommitted(o.simulation.messages.restoreSkipped(history, c, event))
	}
	if outcome := message.Outcome; outcome != nil && (outcome.Error == nil || outcome.Error.IsFinal()) {
		request := c.requests[outcome.RequestID]
		if outcome.Sequence != request.sequence {
			failf("%s sent %s the outcome %+v, but the log has sequence %d", sender, c, *outcome, request.sequence)
		}
		if message.Epoch < request.epochAtFirstSend {
			failf("%s answered request %d of %s under epoch %d, although it was first sent after epoch %d began",
				sender, outcome.RequestID, c, message.Epoch, request.epochAtFirstSend)
		}
		request.rejected = outcome.Error != nil
	}
}

func (h *roomHistory) checkCommitted(event protocol.Event) {
	if event.Sequence > uint64(len(h.events)) || !reflect.DeepEqual(event, h.events[event.Sequence-1]) {
		failf("event %+v is not in the log", event)
	}
}
