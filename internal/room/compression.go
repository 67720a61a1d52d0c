package room

import (
	"github.com/wovenleaf/rsfu/internal/platform/compression"
	"github.com/wovenleaf/rsfu/internal/room/roompb"
)

const (
	// maxPlainSnapshotBytes is the size above which a snapshot of finalizedFormat is compressed. A room at all its limits
	// fits store.MaxCommitBytes only in that form. A class of 40 has about 30 kB, which is not worth the CPU time.
	maxPlainSnapshotBytes = 512 << 10
	// maxExpandedSnapshotBytes exceeds every valid snapshot.
	maxExpandedSnapshotBytes = 8 << 20
)

// compressSnapshot returns a snapshot whose only content is the encoded snapshot data.
func compressSnapshot(data []byte) []byte {
	return marshalMessage(&roompb.Snapshot{FormatVersion: finalizedFormat, Compressed: compression.Compress(data)})
}

// unmarshalSnapshot accepts a plain snapshot and a result of compressSnapshot.
func unmarshalSnapshot(data []byte, snapshot *roompb.Snapshot) error {
	if err := unmarshalMessage(data, snapshot); err != nil || len(snapshot.Compressed) == 0 {
		return err
	}
	data, err := compression.Decompress(snapshot.Compressed, maxExpandedSnapshotBytes)
	if err != nil {
		return err
	}
	return unmarshalMessage(data, snapshot)
}
