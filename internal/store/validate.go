package store

import "fmt"

// MaxCommitBytes limits a commit's CountBytes. It leaves 16 KiB of etcd's default
// --max-request-bytes for keys and framing.
const MaxCommitBytes = 1520 << 10

// CountBytes returns the size of Data, Snapshot, Segment and PendingRecording together.
func (c Commit) CountBytes() int {
	return len(c.Data) + len(c.Snapshot) + len(c.Segment.Data) + len(c.PendingRecording)
}

// Validate checks the size and the constraints on TrimBelow and Segment. Its errors wrap ErrInvalidCommit.
func (c Commit) Validate() error {
	if size := c.CountBytes(); size > MaxCommitBytes {
		return fmt.Errorf("%w: commit to room %q has %d bytes, and the limit is %d", ErrInvalidCommit, c.Room, size, MaxCommitBytes)
	}
	if c.TrimBelow > 0 && len(c.Snapshot) == 0 {
		return fmt.Errorf("%w: commit to room %q has TrimBelow %d and no Snapshot", ErrInvalidCommit, c.Room, c.TrimBelow)
	}
	if c.TrimBelow > c.NextIndex {
		return fmt.Errorf("%w: commit to room %q has TrimBelow %d above NextIndex %d", ErrInvalidCommit, c.Room, c.TrimBelow, c.NextIndex)
	}
	if len(c.Segment.Data) > 0 && c.Segment.LastSequence <= c.DeleteSegmentsThrough {
		return fmt.Errorf("%w: commit to room %q adds segment %d and deletes those through %d", ErrInvalidCommit, c.Room, c.Segment.LastSequence, c.DeleteSegmentsThrough)
	}
	return nil
}
