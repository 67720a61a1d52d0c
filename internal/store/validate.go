package store

import "fmt"

// Validate checks the constraints on TrimBelow. A Store writes nothing for an invalid commit.
func (c Commit) Validate() error {
	if c.TrimBelow > 0 && len(c.Snapshot) == 0 {
		return fmt.Errorf("commit to room %q has TrimBelow %d and no Snapshot", c.Room, c.TrimBelow)
	}
	if c.TrimBelow > c.NextIndex {
		return fmt.Errorf("commit to room %q has TrimBelow %d above NextIndex %d", c.Room, c.TrimBelow, c.NextIndex)
	}
	return nil
}
