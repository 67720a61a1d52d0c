// Package compression compresses stored values with gzip.
package compression

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
)

// Compress returns data in the gzip format.
func Compress(data []byte) []byte {
	var compressed bytes.Buffer
	// The level is valid, and a write to a bytes.Buffer cannot fail.
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	_, _ = writer.Write(data)
	_ = writer.Close()
	return compressed.Bytes()
}

// Decompress is the inverse of Compress. It fails if the result exceeds maxBytes.
func Decompress(compressed []byte, maxBytes int) (data []byte, _ error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, int64(maxBytes)+1))
	}
	if err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	if len(data) > maxBytes {
		return nil, fmt.Errorf("decompress: the result exceeds %d bytes", maxBytes)
	}
	return data, nil
}
