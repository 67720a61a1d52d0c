package store

import "fmt"

// MaxCommitBytes limits a commit's Data and Snapshot together. It leaves 16 KiB of etcd's default
// --max-request-bytes for keys and framing.
const MaxCommitBytes = 1520 << 10

// Validate checks the size and the constraints on TrimBelow. Its errors wrap ErrInvalidCommit.
func (c Commit) Validate() error {
	if size := len(c.Data) + len(c.Snapshot); size > MaxCommitBytes {
		return fmt.Errorf("%w: commit to room %q has %d bytes, and the limit is %d", ErrInvalidCommit, c.Room, size, MaxCommitBytes)
	}
	if c.TrimBelow > 0 && len(c.Snapshot) == 0 {
		return fmt.Errorf("%w: commit to room %q has TrimBelow %d and no Snapshot", ErrInvalidCommit, c.Room, c.TrimBelow)
	}
	if c.TrimBelow > c.NextIndex {
		return fmt.Errorf("%w: commit to room %q has TrimBelow %d above NextIndex %d", ErrInvalidCommit, c.Room, c.TrimBelow, c.NextIndex)
	}
	return nil
}
