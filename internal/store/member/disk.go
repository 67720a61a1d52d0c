package member

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/pkg/v3/ioutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

// disk holds the paths in a member's data directory.
type disk struct {
	etcdDirectory string
	// manifestPath exists once the member has been a voter. Without it the disk counts as empty.
	manifestPath string
	// sealPath is an empty file that is never modified. No copy can preserve its inode change time.
	sealPath string
	lock     *fileutil.LockedFile
}

// manifest is what a voter stores beside etcd's files.
type manifest struct {
	Name string `json:"name"`
	// Members has the last known peer addresses, which differ from the flags after a replacement.
	Members        map[string]string `json:"members"`
	Founders       map[string]string `json:"founders,omitempty"`
	SealChangeTime int64             `json:"seal_change_time"`
	// TLS is fixed when the cluster is created, because the Raft log holds the scheme of each peer URL.
	TLS bool `json:"tls"`
}

// savedState describes a disk that is not empty.
type savedState struct {
	manifest
	memberID  uint64
	lastEntry LogPosition
	// copied tells that the files are not the ones that the member wrote, so they may be old.
	copied bool
}

// openDisk creates directory if it is missing and locks it.
func openDisk(directory string) (*disk, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", directory, err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(directory, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data directory %q: %w", directory, err)
	}
	etcdDirectory := filepath.Join(directory, "rsfu-etcd")
	return &disk{
		etcdDirectory: etcdDirectory,
		manifestPath:  filepath.Join(datadir.ToMemberDir(etcdDirectory), "manifest.json"),
		sealPath:      filepath.Join(datadir.ToMemberDir(etcdDirectory), "seal"),
		lock:          lock,
	}, nil
}

// readState returns nil for an empty disk.
func (d *disk) readState() (*savedState, error) {
	content, err := os.ReadFile(d.manifestPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var state savedState
	if err := json.Unmarshal(content, &state.manifest); err != nil {
		return nil, fmt.Errorf("decode %q: %w", d.manifestPath, err)
	}
	changeTime, err := readChangeTime(d.sealPath)
	if err != nil {
		return nil, err
	}
	state.copied = changeTime != state.SealChangeTime
	walDirectory := datadir.ToWALDir(d.etcdDirectory)
	if state.memberID, state.lastEntry, err = readRaftLog(walDirectory); err != nil {
		return nil, fmt.Errorf("read the Raft log in %q: %w", walDirectory, err)
	}
	return &state, nil
}

func readRaftLog(walDirectory string) (memberID uint64, lastEntry LogPosition, err error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDirectory)
	if err != nil {
		return 0, LogPosition{}, err
	}
	if len(snapshots) == 0 {
		return 0, LogPosition{}, wal.ErrSnapshotNotFound
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), walDirectory, snapshot)
	if err != nil {
		return 0, LogPosition{}, err
	}
	defer log.Close()
	encodedMetadata, _, entries, err := log.ReadAll()
	if err != nil {
		return 0, LogPosition{}, err
	}
	lastEntry = LogPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	if len(entries) > 0 {
		entry := entries[len(entries)-1]
		lastEntry = LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	var metadata etcdserverpb.Metadata
	err = proto.Unmarshal(encodedMetadata, &metadata)
	return metadata.GetNodeID(), lastEntry, err
}

// createSeal returns the change time of the new seal.
func (d *disk) createSeal() (int64, error) {
	if err := ioutil.WriteAndSyncFile(d.sealPath, nil, 0o600); err != nil {
		return 0, err
	}
	return readChangeTime(d.sealPath)
}

func readChangeTime(path string) (int64, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return 0, fmt.Errorf("stat %q: %w", path, err)
	}
	return stat.Ctim.Nano(), nil
}

// writeManifest replaces the manifest atomically and durably.
func (d *disk) writeManifest(m manifest) error {
	content, err := json.Marshal(m)
	if err != nil {
		return err
	}
	temporaryPath := d.manifestPath + ".new"
	if err := ioutil.WriteAndSyncFile(temporaryPath, content, 0o600); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, d.manifestPath); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(d.manifestPath))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// erase deletes the manifest first, so that an interrupted call leaves a disk that counts as empty.
func (d *disk) erase() error {
	if err := os.RemoveAll(d.manifestPath); err != nil {
		return err
	}
	return os.RemoveAll(d.etcdDirectory)
}
