package member

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// raftState is what the write-ahead log says about its member.
type raftState struct {
	memberID  uint64
	term      uint64
	lastEntry LogPosition
}

// readRaftState reads and validates the whole log of a stopped etcd.
func readRaftState(walDirectory string) (raftState, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDirectory)
	if err != nil {
		return raftState{}, err
	}
	if len(snapshots) == 0 {
		return raftState{}, wal.ErrSnapshotNotFound
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), walDirectory, snapshot)
	if err != nil {
		return raftState{}, err
	}
	defer log.Close()
	encodedMetadata, hardState, entries, err := log.ReadAll()
	if err != nil {
		return raftState{}, err
	}
	lastEntry := LogPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	if len(entries) > 0 {
		entry := entries[len(entries)-1]
		lastEntry = LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	var metadata etcdserverpb.Metadata
	err = proto.Unmarshal(encodedMetadata, &metadata)
	return raftState{memberID: metadata.GetNodeID(), term: hardState.GetTerm(), lastEntry: lastEntry}, err
}

// readLastEntry returns the end of a running etcd's log, which etcd does not export. It reads only the newest
// segment that has an entry, and works while etcd is blocked in an fsync.
func readLastEntry(walDirectory string) (LogPosition, error) {
	names, err := fileutil.ReadDir(walDirectory, fileutil.WithExt(".wal"))
	if err != nil {
		return LogPosition{}, err
	}
	for _, name := range slices.Backward(names) {
		lastEntry, err := readSegmentEnd(filepath.Join(walDirectory, name))
		if err != nil || lastEntry.Index > 0 {
			return lastEntry, err
		}
	}
	return LogPosition{}, nil
}

// readSegmentEnd returns the zero position for a segment without entries.
func readSegmentEnd(path string) (LogPosition, error) {
	file, err := os.Open(path)
	if err != nil {
		return LogPosition{}, err
	}
	defer file.Close()
	var lastEntry LogPosition
	var record walpb.Record
	for decoder := wal.NewDecoder(fileutil.NewFileReader(file)); ; {
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return lastEntry, nil
		} else if err != nil {
			return LogPosition{}, fmt.Errorf("read %q: %w", path, err)
		}
		switch record.GetType() {
		case wal.CrcType:
			decoder.UpdateCRC(record.GetCrc())
		case wal.EntryType:
			entry := wal.MustUnmarshalEntry(record.Data)
			lastEntry = LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
		case wal.SnapshotType:
			var snapshot walpb.Snapshot
			if err := proto.Unmarshal(record.Data, &snapshot); err != nil {
				return LogPosition{}, fmt.Errorf("read %q: %w", path, err)
			}
			// A snapshot beyond the last entry came from the leader and replaces the log.
			if lastEntry.Index > 0 && snapshot.GetIndex() > lastEntry.Index {
				lastEntry = LogPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
			}
		}
	}
}
