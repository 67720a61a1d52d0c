package signaling

import (
	"bytes"
	"io"
	"sync"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"
	"github.com/klauspost/compress/flate"
)

const (
	// minCompressedBytes leaves heartbeats, outcomes and single events uncompressed.
	minCompressedBytes = 1024
	// flushMarker ends a DEFLATE stream's flush, and is left out of a message (RFC 7692, section 7.2.1).
	flushMarker = "\x00\x00\xff\xff"
	// finalBlock makes the decompressor report the end of a message.
	finalBlock = "\x01" + flushMarker
)

var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

func compressMessage(text []byte) (frame ws.Frame, err error) {
	var compressed bytes.Buffer
	if err := flate.StatelessDeflate(&compressed, text, false, nil); err != nil {
		return ws.Frame{}, err
	}
	frame = ws.NewTextFrame(bytes.TrimSuffix(compressed.Bytes(), []byte(flushMarker)))
	frame.Header, err = wsflate.SetBit(frame.Header)
	return frame, err
}

func decompressPayload(payload *bytes.Buffer, readAll readAllFunc) (*bytes.Buffer, error) {
	defer releaseBuffer(payload)
	payload.WriteString(flushMarker + finalBlock)
	decompressor := decompressors.Get()
	defer decompressors.Put(decompressor)
	if err := decompressor.(flate.Resetter).Reset(payload, nil); err != nil {
		return nil, err
	}
	return readAll(decompressor.(io.Reader))
}
