package member

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/wovenleaf/rsfu/internal/platform/jsonfile"
)

// A member retains the data that it replaces in replacedDirectory, and marks a snapshot as a copy, until a
// comparison confirms the new database. Nothing reads the retained data; it is for a manual recovery.

// retainDirectory moves the files that erase would delete.
func (d *disk) retainDirectory() error {
	return d.retainPath(d.etcdDirectory, os.Rename)
}

// retainDatabase keeps the database file, over which etcd renames a snapshot.
func (d *disk) retainDatabase() error {
	return d.retainPath(datadir.ToBackendFileName(d.etcdDirectory), os.Link)
}

// retainPath does nothing if an earlier version of path is still retained, because its successor was never confirmed.
func (d *disk) retainPath(path string, transfer func(oldPath, newPath string) error) error {
	d.copyMutex.Lock()
	defer d.copyMutex.Unlock()
	d.replacementCount++
	retainedPath := filepath.Join(d.replacedDirectory, filepath.Base(path))
	if hasPath(retainedPath) {
		return nil
	}
	if err := os.MkdirAll(d.replacedDirectory, 0o700); err != nil {
		return err
	}
	return transfer(path, retainedPath)
}

func (d *disk) markCopy(isRepaired bool) error {
	d.copyMutex.Lock()
	defer d.copyMutex.Unlock()
	d.replacementCount++
	if isRepaired {
		if err := jsonfile.Write(d.repairMarkerPath, true); err != nil {
			return err
		}
	}
	return jsonfile.Write(d.copyMarkerPath, true)
}

func (d *disk) isRepaired() bool {
	return hasPath(d.repairMarkerPath)
}

func (d *disk) isCopy() bool {
	return hasPath(d.copyMarkerPath)
}

func (d *disk) needsConfirmation() bool {
	return d.isCopy() || hasPath(d.replacedDirectory)
}

func (d *disk) getReplacementCount() int {
	d.copyMutex.Lock()
	defer d.copyMutex.Unlock()
	return d.replacementCount
}

// confirmDatabase applies the result of a comparison that began at replacementCount, unless a snapshot has arrived since.
func (d *disk) confirmDatabase(replacementCount int, isIntact bool) error {
	d.copyMutex.Lock()
	defer d.copyMutex.Unlock()
	if replacementCount != d.replacementCount {
		return nil
	}
	if err := errors.Join(os.RemoveAll(d.repairMarkerPath), os.RemoveAll(d.copyMarkerPath)); err != nil || !isIntact {
		return err
	}
	return os.RemoveAll(d.replacedDirectory)
}

// hasPath is false only if path is known not to exist.
func hasPath(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
