package socketid

import (
	"fmt"
	"hash/crc32"
	"os"

	"golang.org/x/sys/unix"
)

// AcquireLock locks the byte of the file at path that name selects, until release is called. It returns a value for
// ID.Lock, or "" if another process has that byte or the file cannot be locked. The file may be read-only.
func AcquireLock(path, name string) (lock string, release func()) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", func() {}
	}
	release = func() { _ = file.Close() }
	// A write lock needs a writable file. Of two processes that each take a read lock and then look for another, at most one finds none.
	own := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(crc32.ChecksumIEEE([]byte(name))), Len: 1}
	other := unix.Flock_t{Type: unix.F_WRLCK, Start: own.Start, Len: 1}
	var status unix.Stat_t
	if unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &own) != nil || unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &other) != nil ||
		other.Type != unix.F_UNLCK || unix.Fstat(int(file.Fd()), &status) != nil {
		release()
		return "", func() {}
	}
	return fmt.Sprint(status.Dev, status.Ino, own.Start), release
}
