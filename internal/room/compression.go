package room

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"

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
	var compressed bytes.Buffer
	// The level is valid, and a write to a bytes.Buffer cannot fail.
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return marshalMessage(&roompb.Snapshot{FormatVersion: finalizedFormat, Compressed: compressed.Bytes()})
}

// unmarshalSnapshot accepts a plain snapshot and a result of compressSnapshot.
func unmarshalSnapshot(data []byte, snapshot *roompb.Snapshot) error {
	if err := unmarshalMessage(data, snapshot); err != nil || len(snapshot.Compressed) == 0 {
		return err
	}
	reader, err := gzip.NewReader(bytes.NewReader(snapshot.Compressed))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, maxExpandedSnapshotBytes+1))
	}
	if err != nil {
		return fmt.Errorf("decompress: %w", err)
	}
	if len(data) > maxExpandedSnapshotBytes {
		return fmt.Errorf("decompress: the result exceeds %d bytes", maxExpandedSnapshotBytes)
	}
	return unmarshalMessage(data, snapshot)
}
