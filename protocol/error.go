package protocol

import (
	"fmt"
	"slices"
)

// ErrorCode is the machine-readable cause of an Error or of the end of a session.
type ErrorCode string

// Codes after which the client tries again.
const (
	// CodeRetry means that the outcome is unknown: send the same Hello or request id again.
	CodeRetry ErrorCode = "retry"
	// CodeNoCapacity refuses a join for load. Another node would not admit it either, so the client waits before it tries any.
	CodeNoCapacity ErrorCode = "no_capacity"
	// CodeTransportFailed means that the node discarded the transport: resume with a new one.
	CodeTransportFailed ErrorCode = "transport_failed"
	// CodeOtherStore refuses a Hello whose StoreID is from a node with the same cluster key and another store.
	// Either the store was lost, or two clusters share a key.
	CodeOtherStore ErrorCode = "other_store"
	// CodeOtherCluster refuses a Hello whose StoreID is from a node with another cluster key and another store.
	CodeOtherCluster ErrorCode = "other_cluster"
)

// Final refusals of a message, a Hello or a Request. The refused operation has no effect.
const (
	CodeInvalidMessage   ErrorCode = "invalid_message"
	CodeInvalidToken     ErrorCode = "invalid_token"
	CodeTokenExpired     ErrorCode = "token_expired"
	CodePermissionDenied ErrorCode = "permission_denied"
	CodeRoomFull         ErrorCode = "room_full"
	CodeTooManyTracks    ErrorCode = "too_many_tracks"
	CodeTrackExists      ErrorCode = "track_exists"
	CodeTrackNotFound    ErrorCode = "track_not_found"
	CodeSessionNotFound  ErrorCode = "session_not_found"
	// CodeTokenRevoked refuses a token that was issued before its identity was removed or its room closed.
	CodeTokenRevoked ErrorCode = "token_revoked"
	// CodeRateLimited rejects a publish by an identity that has exceeded its change rate, or a message above its rate.
	CodeRateLimited ErrorCode = "rate_limited"
	// CodeMutedByModerator rejects an unmute that was requested before the client applied a moderator's mute.
	CodeMutedByModerator ErrorCode = "muted_by_moderator"
	// CodeNotFinalized rejects a request whose data the cluster can store only once its upgrade is finalized.
	CodeNotFinalized ErrorCode = "not_finalized"
)

// Reasons for which a session ends. All are final.
const (
	CodeSessionLeft     ErrorCode = "session_left"
	CodeSessionExpired  ErrorCode = "session_expired"
	CodeSessionReplaced ErrorCode = "session_replaced"
	CodeSessionLagging  ErrorCode = "session_lagging"
	CodeStoreLost       ErrorCode = "store_lost"
	CodeSessionTooOld   ErrorCode = "session_too_old"
	CodeSessionRemoved  ErrorCode = "session_removed"
	CodeRoomClosed      ErrorCode = "room_closed"
	// CodeLeaveTimeout comes from an SDK whose leave no node confirmed. The session expires instead.
	CodeLeaveTimeout ErrorCode = "leave_timeout"
	// CodeBanned also refuses the identity's later joins.
	CodeBanned ErrorCode = "banned"
)

// CodeTrackRejected is the reason of an EventUnpublished for a track whose offer the server has rejected.
const CodeTrackRejected ErrorCode = "track_rejected"

// Error is a refusal. Message is for people and may change between versions.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message,omitempty"`
	// RetryAfterMilliseconds, in the reply to a Hello, is the least delay before the next Hello at that node.
	RetryAfterMilliseconds int64 `json:"retry_after_ms,omitzero"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code ErrorCode, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string {
	return string(e.Code) + ": " + e.Message
}

// IsFinal reports whether repeating the operation is pointless.
func (e *Error) IsFinal() bool {
	return !slices.Contains([]ErrorCode{CodeRetry, CodeNoCapacity, CodeTransportFailed, CodeOtherStore, CodeOtherCluster}, e.Code)
}
