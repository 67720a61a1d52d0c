package replica

// TransitionKind is the log message of a Transition.
type TransitionKind string

// Transition kinds.
const (
	TransitionSessionAttached    TransitionKind = "session attached"
	TransitionSessionDetached    TransitionKind = "session detached"
	TransitionSessionEnded       TransitionKind = "session ended"
	TransitionSessionRefused     TransitionKind = "session refused"
	TransitionTransportDiscarded TransitionKind = "transport discarded"
	// TransitionStaleWriteRefused comes from the driver, because the refusal of a commit can outlive its replica.
	TransitionStaleWriteRefused TransitionKind = "stale write refused"
	TransitionRoomMoved         TransitionKind = "room moved"
	TransitionRoomDeleted       TransitionKind = "room deleted"
	TransitionRoomReleased      TransitionKind = "room released"
	TransitionModerationSaved   TransitionKind = "moderation saved"
	TransitionWebhookFailed     TransitionKind = "webhook failed"
	TransitionWebhooksArchived  TransitionKind = "webhooks archived"
	// TransitionWebhooksDropped comes from the dispatcher of the backlog.
	TransitionWebhooksDropped TransitionKind = "webhooks dropped"
)

// Reasons of the session transitions that have no protocol.ErrorCode of their own.
const (
	reasonJoined         = "joined"
	reasonResumed        = "resumed"
	reasonTunneled       = "tunneled"
	reasonSocketClosed   = "socket_closed"
	reasonSilenceTimeout = "silence_timeout"
	reasonDisplaced      = "displaced"
	reasonRoomMoved      = "room_moved"
)

// ReasonNoMedia is that of a TransitionTransportDiscarded after which the client gets relays.
const ReasonNoMedia = "no_media"

// Transition is a change of a session or the room that the node logs and counts. Any field but Kind may be
// empty. A session's Reason is a code from a fixed set; Detail is free text.
type Transition struct {
	Kind                TransitionKind
	Identity, SessionID string
	Reason, Detail      string
}

func (r *Replica) addTransition(transition Transition) {
	r.effects.Transitions = append(r.effects.Transitions, transition)
}

func (r *Replica) addSessionTransition(session *session, kind TransitionKind, reason, detail string) {
	r.addTransition(Transition{Kind: kind, Identity: session.identity, SessionID: session.hash.DeriveSessionID(), Reason: reason, Detail: detail})
}
