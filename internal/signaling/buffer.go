package signaling

import (
	"bytes"
	"io"
	"sync"
)

// maxPooledBytes holds the SDP of a 40-person class.
const maxPooledBytes = 128 << 10

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// readAllFunc returns a buffer from getBuffer with all that the reader has.
type readAllFunc func(io.Reader) (*bytes.Buffer, error)

func getBuffer() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

func releaseBuffer(buffer *bytes.Buffer) {
	if buffer.Reset(); buffer.Cap() <= maxPooledBytes {
		buffers.Put(buffer)
	}
}
