//go:build unix

package udp

import "golang.org/x/sys/unix"

// Poller finds the sockets that have datagrams in one system call, which costs less than reading an empty one.
type Poller struct {
	descriptors []unix.PollFd
}

// NewPoller returns a Poller that is valid until one of sockets is closed.
func NewPoller(sockets []*Socket) *Poller {
	p := &Poller{}
	for _, socket := range sockets {
		p.descriptors = append(p.descriptors, unix.PollFd{Fd: int32(socket.file.Fd()), Events: unix.POLLIN})
	}
	return p
}

// PollSockets yields the index of each socket, and whether it may have datagrams. It does not block.
func (p *Poller) PollSockets(yield func(index int, isReadable bool) bool) {
	_, err := unix.Poll(p.descriptors, 0)
	for index, descriptor := range p.descriptors {
		if !yield(index, err != nil || descriptor.Revents != 0) {
			return
		}
	}
}
