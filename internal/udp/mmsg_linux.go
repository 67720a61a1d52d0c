package udp

import (
	"encoding/binary"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// messagesPerCall is the most messages in one recvmmsg or sendmmsg call.
const messagesPerCall = 128

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	byteCount uint32
}

// segmentControl is a UDP_SEGMENT control message.
type segmentControl struct {
	unix.Cmsghdr
	segmentBytes uint16
}

// socketAddress holds a struct sockaddr_in or sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

func (a *socketAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:8])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:24])).Unmap(), port)
}

// encode stores address in its own family. A dual-stack Linux socket accepts either one.
func (a *socketAddress) encode(address netip.AddrPort) {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a[2:], address.Port())
	if address.Addr().Is4() {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:8]) = address.Addr().As4()
		return
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	*(*[16]byte)(a[8:24]) = address.Addr().As16()
}

func (s *Socket) enableBatching() error {
	rawConn, err := s.conn.SyscallConn()
	if err != nil {
		return err
	}
	// A kernel without GSO ignores UDP_SEGMENT control messages and would send one oversized datagram.
	var optionErr error
	err = rawConn.Control(func(fd uintptr) { _, optionErr = unix.GetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT) })
	s.reader, s.maxBatchSize = newBatchReader(rawConn), messagesPerCall
	s.newWriter = func() writer { return newBatchWriter(rawConn, plainWriter{s.conn}, optionErr == nil) }
	return err
}

type batchReader struct {
	rawConn   syscall.RawConn
	headers   [messagesPerCall]messageHeader
	vectors   [messagesPerCall]unix.Iovec
	addresses [messagesPerCall]socketAddress
	datagrams [messagesPerCall]Datagram

	// receive calls recvmmsg and sets messageCount and errno. It is a field so that it is allocated once.
	receive      func(fd uintptr) (done bool)
	messageCount uintptr
	errno        syscall.Errno

	buffers [messagesPerCall][MaxDatagramBytes]byte
}

func newBatchReader(rawConn syscall.RawConn) *batchReader {
	r := &batchReader{rawConn: rawConn}
	for i := range r.headers {
		r.vectors[i] = unix.Iovec{Base: &r.buffers[i][0], Len: MaxDatagramBytes}
		r.headers[i].Msghdr = unix.Msghdr{Name: &r.addresses[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &r.vectors[i], Iovlen: 1}
	}
	r.receive = func(fd uintptr) bool {
		r.messageCount, _, r.errno = unix.Syscall6(unix.SYS_RECVMMSG, fd, uintptr(unsafe.Pointer(&r.headers)), messagesPerCall, 0, 0, 0)
		return r.errno != unix.EAGAIN
	}
	return r
}

func (r *batchReader) readBatch() ([]Datagram, error) {
	if err := r.rawConn.Read(r.receive); err != nil {
		return nil, err
	}
	if r.errno != 0 {
		return nil, os.NewSyscallError("recvmmsg", r.errno)
	}
	for i := range r.messageCount {
		r.datagrams[i] = Datagram{Source: r.addresses[i].decode(), Data: r.buffers[i][:r.headers[i].byteCount]}
	}
	return r.datagrams[:r.messageCount], nil
}

type batchWriter struct {
	rawConn   syscall.RawConn
	plain     plainWriter
	useGSO    bool
	headers   [messagesPerCall]messageHeader
	addresses [messagesPerCall]socketAddress
	controls  [messagesPerCall]segmentControl
	vectors   [messagesPerCall * maxSegmentCount]unix.Iovec
	// unsegmented is the buffer of splitMessages.
	unsegmented []message

	// send calls sendmmsg on headerCount headers and sets sentCount and errno. It is a field so that
	// it is allocated once.
	send                   func(fd uintptr)
	headerCount, sentCount uintptr
	errno                  syscall.Errno
}

func newBatchWriter(rawConn syscall.RawConn, plain plainWriter, useGSO bool) *batchWriter {
	w := &batchWriter{rawConn: rawConn, plain: plain, useGSO: useGSO}
	w.send = func(fd uintptr) {
		w.sentCount, _, w.errno = unix.Syscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&w.headers)), w.headerCount, 0, 0, 0)
	}
	return w
}

func (w *batchWriter) writeMessages(messages []message) (failedDatagramCount int) {
	if !w.useGSO {
		messages = w.splitMessages(messages)
	}
	for len(messages) > 0 {
		w.encodeHeaders(messages[:min(len(messages), messagesPerCall)])
		// Control, unlike Write, takes no lock, so several writers can be in the kernel at once.
		if err := w.rawConn.Control(w.send); err == nil && w.errno == 0 {
			messages = messages[w.sentCount:]
			continue
		}
		// sendmmsg reports an error only for its first message. The plain writer waits for buffer
		// space (EAGAIN) and works where GSO does not: above the path MTU (EINVAL, EMSGSIZE) and on a
		// device without checksum offload (EIO).
		w.useGSO = w.useGSO && w.errno != unix.EIO
		failedDatagramCount += w.plain.writeMessages(messages[:1])
		messages = messages[1:]
	}
	return failedDatagramCount
}

// splitMessages returns one message per datagram.
func (w *batchWriter) splitMessages(messages []message) []message {
	w.unsegmented = w.unsegmented[:0]
	for _, m := range messages {
		for i := range m.datagrams {
			w.unsegmented = append(w.unsegmented, message{m.address, m.datagrams[i : i+1]})
		}
	}
	return w.unsegmented
}

func (w *batchWriter) encodeHeaders(messages []message) {
	w.headerCount = uintptr(len(messages))
	vectors := w.vectors[:]
	for i, m := range messages {
		w.addresses[i].encode(m.address)
		header := &w.headers[i].Msghdr
		*header = unix.Msghdr{Name: &w.addresses[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &vectors[0]}
		header.SetIovlen(len(m.datagrams))
		for j, datagram := range m.datagrams {
			vectors[j].Base = &datagram[0]
			vectors[j].SetLen(len(datagram))
		}
		vectors = vectors[len(m.datagrams):]
		if len(m.datagrams) > 1 {
			control := &w.controls[i]
			control.Level, control.Type, control.segmentBytes = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(len(m.datagrams[0]))
			control.SetLen(unix.CmsgLen(int(unsafe.Sizeof(control.segmentBytes))))
			header.Control = (*byte)(unsafe.Pointer(control))
			header.SetControllen(int(unsafe.Sizeof(*control)))
		}
	}
}
