package room

import (
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// maxRecorders allows a recorder and its successor.
const maxRecorders = 2

func (s State) listRecorders() []protocol.Participant {
	return slices.Collect(s.ParticipantsOfKind(protocol.ParticipantRecorder))
}

// isStaying reports whether recorder needs neither a replacement nor a successor.
func isStaying(recorder protocol.Participant) bool {
	return recorder.Presence == protocol.PresenceConnected && (recorder.Succession == "" || recorder.Succession == protocol.SuccessionSuccessor)
}

// acceptsRecorder reports whether a further recorder may join. One that is reconnecting may have lost its power, so the join replaces it.
func (s State) acceptsRecorder() bool {
	connected := copyWithout(s.listRecorders(), func(recorder protocol.Participant) bool { return recorder.Presence != protocol.PresenceConnected })
	return len(connected) < maxRecorders && !slices.ContainsFunc(connected, isStaying)
}

// prepareRecorderJoin ends the sessions of the other recorders that are reconnecting. It returns the
// protocol.Participant.Succession of the recorder identity, and its predecessor if that is to be told of the join.
func (b *BatchBuilder) prepareRecorderJoin(identity string) (succession protocol.Succession, predecessor string) {
	for _, recorder := range b.State.listRecorders() {
		switch {
		case recorder.Identity == identity:
		case recorder.Presence == protocol.PresenceConnected:
			succession, predecessor = protocol.SuccessionSuccessor, recorder.Identity
		default:
			b.appendEvent(protocol.Event{Type: protocol.EventLeft, Identity: recorder.Identity, Reason: protocol.CodeSessionReplaced}, nil)
		}
	}
	return succession, predecessor
}
