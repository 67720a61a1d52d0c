package promises_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// diskImage is a copy of a member's data directory.
type diskImage struct {
	directory      string
	contentsByPath map[string][]byte
}

func readDiskImage(directory string) (diskImage, error) {
	image := diskImage{directory, map[string][]byte{}}
	return image, visitFiles(directory, func(path string, content []byte) error {
		image.contentsByPath[path] = content
		return nil
	})
}

func visitFiles(directory string, visitFile func(path string, content []byte) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return visitFile(path, content)
	})
}

// restoreFiles rolls the directory back in place. As with a snapshot of the block device, an unchanged
// file keeps its inode and its times.
func (d diskImage) restoreFiles() error {
	isUnchanged := map[string]bool{}
	err := visitFiles(d.directory, func(path string, content []byte) error {
		old, existed := d.contentsByPath[path]
		if !existed {
			return os.Remove(path)
		}
		isUnchanged[path] = bytes.Equal(old, content)
		return nil
	})
	for path, content := range d.contentsByPath {
		if !isUnchanged[path] {
			err = errors.Join(err, os.WriteFile(path, content, 0o600))
		}
	}
	return err
}

// truncateWAL removes the records that the write-ahead log has gained since the image, and leaves
// the database as it is.
func (d diskImage) truncateWAL() error {
	// etcd preallocates the file with zeros, and pads each record to a multiple of this.
	const recordAlignment = 8
	return visitFiles(d.directory, func(path string, _ []byte) error {
		if filepath.Ext(path) != ".wal" {
			return nil
		}
		size := len(bytes.TrimRight(d.contentsByPath[path], "\x00"))
		return os.Truncate(path, int64((size+recordAlignment-1)/recordAlignment*recordAlignment))
	})
}

// flipBit inverts one bit of text in the database. It changes every copy, because some are in free pages.
func flipBit(directory, text string) error {
	flipped := []byte(text)
	flipped[0] ^= 1
	return visitFiles(directory, func(path string, content []byte) error {
		if filepath.Base(path) != "db" {
			return nil
		}
		return os.WriteFile(path, bytes.ReplaceAll(content, []byte(text), flipped), 0o600)
	})
}
