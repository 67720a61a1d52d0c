//go:build unix

package udp

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Poller waits for datagrams on several sockets.
type Poller struct {
	// descriptors starts with the read end of a pipe, whose write end Interrupt closes.
	descriptors       []unix.PollFd
	readEnd, writeEnd *os.File
}

// NewPoller returns a Poller for sockets, which must stay open until it is closed.
func NewPoller(sockets []*Socket) (*Poller, error) {
	readEnd, writeEnd, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	p := &Poller{descriptors: []unix.PollFd{{Fd: int32(readEnd.Fd()), Events: unix.POLLIN}}, readEnd: readEnd, writeEnd: writeEnd}
	for _, socket := range sockets {
		p.descriptors = append(p.descriptors, unix.PollFd{Fd: int32(socket.file.Fd()), Events: unix.POLLIN})
	}
	return p, nil
}

// Wait returns when a socket may have a datagram, or net.ErrClosed after Interrupt.
func (p *Poller) Wait() error {
	if _, err := unix.Poll(p.descriptors, -1); err != nil && !errors.Is(err, unix.EINTR) {
		return os.NewSyscallError("poll", err)
	}
	if p.descriptors[0].Revents != 0 {
		return net.ErrClosed
	}
	return nil
}

// Interrupt ends the current and all future calls of Wait. It may be called from any goroutine.
func (p *Poller) Interrupt() error { return p.writeEnd.Close() }

// Close follows Interrupt, once Wait has returned.
func (p *Poller) Close() error { return p.readEnd.Close() }
