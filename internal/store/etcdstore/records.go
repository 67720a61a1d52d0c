package etcdstore

import (
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
	"github.com/wovenleaf/rsfu/protocol"
)

// formatVersion is the format of the records that this package writes and reads.
const formatVersion = 1

type versionedRecord interface {
	proto.Message
	GetFormat() uint32
}

// encodeRecord fails if a string field is not valid UTF-8.
func encodeRecord(record versionedRecord) (string, error) {
	value, err := proto.Marshal(record)
	if err != nil {
		return "", fmt.Errorf("encode %s: %w", proto.MessageName(record), err)
	}
	return string(value), nil
}

func decodeRecord(entry *mvccpb.KeyValue, record versionedRecord) error {
	if err := proto.Unmarshal(entry.Value, record); err != nil {
		return fmt.Errorf("%w: decode key %q: %w", store.ErrUnreadableRecord, entry.Key, err)
	}
	if record.GetFormat() != formatVersion {
		return fmt.Errorf("%w: key %q has format version %d, and this release of rsfu reads version %d",
			store.ErrUnreadableRecord, entry.Key, record.GetFormat(), formatVersion)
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
		Room:     strings.TrimPrefix(string(entry.Key), ownerPrefix),
		Epoch:    entry.ModRevision,
		Owner:    decodeIncarnation(record.Incarnation),
		Reason:   store.ClaimReason(record.Reason),
		Revision: revision,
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
	return store.NodeRecord{
		Node:            decodeIncarnation(record.Incarnation),
		Version:         record.Version,
		Draining:        record.Draining,
		Load:            record.Load,
		Capacity:        record.Capacity,
		Overloaded:      record.Overloaded,
		Quorum:          record.Quorum,
		WaitingSessions: record.WaitingSessions,
	}, nil
}

// decodeLog decodes the entries under keys.logPrefix, which must be in key order.
func decodeLog(keys roomKeys, entries []*mvccpb.KeyValue) (store.Log, error) {
	var log store.Log
	for _, entry := range entries {
		if string(entry.Key) == keys.snapshot {
			var snapshot recordpb.Snapshot
			if err := decodeRecord(entry, &snapshot); err != nil {
				return store.Log{}, err
			}
			log.Snapshot, log.SnapshotIndex = snapshot.Data, snapshot.Index
			continue
		}
		var batch recordpb.Batch
		if err := decodeRecord(entry, &batch); err != nil {
			return store.Log{}, err
		}
		log.Batches = append(log.Batches, store.Batch{Index: batch.Index, Epoch: batch.Epoch, Data: batch.Data})
	}
	return log, nil
}
