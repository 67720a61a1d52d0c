package history

import "github.com/wovenleaf/rsfu/protocol"

// CommandKind names a moderation command.
type CommandKind string

// Command kinds. Mute and WithdrawGrant apply to audio.
const (
	Mute          CommandKind = "mute"
	WithdrawGrant CommandKind = "withdraw_grant"
	RestoreGrant  CommandKind = "restore_grant"
	Remove        CommandKind = "remove"
	Ban           CommandKind = "ban"
	Unban         CommandKind = "unban"
	// AssignGroups replaces the breakout groups, and has no identity.
	AssignGroups CommandKind = "assign_groups"
)

// Command is a moderation request, from its first attempt at Start to its final reply at the time of its record.
// The commands of a room do not overlap. One that has the Key of an earlier Command is a late retry.
type Command struct {
	Start    Time            `json:"start"`
	Kind     CommandKind     `json:"kind"`
	Identity string          `json:"identity"`
	Key      string          `json:"key"`
	Groups   protocol.Groups `json:"groups,omitempty"`
	// Status is the reply's HTTP status, or 0 if no final reply arrived.
	Status       int    `json:"status"`
	Sequence     uint64 `json:"sequence,omitempty"`
	SessionCount int    `json:"session_count,omitempty"`
}

// Read is a successful read of a room through the admin API, from Start to the time of its record.
type Read struct {
	Start    Time     `json:"start"`
	Node     string   `json:"node"`
	Sequence uint64   `json:"sequence"`
	Banned   []string `json:"banned,omitempty"`
	// IsFinal marks a read after the quiet period, while no event commits. Only it has Participants.
	IsFinal      bool                   `json:"final,omitempty"`
	Participants []protocol.Participant `json:"participants,omitempty"`
}

// Webhook is one request to the backend's receiver.
type Webhook struct {
	ID   string `json:"id"`
	Body string `json:"body"`
	// IsAuthentic tells that its signature is valid, and IsAccepted that the receiver answered 200.
	IsAuthentic bool `json:"authentic"`
	IsAccepted  bool `json:"accepted"`
}

// RecordCommand follows the final reply to command, or the end of its attempts.
func (r *Recorder) RecordCommand(room string, command Command) {
	r.recordBackend(room, Record{Kind: KindCommand, Command: &command})
}

// RecordRead follows the last reply of read.
func (r *Recorder) RecordRead(room string, read Read) {
	r.recordBackend(room, Record{Kind: KindRead, Read: &read})
}

// RecordWebhook precedes the receiver's reply. It needs Settings.HasWebhooks.
func (r *Recorder) RecordWebhook(room string, webhook Webhook) {
	r.recordBackend(room, Record{Kind: KindWebhook, Webhook: &webhook})
}

// RecordAudit records the store's state of room, read after the observer's RecordRoster. Every room
// needs exactly one, also if the store has no such room.
func (r *Recorder) RecordAudit(room string, audit Audit) {
	r.recordBackend(room, Record{Kind: KindAudit, Audit: &audit})
}

func (r *Recorder) recordBackend(room string, record Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getRoom(room).appendRecord(r.clock, record)
}
