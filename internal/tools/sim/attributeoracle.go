package sim

import (
	"context"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// attributeOracle checks attributes and hidden participants, and shares no logic with package room. The oracle's general
// checks add that every client ends with the stored roster.
type attributeOracle struct {
	simulation *simulation
	// sequenceBySlide has the event that gave the room's attribute "slide" each of its values.
	sequenceBySlide map[string]uint64
}

// getAttributeOracle returns nil in a run without attributes. o may be nil.
func (o *messageOracle) getAttributeOracle() *attributeOracle {
	if o == nil {
		return nil
	}
	return o.attributes
}

// checkCommitted handles a newly saved event that has attributes.
func (o *attributeOracle) checkCommitted(history *roomHistory, event protocol.Event) {
	o.simulation.counts["attributes saved"]++
	if slide := event.Attributes.Room["slide"]; slide != "" {
		if earlier := o.sequenceBySlide[slide]; earlier != 0 {
			failf("attribute change of event %d was already saved as event %d", event.Sequence, earlier)
		}
		o.sequenceBySlide[slide] = event.Sequence
	}
	if event.Identity == "" {
		return
	}
	c := history.clients[event.Identity]
	requested := c.requests[event.RequestID].Attributes
	isWithdrawn := slices.ContainsFunc(history.restrictions, func(r restriction) bool { return r.Identity == event.Identity && r.Grants != nil })
	if c.endReason != "" || isWithdrawn || !maps.Equal(requested.Room, event.Attributes.Room) {
		failf("%s, with the end reason %q and withdrawn grants %t, asked for %+v and caused %+v", c, c.endReason, isWithdrawn, requested, event.Attributes)
	}
	for identity, values := range requested.Participants {
		target, saved := history.clients[identity], event.Attributes.Participants[identity]
		isPresent := target != nil && target.endReason == "" && identity != recorderIdentity
		if isPresent && !maps.Equal(saved, values) || !isPresent && (saved != nil || values["hand"] != "") {
			failf("event %d has the values %v for %s, whose presence is %t; %s asked for %v", event.Sequence, saved, identity, isPresent, c, values)
		}
	}
}

// checkState handles the state after each commit. o may be nil.
func (o *attributeOracle) checkState(roomName string, history *roomHistory) {
	if o == nil {
		return
	}
	state := history.state
	recorder, hasRecorder := state.FindParticipant(recorderIdentity)
	if state.Room.IsRecording != hasRecorder || hasRecorder && len(state.Sessions()) == 1 {
		failf("%s has the recording mark %t and the participants %+v", roomName, state.Room.IsRecording, state.Participants())
	}
	entries, _ := o.simulation.store.ListPendingRecordings(context.Background(), "", len(o.simulation.oracle.rooms))
	isPending := slices.ContainsFunc(entries, func(entry store.PendingRecording) bool { return entry.Room == roomName })
	if isPending != (!state.IsEmpty() && recorder.Presence != protocol.PresenceConnected) {
		failf("%s is listed as pending: %t, and has the participants %+v", roomName, isPending, state.Participants())
	}
	for _, participant := range state.Participants() {
		if c := history.clients[participant.Identity]; participant.Attributes["role"] != c.claims.Attributes["role"] {
			failf("%s has the attributes %v, but its token has %v", c, participant.Attributes, c.claims.Attributes)
		}
	}
	if slide := findLastSlide(history.events); state.Room.Attributes["slide"] != slide {
		failf("%s has the attributes %v, but its last change set the slide %q", roomName, state.Room.Attributes, slide)
	}
}

func findLastSlide(events []protocol.Event) string {
	for _, event := range slices.Backward(events) {
		if event.Attributes != nil && len(event.Attributes.Room) > 0 {
			return event.Attributes.Room["slide"]
		}
	}
	return ""
}

// checkBackendResult checks the accepted result of the backend's change.
func (o *attributeOracle) checkBackendResult(command room.Moderation, result room.ModerationResult) {
	if saved := o.sequenceBySlide[command.Attributes.Room["slide"]]; saved != result.Sequence {
		failf("attribute change of the backend has the result %d, but the log has sequence %d", result.Sequence, saved)
	}
	o.simulation.counts["backend attributes saved"]++
}

// isHiddenFrom reports whether c must not learn of identity.
func isHiddenFrom(c *client, identity string) bool {
	return identity == recorderIdentity && c.claims.Identity != identity
}

// checkRecorderHidden checks everything that a node writes to c, whether or not the SDK would accept it.
func checkRecorderHidden(c *client, message protocol.ServerMessage) {
	isNamed := slices.ContainsFunc(message.Events, func(event protocol.Event) bool { return isHiddenFrom(c, event.Identity) })
	if welcome := message.Welcome; welcome != nil {
		isNamed = slices.ContainsFunc(welcome.Participants, func(participant protocol.Participant) bool { return isHiddenFrom(c, participant.Identity) })
	}
	if isNamed {
		failf("%s was told of the recorder: %+v", c, message)
	}
}

// checkEmptyRoom handles the event that ends a recorder's session for protocol.CodeRoomEmpty.
func (o *oracle) checkEmptyRoom(history *roomHistory, event protocol.Event) {
	for identity, c := range history.clients {
		if identity != recorderIdentity && c.endReason == "" {
			failf("event %d ended the recorder's session although %s is in the room", event.Sequence, c)
		}
	}
	// The result of a moderation also counts the session that it ends in this way.
	if isModeratorRemoval(history.events[event.Sequence-2]) {
		o.simulation.counts[moderationEventCount]++
	}
}
