package owner

// NoticeKind is the log message of a Notice.
type NoticeKind string

// Notice kinds.
const (
	NoticeSessionAttached    NoticeKind = "session attached"
	NoticeSessionDetached    NoticeKind = "session detached"
	NoticeSessionEnded       NoticeKind = "session ended"
	NoticeSessionRefused     NoticeKind = "session refused"
	NoticeTransportDiscarded NoticeKind = "transport discarded"
	NoticeStaleWriteRefused  NoticeKind = "stale write refused"
	NoticeRoomMoved          NoticeKind = "room moved"
	NoticeRoomDeleted        NoticeKind = "room deleted"
	NoticeRoomReleased       NoticeKind = "room released"
	NoticeModerationSaved    NoticeKind = "moderation saved"
	NoticeWebhookFailed      NoticeKind = "webhook failed"
	NoticeWebhooksDropped    NoticeKind = "webhooks dropped"
)

// Reasons of the session transitions that have no protocol.ErrorCode of their own.
const (
	reasonJoined         = "joined"
	reasonResumed        = "resumed"
	reasonSocketClosed   = "socket_closed"
	reasonSilenceTimeout = "silence_timeout"
	reasonDisplaced      = "displaced"
	reasonRoomMoved      = "room_moved"
)

// Notice is a transition that operators may need to know about. Any field but Kind may be empty. Each
// transition of a session has exactly one, whose Reason is a code from a fixed set; Detail is free text.
type Notice struct {
	Kind                NoticeKind
	Identity, SessionID string
	Reason, Detail      string
}

func (o *Owner) addNotice(notice Notice) {
	o.effects.Notices = append(o.effects.Notices, notice)
}

func (o *Owner) addSessionNotice(session *session, kind NoticeKind, reason, detail string) {
	o.addNotice(Notice{Kind: kind, Identity: session.identity, SessionID: session.hash.DeriveSessionID(), Reason: reason, Detail: detail})
}
