// Package bufferpool reuses the buffers in which signaling messages are encoded and decoded.
package bufferpool

import (
	"bytes"
	"sync"
)

// maxPooledBytes holds the SDP of a 40-person class.
const maxPooledBytes = 128 << 10

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Get returns an empty buffer.
func Get() *bytes.Buffer { return buffers.Get().(*bytes.Buffer) }

// Put keeps buffer for reuse, unless it has grown too large. The caller must not use it or its bytes again.
func Put(buffer *bytes.Buffer) {
	if buffer.Reset(); buffer.Cap() <= maxPooledBytes {
		buffers.Put(buffer)
	}
}
