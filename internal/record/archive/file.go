package archive

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// A recording is readable only by the recorder's user and group.
const (
	FileMode      = 0o640
	directoryMode = 0o750
)

// File is the part of *os.File that a Part uses.
type File interface {
	io.WriterAt
	io.Closer
	Sync() error
}

// CreateFunc creates a file that does not exist yet.
type CreateFunc func(path string) (File, error)

// CreateFile is the CreateFunc of the real disk.
func CreateFile(path string) (File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, FileMode)
}

// bufferPool lets the rooms share their write buffers, because each needs them only during its flush.
var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// appendFile is a file that grows at its end.
type appendFile struct {
	File
	size int64
	// isDirty lasts from a write until the next sync.
	isDirty bool
}

// appendEncoded writes what encode produces.
func (f *appendFile) appendEncoded(encode func(*bytes.Buffer) error) error {
	buffer := bufferPool.Get().(*bytes.Buffer)
	defer bufferPool.Put(buffer)
	buffer.Reset()
	if err := encode(buffer); err != nil {
		return err
	}
	return f.appendBytes(buffer.Bytes())
}

func (f *appendFile) appendBytes(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	byteCount, err := f.WriteAt(data, f.size)
	f.size, f.isDirty = f.size+int64(byteCount), true
	return err
}

func (f *appendFile) syncIfDirty() error {
	if !f.isDirty {
		return nil
	}
	f.isDirty = false
	return f.Sync()
}

// MakeDirectory is os.MkdirAll, and makes the directories that it creates survive a power loss.
func MakeDirectory(path string) error {
	err := os.Mkdir(path, directoryMode)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = MakeDirectory(parent); err == nil {
			err = os.Mkdir(path, directoryMode)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
