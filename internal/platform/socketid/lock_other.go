//go:build !linux

package socketid

// AcquireLock acquires nothing, because an ID has no Boot on this system.
func AcquireLock(_, _ string) (lock string, release func()) {
	return "", func() {}
}
