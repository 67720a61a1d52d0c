package member

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/wovenleaf/rsfu/internal/platform/jsonfile"
)

// disk holds the paths in a member's data directory.
type disk struct {
	etcdDirectory string
	walDirectory  string
	// manifestPath exists once the member has been a voter. Without it the disk counts as empty.
	manifestPath   string
	exclusionsPath string
	lock           *fileutil.LockedFile

	// See retention.go. copyMutex guards these paths and replacementCount, which grows whenever one is written.
	replacedDirectory string
	copyMarkerPath    string
	repairMarkerPath  string
	copyMutex         sync.Mutex
	replacementCount  int
}

// manifest is what a voter stores beside etcd's files.
type manifest struct {
	Name string `json:"name"`
	// Members has the last known peer addresses, which differ from the flags after a replacement.
	Members       map[string]string `json:"members"`
	InitialNonces map[string]string `json:"founders,omitempty"`
	// TLS is fixed when the cluster is created, because the Raft log holds the scheme of each peer URL.
	TLS bool `json:"tls"`
}

// savedState describes a disk that is not empty.
type savedState struct {
	manifest
	raftState
	exclusions Exclusions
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
		etcdDirectory:     etcdDirectory,
		manifestPath:      filepath.Join(datadir.ToMemberDir(etcdDirectory), "manifest.json"),
		exclusionsPath:    filepath.Join(datadir.ToMemberDir(etcdDirectory), "exclusions.json"),
		replacedDirectory: filepath.Join(directory, "rsfu-replaced"),
		copyMarkerPath:    filepath.Join(datadir.ToMemberDir(etcdDirectory), "unconfirmed-copy"),
		repairMarkerPath:  filepath.Join(datadir.ToMemberDir(etcdDirectory), "unconfirmed-repair"),
		walDirectory:      datadir.ToWALDir(etcdDirectory),
		lock:              lock,
	}, nil
}

// readState returns nil for an empty disk.
func (d *disk) readState() (*savedState, error) {
	var state savedState
	err := jsonfile.Read(d.manifestPath, &state.manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if err := jsonfile.Read(d.exclusionsPath, &state.exclusions); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if state.raftState, err = readRaftState(d.walDirectory); err != nil {
		return nil, fmt.Errorf("read the Raft log in %q: %w", d.walDirectory, err)
	}
	return &state, nil
}

// writeManifest replaces the manifest atomically and durably.
func (d *disk) writeManifest(m *manifest) error {
	return jsonfile.Write(d.manifestPath, m)
}

// erase deletes the manifest first, so that an interrupted call leaves a disk that counts as empty.
func (d *disk) erase() error {
	if err := os.RemoveAll(d.manifestPath); err != nil {
		return err
	}
	return os.RemoveAll(d.etcdDirectory)
}
