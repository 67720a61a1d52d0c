//go:build unix

package udp

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timestampReader is the ArrivalReader of a socket with SO_TIMESTAMP.
type timestampReader struct {
	conn      *net.UDPConn
	control   []byte
	arrivedAt time.Time
}

func newTimestampReader(conn *net.UDPConn) (ArrivalReader, error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	err = callWithDescriptor(rawConn, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
	})
	return &timestampReader{conn, make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{})))), time.Now()}, err
}

// ReadWithArrival converts the kernel's wall-clock timestamp to the monotonic clock. Even after a step of the wall
// clock, arrivedAt is between the previous result and the present.
func (r *timestampReader) ReadWithArrival(buffer []byte) (byteCount int, arrivedAt time.Time, err error) {
	byteCount, controlBytes, _, _, err := r.conn.ReadMsgUDPAddrPort(buffer, r.control)
	arrivedAt = time.Now()
	if err != nil {
		return 0, arrivedAt, err
	}
	if timestamp, found := ParseTimestamp(r.control[:controlBytes]); found {
		arrivedAt = arrivedAt.Add(-min(max(arrivedAt.Sub(timestamp), 0), arrivedAt.Sub(r.arrivedAt)))
	}
	r.arrivedAt = arrivedAt
	return byteCount, arrivedAt, nil
}

// ParseTimestamp returns the wall-clock time in the control message of a socket with SO_TIMESTAMP.
func ParseTimestamp(control []byte) (timestamp time.Time, found bool) {
	var value unix.Timeval
	if len(control) < unix.CmsgLen(int(unsafe.Sizeof(value))) {
		return time.Time{}, false
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&value)), unsafe.Sizeof(value)), data) // macOS does not align data.
	return time.Unix(value.Unix()), err == nil && header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMP
}
