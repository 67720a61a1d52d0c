// Package scenario parses load-test scenarios and expands them into participants and events.
// docs/load-testing.md specifies the format. Every random choice derives from Scenario.Seed.
package scenario

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
	"github.com/wovenleaf/rsfu/protocol"
)

// Limits of a scenario.
const (
	MaxFileBytes    = 1 << 20
	MaxParticipants = 100_000
	MaxDuration     = 24 * time.Hour
	MaxNodes        = 1000
	MaxStoreMembers = 21
	// MaxListItems limits each list in a file, and the events after random_faults is expanded.
	MaxListItems = 10_000
)

// Scenario describes a cluster, its users and its faults, with all defaults applied.
type Scenario struct {
	Name string
	Seed int64
	// Duration is the length of the measured phase.
	Duration time.Duration
	Cluster  Cluster
	Groups   []Group
	Events   []Event
	// RoomPrefix precedes every room's name. It is not part of the file.
	RoomPrefix string
}

// Cluster describes the processes under test.
type Cluster struct {
	NodeCount        int
	StoreMemberCount int
	// ZoneCount is 0 for nodes without a zone.
	ZoneCount int
	Regions   layout.Regions
	Cells     layout.Cells
	// NodeCoreCount and NodeCapacity are each node's GOMAXPROCS and --capacity, or 0 for the default.
	NodeCoreCount, NodeCapacity int
	FsyncDelay                  FsyncDelay
	// MovesTransports gives each node --moving-transport.
	MovesTransports bool
}

// CountMembersPerStore divides StoreMemberCount among the cells.
func (c Cluster) CountMembersPerStore() int {
	return c.StoreMemberCount / c.Cells.CountStores()
}

// FsyncDelay slows the store's disks. The zero value adds nothing.
type FsyncDelay struct {
	Duration time.Duration
	// CallInterval selects one in that many fdatasync calls of each thread.
	CallInterval int
}

// PauseCycle divides a pause or an outage into alternating periods. The zero value is one continuous pause.
type PauseCycle struct {
	Stop, Run time.Duration
}

// Media is the payload that each track kind carries.
type Media struct {
	Audio, Video, Screen Rate
	// SizeVariation is the fraction of the mean within which frame sizes are uniform.
	SizeVariation float64
	// Encoder is the model for video and screens: "browser", "immediate", or else the ideal one.
	Encoder string
	// IsAdaptive makes a camera with one layer follow its session's send limit, and a microphone its node's packet time.
	IsAdaptive bool
}

// GetRate returns the rate of a track of that kind.
func (m Media) GetRate(kind protocol.TrackKind) Rate {
	switch kind {
	case protocol.KindAudio:
		return m.Audio
	case protocol.KindVideo:
		return m.Video
	default:
		return m.Screen
	}
}

// Rate is the payload rate of one track. An audio frame is one packet.
type Rate struct {
	Kbps            float64
	FramesPerSecond float64
	// KeyframeBytes, unless it is 0, replaces the encoder model's size of a keyframe.
	KeyframeBytes int
	// LayerCount is above 1 for simulcast. Kbps and KeyframeBytes then describe the largest layer.
	LayerCount int
}

// Group describes rooms that share their settings.
type Group struct {
	Name             string
	RoomCount        int
	MinSize, MaxSize int
	// Node is the index of the initial owner, or AnyNode.
	Node int
	// Region is the name that the tokens carry, or empty.
	Region string
	// Cell, unless it is empty, is the home of all its rooms.
	Cell string
	// AddedRTTs, unless it is empty, has what the distance to each region adds to Network.RTT.
	AddedRTTs []time.Duration
	// StartAt is the offset of the first join in the measured phase. With nil, the group joins
	// before that phase.
	StartAt *time.Duration
	// PublishAt, if not nil, is the offset at which the whole group publishes. It joins without tracks.
	PublishAt *time.Duration
	// EndAt is the offset of the first leave in the measured phase. With nil, nobody leaves.
	EndAt *time.Duration
	// RepeatEvery, unless it is 0, is the interval between waves: copies of the group with rooms of their own.
	RepeatEvery time.Duration
	JoinOver    time.Duration
	Publish     Publish
	// MutedAudio is the fraction of audio tracks that start muted.
	MutedAudio float64
	// ExceedsNode tells the checker that a node cannot forward all media of one such room.
	ExceedsNode bool
	// Silent is the fraction of participants whose tracks stay muted.
	Silent float64
	// VideoSubscriptions caps each participant's camera subscriptions, or is Unlimited.
	VideoSubscriptions int
	// MaxHeight, unless it is 0, limits the layers that a participant asks for. IsFirstPinned exempts the
	// camera of each room's first participant, and gives it priority.
	MaxHeight        int
	IsFirstPinned    bool
	ChangesPerMinute float64
	// ChangeSkew is the Zipf exponent of the change rate across the group's rooms.
	ChangeSkew float64
	// UndoChangesAfter, unless it is 0, is the time from a random change until the participant returns to its planned state.
	UndoChangesAfter time.Duration
	Messages         Messages
	Media            Media
	Network          Network
	// Networks, unless it is empty, replaces Network. The participants of a room take its elements in turn.
	Networks []Network
	// Standby asks for a warm standby connection.
	Standby bool
}

// Publish is the fraction of participants that publish each track kind.
type Publish struct {
	Audio, Video, Screen float64
}

// Network describes a client link. The zero value is a perfect link.
type Network struct {
	RTT, Jitter time.Duration
	// Loss is the fraction of packets lost in each direction.
	Loss float64
	// DownKbps and UpKbps limit the rates toward and from the client, unless they are 0.
	DownKbps, UpKbps float64
	// UDPBlocked drops every UDP packet.
	UDPBlocked bool
}

// IsLossy reports whether the link may drop packets, by a loss rate or a bandwidth limit.
func (n *Network) IsLossy() bool {
	return n.Loss > 0 || n.DownKbps > 0 || n.UpKbps > 0
}

// Values that stand in for an index or a count.
const (
	// AnyNode lets the cluster place a room.
	AnyNode = -1
	// BusiestNode selects the node with the most participants when the event fires.
	BusiestNode = -2
	// LeaderMember selects the store's leader when the event fires.
	LeaderMember = -3
	// AllMembers selects every store member.
	AllMembers = -4
	// Unlimited subscribes to every video track.
	Unlimited = -5
	// OwnerNode and StandbyNode select the node that has that role for Event.Room when the event fires.
	OwnerNode   = -6
	StandbyNode = -7
)

// Action is the type of an Event.
type Action string

// Actions.
const (
	KillNode          Action = "kill_node"
	RestartNode       Action = "restart_node"
	RollingRestart    Action = "rolling_restart"
	PauseNode         Action = "pause_node"
	PartitionNode     Action = "partition_node"
	StarveNode        Action = "starve_node"
	LimitNodeLink     Action = "limit_node_link"
	KillStoreMember   Action = "kill_store_member"
	PauseStoreMember  Action = "pause_store_member"
	SwitchNetwork     Action = "switch_network"
	DisconnectClients Action = "disconnect_clients"
	ChangeBurst       Action = "change_burst"
	LimitBandwidth    Action = "limit_bandwidth"
	StarveClients     Action = "starve_clients"
	BlockNode         Action = "block_node"
	// RandomFaults stands for events of the other actions. See Scenario.ExpandEvents.
	RandomFaults Action = "random_faults"
)

// IsClientAction reports whether the action needs no control over the cluster's processes.
func (a Action) IsClientAction() bool {
	return a == SwitchNetwork || a == DisconnectClients || a == ChangeBurst || a == LimitBandwidth || a == StarveClients
}

// Side is what a partition separates a node from.
type Side string

// Sides.
const (
	SideStore   Side = "store"
	SidePeers   Side = "peers"
	SideClients Side = "clients"
)

// Direction limits a partition to the traffic that a node starts, or to the traffic that others start. The zero value is both.
type Direction string

// Directions.
const (
	Outgoing Direction = "outgoing"
	Incoming Direction = "incoming"
)

// Event is one action in the measured phase. Only the parameters of its Action are set.
type Event struct {
	At     time.Duration
	Action Action
	// Node is an index, BusiestNode, OwnerNode or StandbyNode.
	Node int
	// Room lacks Scenario.RoomPrefix.
	Room string
	// Member is an index, LeaderMember or AllMembers.
	Member int
	// Region is an index, or LeaderMember for the region of that member.
	Region int
	// RestartAfter is the time from the exit to the next start. It is MaxDuration for a process
	// that stays dead until the measured phase ends.
	RestartAfter time.Duration
	For          time.Duration
	Cycle        PauseCycle
	// Interval is the interval of a RollingRestart, or the mean interval of RandomFaults.
	Interval  time.Duration
	From      []Side
	Direction Direction
	Wipe      bool
	Fraction  float64
	// Group limits a client action to one group, unless it is empty.
	Group       string
	Gap, Over   time.Duration
	Notify      bool
	ChangeCount int
	// DownKbps limits the rate toward each client or, for LimitNodeLink, toward all clients of the node.
	DownKbps float64
	// Cores is the CPU time per second of a starved process.
	Cores float64
	// UDPBlocked describes the network after a SwitchNetwork. With nil, it is like the group's.
	UDPBlocked *bool
	// IsSwitch makes the start and the end of a LimitBandwidth a change of networks.
	IsSwitch bool
	// IsRollback makes a planned restart start the original binary instead of the upgrade.
	IsRollback bool
	// Actions are those from which RandomFaults draws.
	Actions []Action
	// IsRandom marks an event that RandomFaults drew. Such a KillStoreMember must wait until
	// every member is ready, because a recovery can take longer than the generator assumed.
	IsRandom bool
}

// NewRandom returns the generator for one purpose. Generators of different purposes are
// independent, so one consumer's draws never shift those of another.
func (s *Scenario) NewRandom(purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s", s.Seed, purpose))))
}

// FindLongestFault returns the duration of the longest single fault in the measured phase.
func (s *Scenario) FindLongestFault() (longest time.Duration) {
	for _, event := range s.ExpandEvents() {
		longest = max(longest, min(event.getOutage(), s.Duration-event.At))
	}
	return longest
}

// getOutage returns how long the event's target is out of service.
func (e Event) getOutage() time.Duration {
	return max(e.For, e.Gap, e.RestartAfter)
}
