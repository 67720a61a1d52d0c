package etcdstore

import (
	"bytes"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/checksum"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// baseFormat is the format that every release reads.
	baseFormat = 1
	// mergedSnapshotFormat adds Batch.snapshot. It is the highest format that the previous release reads.
	mergedSnapshotFormat = 2
	// finalizedFormat adds room data that the previous release would erase or refuse. A format above baseFormat
	// is written only in a store whose identity has at least that format.
	finalizedFormat = 3
)

// A record starts with a checksum. The records of the earliest releases have none, and start with the tag of field 1.
const formatTag = 1<<3 | byte(protowire.VarintType)

type versionedRecord interface {
	proto.Message
	GetFormat() uint32
}

// encodeRecord returns the value for key. It fails if a string field is not valid UTF-8.
func encodeRecord(key string, record versionedRecord) (string, error) {
	fields, err := proto.Marshal(record)
	if err != nil {
		return "", fmt.Errorf("encode %s: %w", proto.MessageName(record), err)
	}
	return string(checksum.EncodeField([]byte(key), fields)) + string(fields), nil
}

// buildMarkerPut writes a key of which only the name and the revision are read. Its value lets a member detect a damaged name.
func buildMarkerPut(key string) clientv3.Op {
	return clientv3.OpPut(key, string(checksum.EncodeField([]byte(key), nil)))
}

func lacksChecksum(entry *mvccpb.KeyValue) bool {
	return len(entry.Value) > 0 && entry.Value[0] == formatTag
}

// verifyChecksum returns the fields of entry that follow its checksum, if it has one.
func verifyChecksum(entry *mvccpb.KeyValue) (fields []byte, isIntact bool) {
	if lacksChecksum(entry) {
		return entry.Value, true
	}
	fields = entry.Value[min(checksum.FieldSize, len(entry.Value)):]
	return fields, bytes.HasPrefix(entry.Value, checksum.EncodeField(entry.Key, fields))
}

func decodeRecord(entry *mvccpb.KeyValue, record versionedRecord) error {
	fields, isIntact := verifyChecksum(entry)
	if !isIntact {
		return fmt.Errorf("%w: key %q fails its checksum", store.ErrUnreadableRecord, entry.Key)
	}
	if err := proto.Unmarshal(fields, record); err != nil {
		return fmt.Errorf("%w: decode key %q: %w", store.ErrUnreadableRecord, entry.Key, err)
	}
	if format := record.GetFormat(); format < baseFormat || format > finalizedFormat {
		return fmt.Errorf("%w: key %q has format version %d, and this release of rsfu reads versions %d to %d",
			store.ErrUnreadableRecord, entry.Key, format, baseFormat, finalizedFormat)
	}
	return nil
}

// decodeOptionalRecord decodes the key that the operation at index read. It leaves record empty if the
// key is missing.
func decodeOptionalRecord(result outcome, index int, record versionedRecord) error {
	if entries := result.getEntries(index); len(entries) > 0 {
		return decodeRecord(entries[0], record)
	}
	return nil
}

func encodeIncarnation(node store.Node) *recordpb.Incarnation {
	return &recordpb.Incarnation{Name: node.Name, Id: node.Incarnation, Url: node.URL, PeerUrl: node.PeerURL}
}

func decodeIncarnation(record *recordpb.Incarnation) store.Node {
	return store.Node{
		Node:    protocol.Node{Name: record.GetName(), Incarnation: record.GetId(), URL: record.GetUrl()},
		PeerURL: record.GetPeerUrl(),
	}
}

// decodeOwnership decodes an owner record that was read at revision.
func decodeOwnership(entry *mvccpb.KeyValue, revision int64) (store.Ownership, error) {
	var record recordpb.Owner
	if err := decodeRecord(entry, &record); err != nil {
		return store.Ownership{}, err
	}
	return store.Ownership{
		Room:       strings.TrimPrefix(string(entry.Key), ownerPrefix),
		Epoch:      entry.ModRevision,
		Owner:      decodeIncarnation(record.Incarnation),
		Reason:     store.ClaimReason(record.Reason),
		HomeRegion: record.HomeRegion,
		Revision:   revision,
	}, nil
}

// decodeOptionalOwnership decodes the result of reading the owner key of room, which may be missing.
func decodeOptionalOwnership(room string, entries []*mvccpb.KeyValue, revision int64) (store.Ownership, error) {
	if len(entries) == 0 {
		return store.Ownership{Room: room, Revision: revision}, nil
	}
	return decodeOwnership(entries[0], revision)
}

func decodeNodeRecord(entry *mvccpb.KeyValue) (store.NodeRecord, error) {
	var record recordpb.Node
	if err := decodeRecord(entry, &record); err != nil {
		return store.NodeRecord{}, err
	}
	node := store.NodeRecord{
		Node:            decodeIncarnation(record.Incarnation),
		Version:         record.Version,
		Draining:        record.Draining,
		Load:            record.Load,
		Capacity:        record.Capacity,
		Overloaded:      record.Overloaded,
		Stalling:        record.Stalling,
		Host:            record.Host,
		Zone:            record.Zone,
		Region:          record.Region,
		Quorum:          record.Quorum,
		WaitingSessions: record.WaitingSessions,
		ReadsReports:    record.ReadsReports, MediaAddresses: record.MediaAddresses, ConfiguredCapacity: record.ConfiguredCapacity,
		Swept: record.Swept,

		KnownSweepRevision: record.KnownSweepRevision,
		PeerSocket:         socketid.ID{Machine: record.MachineId, Boot: record.BootId, Address: record.SocketAddress, Lock: record.SocketLock},
		DrainingRoomCount:  record.DrainingRoomCount,
		HasFormerNodes:     record.HasFormerNodes,
		LinkLimited:        record.LinkLimited,
	}
	if node.Swept {
		node.SweepRevision = entry.ModRevision
	}
	return node, nil
}
