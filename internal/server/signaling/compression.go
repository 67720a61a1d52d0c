package signaling

import (
	"bytes"
	"io"
	"runtime"
	"sync"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"
	"github.com/klauspost/compress/flate"

	"github.com/wovenleaf/rsfu/internal/platform/bufferpool"
)

const (
	// minCompressedBytes leaves heartbeats, outcomes, single events and a standby's answer uncompressed. They fit in one packet.
	minCompressedBytes = 1400
	// flushMarker ends a DEFLATE stream's flush, and is left out of a message (RFC 7692, section 7.2.1).
	flushMarker = "\x00\x00\xff\xff"
	// finalBlock makes the decompressor report the end of a message.
	finalBlock = "\x01" + flushMarker
)

var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// compressors has few slots, each nil until its first use. A compressor takes about 1 MB, and a sync.Pool would
// allocate one per processor after every second collection; see journal/decisions/memory.md.
var compressors = func() chan *flate.Writer {
	const processorsPerCompressor = 12
	slots := make(chan *flate.Writer, 1+runtime.GOMAXPROCS(0)/processorsPerCompressor)
	for range cap(slots) {
		slots <- nil
	}
	return slots
}()

func compressFrame(text []byte) (_ []byte, err error) {
	compressor := <-compressors
	defer func() { compressors <- compressor }()
	if compressor == nil {
		compressor, _ = flate.NewWriter(nil, flate.BestSpeed) // Only an invalid level fails.
	}
	compressed := bufferpool.Get()
	defer bufferpool.Put(compressed)
	compressor.Reset(compressed)
	_, _ = compressor.Write(text) // Flush repeats an error.
	if err := compressor.Flush(); err != nil {
		return nil, err
	}
	frame := ws.NewTextFrame(bytes.TrimSuffix(compressed.Bytes(), []byte(flushMarker)))
	if frame.Header, err = wsflate.SetBit(frame.Header); err != nil {
		return nil, err
	}
	return ws.CompileFrame(frame)
}

func decompressPayload(payload *bytes.Buffer, readAll readAllFunc) (*bytes.Buffer, error) {
	defer bufferpool.Put(payload)
	payload.WriteString(flushMarker + finalBlock)
	decompressor := decompressors.Get()
	defer decompressors.Put(decompressor)
	if err := decompressor.(flate.Resetter).Reset(payload, nil); err != nil {
		return nil, err
	}
	return readAll(decompressor.(io.Reader))
}
