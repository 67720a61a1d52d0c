// Package store defines the cluster's durable, strictly serializable storage: owner records, fenced
// room logs, leases and node records. Batches and snapshots are opaque bytes here.
//
// Every method makes one bounded attempt. ErrFenced, ErrStoreLost and the errors of IsPermanent are
// final. Any other error means that the outcome is unknown: the write may have committed, or may still
// commit later.
package store

import (
	"context"
	"errors"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/protocol"
)

// FlowControlWindowBytes is the HTTP/2 window at both ends of a store connection. It is fixed because gRPC sizes
// a dynamic one with a ping after each message, which triples the packets of small requests.
const FlowControlWindowBytes = 4 << 20

var (
	// ErrFenced means that the Fence does not hold and never will again. The writer has lost
	// the room.
	ErrFenced = errors.New("write refused by the room's fence")
	// ErrStoreLost means that the store's id changed or its revision went backward. Nothing that
	// was read from it earlier is valid.
	ErrStoreLost = errors.New("store was replaced or rolled back")
	// ErrUnreadableRecord means that a stored record is damaged on a majority of the members, or has
	// a format that this release cannot read.
	ErrUnreadableRecord = errors.New("unreadable record")
	// ErrInvalidCommit means that a commit is malformed or too large. It was not saved, and never will be.
	ErrInvalidCommit = errors.New("invalid commit")
)

// IsPermanent reports whether err is a defect of one room's data, which a repeated call would meet again.
func IsPermanent(err error) bool {
	return errors.Is(err, ErrUnreadableRecord) || errors.Is(err, ErrInvalidCommit)
}

// Store is implemented by etcdstore and, for simulation, memstore. It is safe for concurrent use.
type Store interface {
	// Claim writes the owner record and loads the room as of that write, if the conditions of the claim
	// hold. If the log is unreadable, the claim stands: the result has Claimed and Ownership, and the
	// error is ErrUnreadableRecord.
	Claim(ctx context.Context, claim Claim) (ClaimResult, error)
	// Commit appends a batch. Repeating a commit that was saved returns nil and writes nothing, as
	// long as the batch at that index exists and carries the fence's epoch.
	Commit(ctx context.Context, commit Commit) error
	// DeleteRoom deletes the owner record and the log. Repeating it returns ErrFenced.
	DeleteRoom(ctx context.Context, fence Fence) error
	// ForceDeleteRoom deletes a room's owner record and log without reading them, which fences its owner.
	// It is the operator's remedy for an unreadable room, and succeeds if the room does not exist.
	// If receipt has an ID, it is written with the deletion, and nothing is deleted if that ID exists.
	// Without a Condition in receipt, it returns ErrFenced if the room is claimed during the call.
	ForceDeleteRoom(ctx context.Context, room string, receipt Receipt) error
	// PutReceipt writes receipt unless its ID exists.
	PutReceipt(ctx context.Context, receipt Receipt) error
	// GetReceipt returns the Value of a receipt, or "" if there is none.
	GetReceipt(ctx context.Context, id string) (string, error)
	// ReleaseRoom deletes the owner record and keeps the log for the next claim. Repeating it returns ErrFenced.
	ReleaseRoom(ctx context.Context, release Release) error
	// GetOwnership reads a room's owner record, linearizably.
	GetOwnership(ctx context.Context, room string) (Ownership, error)
	// ReadLog reads a room's log without claiming it.
	ReadLog(ctx context.Context, room string) (Log, error)
	// ReadSegments reads a part of a room's message history, linearizably and in order.
	ReadSegments(ctx context.Context, selection SegmentRange) ([]Segment, error)
	// ListPendingRecordings reads up to limit entries of the rooms whose names follow afterRoom, linearizably and in order.
	ListPendingRecordings(ctx context.Context, afterRoom string, limit int) ([]PendingRecording, error)
	// IsNearlyFull reports, without a request, whether the store's remaining space must be kept from messages.
	IsNearlyFull() bool

	// RenewLease writes the lease of an incarnation and returns the revision of that write.
	RenewLease(ctx context.Context, incarnation string) (revision int64, err error)
	// ListLeases returns the revision of each incarnation's last renewal, linearizably.
	ListLeases(ctx context.Context) (map[string]int64, error)
	// PutNode writes the record of an incarnation.
	PutNode(ctx context.Context, record NodeRecord) error
	// SweepNode marks the record of an incarnation as swept if lapse holds, and otherwise does nothing.
	SweepNode(ctx context.Context, lapse Lapse) error
	// RemoveNode deletes the record, the lease and the unread reports of an incarnation if lapse holds, and otherwise
	// does nothing.
	RemoveNode(ctx context.Context, lapse Lapse) error

	// PutReports writes reports, which are indexed by the incarnation of their recipient, under keys that no node watches.
	// Each replaces the unread one from sender. A recipient without a node record gets none.
	PutReports(ctx context.Context, sender string, reports map[string][]byte) error
	// TakeReports returns and deletes the oldest MaxReportCount reports for recipient. If it fails, some may be deleted.
	TakeReports(ctx context.Context, recipient string) ([][]byte, error)

	// IsFinalized returns Upgrade.Finalized as of the last RenewLease or later, without a request. It never returns to false.
	IsFinalized() bool
	// ReadUpgrade reads the state of the upgrade from the previous release.
	ReadUpgrade(ctx context.Context) (Upgrade, error)
	// FinalizeUpgrade finalizes it unless there are OldNodes, and returns the resulting state.
	FinalizeUpgrade(ctx context.Context) (Upgrade, error)

	// Watch calls handle with a Reset update and then with every change of the owner and node
	// records, in revision order. It survives outages, with a new Reset where it cannot continue,
	// and returns only ctx.Err() or ErrStoreLost.
	Watch(ctx context.Context, handle func(Update)) error
}

// MaxReportCount keeps a transaction with reports below etcd's limit of 128 operations.
const MaxReportCount = 100

// MaxReceiptCount is the number of newer receipts at which one may be deleted.
const MaxReceiptCount = 2000

// Receipt records an admin request that leaves nothing in a room's log. Value is opaque here.
type Receipt struct {
	ID, Value string
	// IsOptional lets ForceDeleteRoom omit the receipt if the store is full.
	IsOptional bool
	// Condition, if set, must hold unless ID exists. Otherwise the call changes nothing and returns ErrFenced.
	Condition *RoomUnchanged
}

// RoomUnchanged is the condition that neither the owner record nor the log of Room has an entry from after Revision.
type RoomUnchanged struct {
	Room     string
	Revision int64
	// IgnoresCommits omits the commits without ChangesVersion of a room that has an owner record, unless that record is
	// from 0.2.0 or earlier, which did not tell them apart. Only ForceDeleteRoom supports it.
	IgnoresCommits bool
	// IgnoresLog leaves only the condition that the room has no owner from after Revision. Only PutReceipt supports it.
	IgnoresLog bool
}

// Upgrade is the state of the upgrade from the previous release.
type Upgrade struct {
	// Finalized allows stored format 3: data that the previous release cannot read or would erase. It is never
	// unset, and a new store starts with it.
	Finalized bool
	// OldNodes has the sorted names of the nodes of the previous release that may be running, swept ones included.
	OldNodes []string
}

// Node identifies an incarnation and its advertised addresses.
type Node struct {
	protocol.Node
	// PeerURL is the base URL of the node-to-node API.
	PeerURL string
}

// NodeRecord is what placement knows about a node.
type NodeRecord struct {
	Node
	Version  string
	Draining bool
	// Load is the measured forwarding cost of the node's rooms, and Capacity the load that it can carry.
	Load, Capacity int64
	// ConfiguredCapacity is the upper limit of Capacity. The previous release publishes 0, and measures no capacity.
	ConfiguredCapacity int64
	// Overloaded tells that the node's measured utilization is too high for more rooms.
	Overloaded bool
	// LinkLimited tells that a full network link is the cause of Overloaded, or that Capacity was learned from one.
	LinkLimited bool
	// Stalling tells that the node has recently stopped running several times, or has work that is stuck.
	Stalling bool
	// Host and Zone name what the node may fail together with. Either may be empty.
	Host, Zone string
	// Region names where the node runs. A node without one, as any of release 0.3.0, counts as part of every region.
	Region string
	// Quorum is how many nodes, itself included, the node must reach to forward media without the store.
	// A node that publishes 0 forwards unconditionally.
	Quorum int64
	// WaitingSessions has the node's canceled joins, and its reports for nodes without ReadsReports. It is opaque here.
	WaitingSessions string
	// ReadsReports tells that the node calls TakeReports. The previous release does not.
	ReadsReports bool
	// MediaAddresses are those at which the node relays media, separated by spaces. The previous release has none.
	MediaAddresses string
	// Swept tells that the node's lease has lapsed and it is no longer registered. The record remains because the
	// node may be isolated and still forward. It has Draining, so that the previous release gives it no room,
	// and no Capacity, so that a drained node of that release sees a difference and writes its record again.
	Swept bool
	// SweepRevision is the revision at which the store set Swept.
	SweepRevision int64
	// KnownSweepRevision is the highest SweepRevision that the node has seen.
	KnownSweepRevision int64
	// PeerSocket lets a later node on the same machine prove that this one has exited.
	PeerSocket socketid.ID
	// DrainingRoomCount is the number of rooms that a Draining node owns, or has handed over and still forwards.
	DrainingRoomCount int64
	// HasFormerNodes tells that the node knows nodes of a lost store that may still forward.
	HasFormerNodes bool
}

// ClaimReason is the case of the ownership rules under which a room was claimed.
type ClaimReason string

// Claim reasons.
const (
	ClaimCreate      ClaimReason = "create"
	ClaimLapse       ClaimReason = "lease_lapsed"
	ClaimCrash       ClaimReason = "crash"
	ClaimSuspected   ClaimReason = "suspected"
	ClaimUnreachable ClaimReason = "unreachable"
	ClaimIsolated    ClaimReason = "isolated"
	ClaimEvacuation  ClaimReason = "evacuation"
	ClaimHandover    ClaimReason = "handover"
	ClaimRebalance   ClaimReason = "rebalance"
	ClaimOrphan      ClaimReason = "orphan"
	ClaimReclaim     ClaimReason = "reclaim"
	ClaimRegionLost  ClaimReason = "region_lost"
	ClaimReturn      ClaimReason = "return"
)

// Ownership is a room's owner record as of a store revision.
type Ownership struct {
	Room string
	// Epoch is the revision of the claim that wrote the record, or 0 if the room has none.
	Epoch  int64
	Owner  Node
	Reason ClaimReason
	// HomeRegion is the region in which the room should run, or empty. A claim of release 0.3.0 erases it.
	HomeRegion string `json:",omitempty"`
	// Revision is a store revision at which this value held.
	Revision int64
}

// Lapse is the condition that the lease of Incarnation is missing or was last renewed at a revision
// below Revision.
type Lapse struct {
	Incarnation string
	Revision    int64
}

// Claim asks to become a room's owner.
type Claim struct {
	Room string
	// PreviousEpoch must equal the room's epoch; 0 requires that the room has no owner record.
	PreviousEpoch int64
	// Lapse, if set, must hold too.
	Lapse  *Lapse
	Owner  Node
	Reason ClaimReason
	// HomeRegion replaces that of the owner record.
	HomeRegion string
	// Guard is set by a node with a cell if PreviousEpoch is 0. Only etcdstore has cells.
	Guard *CreationGuard `json:",omitempty"`
}

// ClaimResult is the outcome of a Claim.
type ClaimResult struct {
	Claimed bool
	// Ownership is the record after the transaction, whether or not the claim succeeded.
	Ownership Ownership
	// Log is set if Claimed.
	Log Log
}

// Log is a room's stored data. Both parts are empty before the first commit.
type Log struct {
	// Snapshot is the state after the batch at SnapshotIndex, or nil with SnapshotIndex 0.
	Snapshot      []byte
	SnapshotIndex uint64
	// Batches have consecutive indexes, start at or below SnapshotIndex+1 and end with the last
	// committed batch.
	Batches []Batch
	// InstanceOffset is added to the epoch of the room's first batch to name its instance. It rises when
	// the store is lost, because epochs and webhook numbers then repeat.
	InstanceOffset int64
}

// Batch is one committed log entry.
type Batch struct {
	Index uint64
	Epoch int64
	Data  []byte
}

// Fence is the condition of every write to a room. An Epoch of 0 never holds.
type Fence struct {
	Room  string
	Epoch int64
	// NextIndex is the index that the room's next batch must have. The first is 1.
	NextIndex uint64
}

// Commit appends Data as the batch at Fence.NextIndex.
type Commit struct {
	Fence
	Data []byte
	// Snapshot, if set, is the state after this batch and replaces the stored snapshot.
	Snapshot []byte
	// TrimBelow deletes the batches with a lower index. It requires Snapshot and is at most
	// Fence.NextIndex.
	TrimBelow uint64
	// ChangesVersion tells that the batch outdates every RoomUnchanged, also one with IgnoresCommits.
	ChangesVersion bool
	// Segment, if it has Data, is added to the message history.
	Segment Segment
	// DeleteSegmentsThrough deletes the segments whose LastSequence is at most this. It is below that of Segment.
	DeleteSegmentsThrough uint64
	// PendingRecording, if not empty, becomes the Data of the room's PendingRecording. Otherwise DeletesPendingRecording may delete that.
	PendingRecording        []byte
	DeletesPendingRecording bool
}

// Release leaves a room without an owner.
type Release struct {
	Fence
	// ExpiresAt is when the store may delete the log, unless the room has been claimed again.
	ExpiresAt time.Time
	// SegmentsExpireAt, if set, is when the store may delete the segments, on the same condition.
	SegmentsExpireAt time.Time
}

// Update reports the owner and node records that changed up to Revision. One without records reports only
// that the watch has reached Revision.
type Update struct {
	// Reset tells that the update lists every record and replaces all earlier knowledge.
	Reset    bool
	Revision int64
	// Ownerships are in revision order. A deleted or released room has Epoch 0.
	Ownerships []Ownership
	// An incarnation appears in at most one of Nodes and RemovedNodes.
	Nodes        []NodeRecord
	RemovedNodes []string
}
