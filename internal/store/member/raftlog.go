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
	clusterID uint64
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
	return raftState{clusterID: metadata.GetClusterID(), memberID: metadata.GetNodeID(), term: hardState.GetTerm(), lastEntry: lastEntry}, err
}

// logEnd is the last entry of a write-ahead log, and the Raft term that was saved with or after it.
type logEnd struct {
	LogPosition
	SavedTerm uint64 `json:"saved_term"`
}

// readLastEntry returns the end of a running etcd's log, which etcd does not export. It reads back to the newest
// segment that has an entry, and works while etcd is blocked in an fsync.
func readLastEntry(walDirectory string) (logEnd, error) {
	names, err := fileutil.ReadDir(walDirectory, fileutil.WithExt(".wal"))
	if err != nil {
		return logEnd{}, err
	}
	var savedTerm uint64
	for _, name := range slices.Backward(names) {
		end, err := readSegmentEnd(filepath.Join(walDirectory, name))
		savedTerm = max(savedTerm, end.SavedTerm)
		if err != nil || end.Index > 0 {
			return logEnd{end.LogPosition, savedTerm}, err
		}
	}
	return logEnd{SavedTerm: savedTerm}, nil
}

// readSegmentEnd returns the zero position for a segment without entries.
func readSegmentEnd(path string) (logEnd, error) {
	file, err := os.Open(path)
	if err != nil {
		return logEnd{}, err
	}
	defer file.Close()
	var end logEnd
	var record walpb.Record
	var snapshot walpb.Snapshot
	for decoder := wal.NewDecoder(fileutil.NewFileReader(file)); ; {
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return end, nil
		} else if err != nil {
			return logEnd{}, fmt.Errorf("read %q: %w", path, err)
		}
		switch record.GetType() {
		case wal.CrcType:
			decoder.UpdateCRC(record.GetCrc())
		case wal.EntryType:
			entry := wal.MustUnmarshalEntry(record.Data)
			end.LogPosition = LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
		case wal.SnapshotType:
			if err := proto.Unmarshal(record.Data, &snapshot); err != nil {
				return logEnd{}, fmt.Errorf("read %q: %w", path, err)
			}
		case wal.StateType:
			state := wal.MustUnmarshalState(record.Data)
			end.SavedTerm = state.GetTerm()
			// A snapshot beyond the last entry came from the leader. It replaces the log once a hard state commits it.
			if end.Index > 0 && snapshot.GetIndex() > end.Index && snapshot.GetIndex() <= state.GetCommit() {
				end.LogPosition = LogPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
			}
		}
	}
}
