// Package history defines what a run records: everything that clients and the backend sent and
// received, and the faults. All times are offsets from the start of the run, on one monotonic clock.
package history

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// Interval includes both of its ends.
type Interval struct {
	Start, End time.Duration
}

// Timed is a value with the time at which it was observed.
type Timed[T any] struct {
	At    time.Duration
	Value T
}

// History is one run.
type History struct {
	Rooms []*Room
	// Faults are those of nodes and members. Each Session has its own.
	Faults []Fault
	// Quiet is the final period, which has no fault and no change.
	Quiet Interval
	// RecoveryErrors describe processes that did not stop, become ready or answer.
	RecoveryErrors []string
}

// Fault lasts until its links are restored and its processes are ready. In a client's fault,
// Nodes are those that it still reaches.
type Fault struct {
	Interval
	Kind           string
	Nodes, Members []string
	// IsHarmless tells that the owner kept its clients and the store, apart from a pause of under 400 ms.
	IsHarmless bool `json:",omitzero"`
	// Failover is set if the fault crashed an owner while the store was down.
	Failover *Failover `json:",omitzero"`
}

// Failover lasts from the crash of the owner of Room until the standby fails too or the store returns.
type Failover struct {
	Interval
	Room, StandbyURL string
}

// Room is everything that was observed of one room.
type Room struct {
	Name string
	// Sessions begins with the first one to join, which stays for the whole run.
	Sessions []*Session
	// Writes has the packets of each track id. A packet's number is its index.
	Writes map[string][]Write
	// Commands do not overlap in time.
	Commands []Command
	Reads    []Read
	Webhooks []Webhook
}

// Write is one call of WriteRTP.
type Write struct {
	At time.Duration
	// IsAccepted tells that the SDK returned no error, and IsMuted that the user had muted the track.
	IsAccepted, IsMuted bool `json:",omitzero"`
}

// Session is one call of Join and what followed.
type Session struct {
	Identity string
	// TokenID is equal for the sessions of an identity that used the same token.
	TokenID int
	Join    Interval
	// JoinError and End hold a protocol error code, or the text of another error.
	JoinError string
	End       *Timed[string]
	// LeftAt, unless it is 0, is when the application called Leave.
	LeftAt time.Duration
	// ClosedAt, unless it is 0, is when the application closed the session without leaving.
	ClosedAt time.Duration
	Faults   []Fault

	// Sent and Received are the wire, without pings, heartbeats, credentials and SDP text.
	Sent     []Message[protocol.ClientMessage]
	Received []Message[protocol.ServerMessage]

	// These are what the SDK accepted, did and reported.
	Welcomes    []Timed[protocol.Welcome]
	Applied     []Timed[protocol.Event]
	Requests    []Timed[protocol.Request]
	Outcomes    []Timed[protocol.Outcome]
	Transitions []Timed[Transition]
	States      []Timed[string]
	// Activations has the URL of each link on which the SDK began to send.
	Activations []Timed[string]
	// FinalRoster is nil if the session ended before the quiet period did.
	FinalRoster []protocol.Participant

	// Streams has the received packets of each track id, in arrival order.
	Streams            map[string][]PacketRun
	CorruptPacketCount int
	// FilteredDuplicateCount counts the packets that the SDK dropped as duplicates.
	FilteredDuplicateCount int
}

// Message is a signaling message on the connection with that generation.
type Message[T any] struct {
	At         time.Duration
	Generation uint64
	URL        string
	Value      T
}

// Transition is one step of the client's JSEP state machine.
type Transition struct {
	TransportID         uint64
	Operation, From, To string
	OfferID             uint64
	Cause               protocol.OfferOutcome
}

// Packet is one received packet.
type Packet struct {
	At                time.Duration
	Number            int
	RTPSequenceNumber uint16
	RTPTimestamp      uint32
}

// PacketRun is a series of packets through one node, with consecutive numbers and RTP headers.
type PacketRun struct {
	Node        string
	First, Last Packet
}

// CommandKind names a moderation command.
type CommandKind string

// Command kinds. Mute and WithdrawGrant apply to audio.
const (
	Mute          CommandKind = "mute"
	WithdrawGrant CommandKind = "withdraw-grant"
	RestoreGrant  CommandKind = "restore-grant"
	Remove        CommandKind = "remove"
	Ban           CommandKind = "ban"
	Unban         CommandKind = "unban"
)

// Command is a moderation request, from its first attempt to its final reply. One that has the Key
// of an earlier Command is a late retry.
type Command struct {
	Interval
	Kind          CommandKind
	Identity, Key string
	// Status is 0 if no final reply arrived. RetriedReplies counts the earlier replies by their text.
	Status         int
	RetriedReplies map[string]int
	Sequence       uint64
	SessionCount   int
}

// Read is a successful read of a room and its restrictions through the admin API.
type Read struct {
	Interval
	Node     string
	Sequence uint64
	Banned   []string
	// IsAudit marks the reads after the quiet period. Only they have Participants.
	IsAudit      bool
	Participants []protocol.Participant
}

// Webhook is one request to the receiver.
type Webhook struct {
	At       time.Duration
	ID, Body string
	// IsAccepted tells that the receiver answered 200.
	IsAuthentic, IsAccepted bool
}

// GetClockRate returns the RTP timestamp units per second of VP8 or Opus.
func GetClockRate(isVideo bool) int {
	if isVideo {
		return 90_000
	}
	return 48_000
}
