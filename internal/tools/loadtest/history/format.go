// Package history records what the clients of a load run send and receive, and reads it back for
// the checker. docs/checks.md describes the directory format.
//
// A runner records a run in this order:
//
//  1. Create the Recorder. Every time, including those inside packets, comes from Recorder.Now.
//  2. For each SDK session: Recorder.AddClient, then the Client methods as their comments say.
//  3. Mark MeasureStart, record each fault with StartFault, and mark MeasureEnd.
//  4. Stop making changes, end every pause, partition and client fault, and keep the media flowing.
//     Wait until every live client is connected and every call has returned, or a timeout of at
//     least 20 s passes. Mark QuietStart, wait at least MinQuietPeriod, and mark QuietEnd.
//  5. Call RecordRoster for every live client. In each room, join a fresh observer without
//     subscriptions and call its RecordRoster. Then read the store and call RecordAudit for each room.
//  6. Call RecordClose for every session that is still open, stop the media, and Close the Recorder.
package history

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// Version is the version of the directory format.
	Version = 3
	// MinQuietPeriod is the shortest time from QuietStart to QuietEnd. It is the time that the
	// system has to settle a negotiation.
	MinQuietPeriod = 5 * time.Second

	runFileName       = "run.json"
	roomDirectoryName = "rooms"
)

// Time is the monotonic time since the recorder was created. Zero means "never".
type Time = time.Duration

// Settings are the parameters of a run.
type Settings struct {
	Scenario string `json:"scenario"`
	Seed     int64  `json:"seed"`
	// ResumeWindow is the nodes' --resume-window. It must be positive.
	ResumeWindow time.Duration `json:"resume_window"`
	// StoreMemberCount tells whether a fault of one member leaves a quorum.
	StoreMemberCount int `json:"store_members"`
	// NodeCount tells whether a node without a fault remains. It is 0 if that is unknown.
	NodeCount int `json:"nodes,omitempty"`
	// HasWebhooks tells that the history has every webhook of the events before the quiet period.
	HasWebhooks bool `json:"has_webhooks,omitempty"`
	// StartsUnfinalized tells that the run begins with the previous release, whose webhooks lack muted_by.
	StartsUnfinalized bool `json:"starts_unfinalized,omitempty"`
	// HedgesAudio tells that every node is known to forward copies of audio.
	HedgesAudio bool `json:"hedges_audio,omitempty"`
	// MayLoseVotes tells that the run combines faults of several nodes with a store outage, in which a node
	// that reaches too few others must stop forwarding.
	MayLoseVotes bool `json:"may_lose_votes,omitempty"`
}

// Phase names an instant of a run.
type Phase string

// The phases in their order. A complete history has all four.
const (
	MeasureStart Phase = "measure_start"
	MeasureEnd   Phase = "measure_end"
	QuietStart   Phase = "quiet_start"
	QuietEnd     Phase = "quiet_end"
)

// Run is the content of the run file, which is written last.
type Run struct {
	Version  int            `json:"version"`
	Settings Settings       `json:"settings"`
	Phases   map[Phase]Time `json:"phases"`
	End      Time           `json:"end"`
	Faults   []Fault        `json:"faults"`
	Rooms    []RoomFile     `json:"rooms"`
	// FilteredDuplicateCount is the number of duplicate packets that the SDKs dropped in the measured phase.
	FilteredDuplicateCount uint64 `json:"filtered_duplicates"`
}

// RoomFile describes the file of the room with the same index in Run.Rooms.
type RoomFile struct {
	Name        string `json:"name"`
	RecordCount int    `json:"record_count"`
}

// Fault actions. They are the action names of a scenario file.
const (
	KillNode          = "kill_node"
	RestartNode       = "restart_node"
	RollingRestart    = "rolling_restart"
	PauseNode         = "pause_node"
	PartitionNode     = "partition_node"
	KillStoreMember   = "kill_store_member"
	PauseStoreMember  = "pause_store_member"
	SwitchNetwork     = "switch_network"
	DisconnectClients = "disconnect_clients"
	StarveNode        = "starve_node"
	LimitNodeLink     = "limit_node_link"
	StarveClients     = "starve_clients"
	// BlockNode cuts a client from one node. Its fault has no duration, because another node must serve the client meanwhile.
	BlockNode = "block_node"
	// PartitionClient lets a client reach only some nodes. No scenario has this action.
	PartitionClient = "partition_client"
)

// IsPlannedRestart reports whether action lets the node hand its rooms over.
func IsPlannedRestart(action string) bool {
	return action == RestartNode || action == RollingRestart
}

// IsSlowdown reports whether the target of action keeps running and reachable, with less capacity.
func IsSlowdown(action string) bool {
	return action == StarveNode || action == LimitNodeLink || action == StarveClients
}

// The values of Fault.From.
const (
	FromStore   = "store"
	FromPeers   = "peers"
	FromClients = "clients"
	// FromClientsByUDP stops only the node's datagrams, so its clients can stay, with media over TCP.
	FromClientsByUDP = "clients by UDP"
)

// Fault is one injected fault with one target: Node, StoreMember, or Room and Client. An action on
// several targets, such as a rolling restart, is one Fault per target.
type Fault struct {
	Action string `json:"action"`
	// Node is the node's name, as in a welcome.
	Node string `json:"node,omitempty"`
	// From lists what a partitioned Node cannot reach.
	From        []string `json:"from,omitempty"`
	StoreMember string   `json:"store_member,omitempty"`
	// IsHarmless tells that every owner kept its clients and the store, apart from a pause of under 400 ms.
	IsHarmless bool `json:"harmless,omitempty"`
	// ScheduledAt is the offset of the scenario's event in the measured phase, for a process fault. Unlike
	// Start, it is the same in every generator and for all targets of simultaneous events.
	ScheduledAt time.Duration `json:"scheduled_at,omitempty"`

	// The recorder sets the remaining fields.

	Room   string `json:"room,omitempty"`
	Client int    `json:"client,omitempty"`
	Start  Time   `json:"start"`
	// End is Run.End for a fault that never ended.
	End Time `json:"end"`
}

// ClientInfo describes one SDK session.
type ClientInfo struct {
	Identity string `json:"identity"`
	// TokenID, unless it is 0, is equal for the sessions of an identity that used the same token.
	TokenID int `json:"token_id,omitempty"`
	// Attributes are those of the token.
	Attributes protocol.Attributes `json:"attributes,omitempty"`
	// Group is the scenario's name for the rooms that are like this client's.
	Group string `json:"group,omitempty"`
	// Observer marks the fresh observer that joins after the quiet period.
	Observer bool `json:"observer,omitempty"`
	// Lossy tells that the link may drop packets, by a loss rate or a bandwidth limit.
	Lossy bool `json:"lossy,omitempty"`
	// LosslessWhenQuiet tells that the link is Lossy only by a limit that ends with the measured phase.
	LosslessWhenQuiet bool `json:"lossless_when_quiet,omitempty"`
	// ExceedsNode tells that the scenario expects the room to be too large for a node.
	ExceedsNode bool `json:"exceeds_node,omitempty"`
	// RTT is the link's emulated round-trip time plus its jitter.
	RTT time.Duration `json:"rtt,omitempty"`
	// PinnedIdentity is the participant whose camera has priority for this client, if any.
	PinnedIdentity string `json:"pinned,omitempty"`
}

// State is the connection state that the SDK reports.
type State string

// SDK states.
const (
	StateConnected    State = "connected"
	StateReconnecting State = "reconnecting"
	StateEnded        State = "ended"
)

// Transition is one step of the client's signaling state machine. It has the fields of the SDK's
// SignalingTransition.
type Transition struct {
	TransportID uint64                `json:"transport_id"`
	Operation   string                `json:"operation"`
	From        string                `json:"from"`
	To          string                `json:"to"`
	OfferID     uint64                `json:"offer_id,omitempty"`
	Cause       protocol.OfferOutcome `json:"cause,omitempty"`
	Settled     bool                  `json:"settled,omitempty"`
}

// Audit is a room's state as read from the store. The zero value means that the store has no such
// room.
type Audit struct {
	// Skipped tells that the run had no access to the store. The other fields are then unset.
	Skipped      bool                   `json:"skipped,omitempty"`
	Instance     int64                  `json:"instance,omitempty"`
	Sequence     uint64                 `json:"sequence,omitempty"`
	Participants []protocol.Participant `json:"participants,omitempty"`
	Room         protocol.RoomInfo      `json:"room,omitzero"`
	// Events is the untrimmed tail of the log.
	Events []protocol.Event `json:"events,omitempty"`
}

// Kind tells which fields of a Record are set.
type Kind string

// Record kinds, each with the fields that it uses.
const (
	KindClient          Kind = "client"           // Info; the first record of a client
	KindDownlink        Kind = "downlink"         // DownKbps, unless the limit has ended
	KindJoinCall        Kind = "join_call"        // none
	KindJoinReturn      Kind = "join_return"      // Error, if it failed
	KindLeaveCall       Kind = "leave_call"       // none
	KindClose           Kind = "close"            // none
	KindSent            Kind = "sent"             // Generation, Sent; URL with a hello
	KindReceived        Kind = "received"         // Generation, Received
	KindDisconnected    Kind = "disconnected"     // Generation
	KindAttached        Kind = "attached"         // Generation
	KindMoved           Kind = "moved"            // Generation, TransportID
	KindActivated       Kind = "activated"        // TransportID, Activation
	KindRequested       Kind = "requested"        // Request
	KindCompleted       Kind = "completed"        // Outcome
	KindTransition      Kind = "transition"       // Transition
	KindApplied         Kind = "applied"          // Event
	KindState           Kind = "state"            // State; Error with StateEnded
	KindRoster          Kind = "roster"           // Roster
	KindPacketsSent     Kind = "packets_sent"     // TrackID, Packets
	KindPacketsReceived Kind = "packets_received" // TrackID, Packets
	KindCorruptPacket   Kind = "corrupt_packet"   // TrackID, Error
	KindDelayed         Kind = "delayed"          // TrackID
	KindAudit           Kind = "audit"            // Audit; Client is 0, as for the following kinds
	KindCommand         Kind = "command"          // Command
	KindRead            Kind = "read"             // Read
	KindWebhook         Kind = "webhook"          // Webhook
)

// Record is one line of a room's file. The records of a file are in time order.
type Record struct {
	Time Time `json:"time,omitzero"`
	// Client counts the room's clients from 1.
	Client int  `json:"client,omitempty"`
	Kind   Kind `json:"kind"`

	Info        *ClientInfo             `json:"info,omitempty"`
	Generation  uint64                  `json:"generation,omitempty"`
	TransportID uint64                  `json:"transport_id,omitempty"`
	URL         string                  `json:"url,omitempty"`
	Sent        *protocol.ClientMessage `json:"sent,omitempty"`
	Received    *protocol.ServerMessage `json:"received,omitempty"`
	Activation  *protocol.Activation    `json:"activation,omitempty"`
	Request     *protocol.Request       `json:"request,omitempty"`
	Outcome     *protocol.Outcome       `json:"outcome,omitempty"`
	Transition  *Transition             `json:"transition,omitempty"`
	Event       *protocol.Event         `json:"event,omitempty"`
	State       State                   `json:"state,omitempty"`
	// Error has no code if the error was not a *protocol.Error.
	Error    *protocol.Error        `json:"error,omitempty"`
	Roster   []protocol.Participant `json:"roster,omitempty"`
	TrackID  string                 `json:"track_id,omitempty"`
	Packets  *PacketRun             `json:"packets,omitempty"`
	DownKbps float64                `json:"down_kbps,omitempty"`
	Audit    *Audit                 `json:"audit,omitempty"`
	Command  *Command               `json:"command,omitempty"`
	Read     *Read                  `json:"read,omitempty"`
	Webhook  *Webhook               `json:"webhook,omitempty"`
}
