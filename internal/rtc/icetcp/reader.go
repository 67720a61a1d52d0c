package icetcp

import (
	"io"
	"time"
)

// socketReader derives a lower bound for the arrival time of the bytes that it returns.
type socketReader struct {
	socket io.Reader
	// emptyAt precedes the arrival of the bytes of the last Read, and nextEmptyAt that of all later bytes.
	emptyAt, nextEmptyAt time.Time
}

func (r *socketReader) Read(buffer []byte) (int, error) {
	start := time.Now()
	byteCount, err := r.socket.Read(buffer)
	if r.emptyAt = r.nextEmptyAt; byteCount < len(buffer) {
		r.nextEmptyAt = start
	}
	return byteCount, err
}
