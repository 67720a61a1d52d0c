//go:build !linux

package netem

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// receiveAll passes each waiting datagram or ICMP error to take, with the wall-clock time of its arrival.
func (s rawSocket) receiveAll(take func(received *datagram, timestamp time.Time)) {
	var control [controlBytes]byte
	for range maxQueuedDatagrams {
		received := allocateDatagram()
		size, controlSize, _, _, err := unix.Recvmsg(int(s), received.buffer[:], control[:], 0)
		if err != nil && !errors.Is(err, unix.ECONNREFUSED) {
			received.release()
			return
		}
		timestamp, found := udp.ParseTimestamp(control[:controlSize])
		if received.size, received.err = max(size, 0), err; !found {
			timestamp = time.Now()
		}
		take(received, timestamp)
	}
}

func (s rawSocket) send(segments []*datagram) (err error) {
	for _, segment := range segments {
		_, writeErr := unix.Write(int(s), segment.getPayload())
		err = errors.Join(err, writeErr)
	}
	return err
}
