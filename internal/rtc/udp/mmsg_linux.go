package udp

import (
	"encoding/binary"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// datagramsPerRead is the most datagrams in one recvmmsg call.
const datagramsPerRead = 32

// MessageHeader is struct mmsghdr.
type MessageHeader struct {
	unix.Msghdr
	ByteCount uint32
}

// SegmentControl is a UDP_SEGMENT control message.
type SegmentControl struct {
	unix.Cmsghdr
	segmentBytes uint16
}

// SetSegmentBytes makes the kernel divide a message into datagrams of segmentBytes.
func (c *SegmentControl) SetSegmentBytes(segmentBytes int) {
	c.Level, c.Type, c.segmentBytes = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(segmentBytes)
	c.SetLen(unix.CmsgLen(int(unsafe.Sizeof(c.segmentBytes))))
}

// sendControl holds the control messages of one message. Either may be absent.
type sendControl struct {
	segment SegmentControl
	source  [maxAddressControlBytes]byte
}

func (c *sendControl) encode(m *message) (start *byte, byteCount int) {
	byteCount = copy(c.source[:], m.route.getSourceControl())
	if len(m.data) <= m.segmentBytes {
		return &c.source[0], byteCount
	}
	c.segment.SetSegmentBytes(m.segmentBytes)
	return (*byte)(unsafe.Pointer(c)), int(unsafe.Offsetof(c.source)) + byteCount
}

// socketAddress holds a struct sockaddr_in or sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

func (a *socketAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:8])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:24])), port)
}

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
	// A kernel without GSO ignores UDP_SEGMENT control messages and would send one oversized datagram.
	var optionErr error
	err := s.rawConn.Control(func(fd uintptr) { _, optionErr = unix.GetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT) })
	s.reader = newBatchReader(s.rawConn)
	s.newWriter = func() writer { return newBatchWriter(s, optionErr == nil) }
	return err
}

// messageCall is a recvmmsg or sendmmsg call that does not block, and therefore bypasses the scheduler.
type messageCall struct {
	rawConn syscall.RawConn
	// invoke is a field so that it is allocated once. It uses the fields below.
	invoke                    func(fd uintptr)
	headerCount, messageCount uintptr
	errno                     syscall.Errno
}

func newMessageCall(rawConn syscall.RawConn, number uintptr, headers *MessageHeader) *messageCall {
	c := &messageCall{rawConn: rawConn}
	c.invoke = func(fd uintptr) {
		c.messageCount, _, c.errno = unix.RawSyscall6(number, fd, uintptr(unsafe.Pointer(headers)), c.headerCount, unix.MSG_DONTWAIT, 0, 0)
	}
	return c
}

// transferMessages returns how many of the first headerCount messages were transferred.
func (c *messageCall) transferMessages(headerCount int) (messageCount int, errno syscall.Errno) {
	c.headerCount = uintptr(headerCount)
	// Control takes no lock, so several writers can be in the kernel at once.
	if c.rawConn.Control(c.invoke) != nil {
		return 0, unix.EBADF
	}
	if c.errno != 0 {
		return 0, c.errno
	}
	return int(c.messageCount), 0
}

type batchReader struct {
	call      *messageCall
	routes    routeCache
	headers   [datagramsPerRead]MessageHeader
	vectors   [datagramsPerRead]unix.Iovec
	addresses [datagramsPerRead]socketAddress
	controls  [datagramsPerRead][maxAddressControlBytes]byte
	datagrams [datagramsPerRead]Datagram
	buffers   [datagramsPerRead][MaxDatagramBytes]byte
}

func newBatchReader(rawConn syscall.RawConn) *batchReader {
	r := &batchReader{routes: routeCache{}}
	r.call = newMessageCall(rawConn, unix.SYS_RECVMMSG, &r.headers[0])
	for i := range r.headers {
		r.vectors[i] = unix.Iovec{Base: &r.buffers[i][0], Len: MaxDatagramBytes}
		r.headers[i].Msghdr = unix.Msghdr{
			Name: &r.addresses[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &r.vectors[i], Iovlen: 1,
			Control: &r.controls[i][0], Controllen: maxAddressControlBytes,
		}
	}
	return r
}

func (r *batchReader) readBatch() (datagrams []Datagram, hasMore bool, err error) {
	count, errno := r.call.transferMessages(datagramsPerRead)
	if errno != 0 && errno != unix.EAGAIN {
		return nil, false, os.NewSyscallError("recvmmsg", errno)
	}
	for i := range count {
		header := &r.headers[i]
		route := r.routes.getRoute(r.addresses[i].decode(), r.controls[i][:header.Controllen])
		r.datagrams[i] = Datagram{Source: route, Data: r.buffers[i][:header.ByteCount]}
		header.Controllen = maxAddressControlBytes // The kernel has overwritten it.
	}
	return r.datagrams[:count], count == datagramsPerRead, nil
}

type batchWriter struct {
	call      *messageCall
	plain     plainWriter
	useGSO    bool
	headers   [messagesPerFlush]MessageHeader
	addresses [messagesPerFlush]socketAddress
	controls  [messagesPerFlush]sendControl
	vectors   [messagesPerFlush]unix.Iovec
	// unsegmented is the buffer of splitMessages.
	unsegmented []message
}

func newBatchWriter(socket *Socket, useGSO bool) *batchWriter {
	w := &batchWriter{plain: plainWriter{socket}, useGSO: useGSO}
	w.call = newMessageCall(socket.rawConn, unix.SYS_SENDMMSG, &w.headers[0])
	return w
}

func (w *batchWriter) writeMessages(messages []message) (failedDatagramCount int) {
	if !w.useGSO {
		messages = w.splitMessages(messages)
	}
	for len(messages) > 0 {
		sentCount, errno := w.call.transferMessages(w.encodeHeaders(messages))
		if errno != 0 {
			// sendmmsg reports an error only for its first message. The plain writer uses other sockets'
			// buffers (EAGAIN) and works where GSO does not: above the path MTU (EINVAL, EMSGSIZE) and on a
			// device without checksum offload (EIO).
			w.useGSO, sentCount = w.useGSO && errno != unix.EIO, 1
			failedDatagramCount += w.plain.writeMessages(messages[:1])
		}
		messages = messages[sentCount:]
	}
	return failedDatagramCount
}

// splitMessages returns one message per datagram.
func (w *batchWriter) splitMessages(messages []message) []message {
	w.unsegmented = w.unsegmented[:0]
	for _, m := range messages {
		for datagram := range slices.Chunk(m.data, m.segmentBytes) {
			w.unsegmented = append(w.unsegmented, message{m.route, datagram, len(datagram)})
		}
	}
	return w.unsegmented
}

// encodeHeaders encodes as many leading messages as fit.
func (w *batchWriter) encodeHeaders(messages []message) (headerCount int) {
	headerCount = min(len(messages), messagesPerFlush)
	for i := range headerCount {
		m := &messages[i]
		w.addresses[i].encode(m.route.AddrPort)
		w.vectors[i].Base = &m.data[0]
		w.vectors[i].SetLen(len(m.data))
		header := &w.headers[i].Msghdr
		*header = unix.Msghdr{Name: &w.addresses[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &w.vectors[i], Iovlen: 1}
		control, controlBytes := w.controls[i].encode(m)
		header.Control = control
		header.SetControllen(controlBytes)
	}
	return headerCount
}
