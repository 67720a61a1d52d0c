package netem

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// datagramsPerRead is the most datagrams in one recvmmsg call.
const datagramsPerRead = 32

// receiveBatch has the arguments of recvmmsg, which point to its datagrams.
type receiveBatch struct {
	headers   [datagramsPerRead]udp.MessageHeader
	vectors   [datagramsPerRead]unix.Iovec
	controls  [datagramsPerRead][controlBytes]byte
	datagrams [datagramsPerRead]*datagram
}

var receiveBatchPool = sync.Pool{New: func() any {
	batch := new(receiveBatch)
	for index := range batch.headers {
		batch.headers[index].Msghdr = unix.Msghdr{Iov: &batch.vectors[index], Iovlen: 1, Control: &batch.controls[index][0]}
		batch.refillSlot(index)
	}
	return batch
}}

func (b *receiveBatch) refillSlot(index int) {
	b.datagrams[index] = allocateDatagram()
	b.vectors[index] = unix.Iovec{Base: &b.datagrams[index].buffer[0], Len: udp.MaxDatagramBytes}
	b.headers[index].Controllen = controlBytes
}

// receiveAll passes each waiting datagram or ICMP error to take, with the wall-clock time of its arrival.
// Its system calls do not block, and therefore bypass the scheduler.
func (s rawSocket) receiveAll(take func(received *datagram, timestamp time.Time)) {
	batch := receiveBatchPool.Get().(*receiveBatch)
	defer receiveBatchPool.Put(batch)
	for range maxQueuedDatagrams / datagramsPerRead {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s), uintptr(unsafe.Pointer(&batch.headers[0])), datagramsPerRead, unix.MSG_DONTWAIT, 0, 0)
		if errno == unix.ECONNREFUSED {
			take(allocateRefusal(), time.Now())
			continue
		} else if errno != 0 {
			return
		}
		for index := range int(count) {
			header, received := &batch.headers[index], batch.datagrams[index]
			timestamp, found := udp.ParseTimestamp(batch.controls[index][:header.Controllen])
			if received.size = int(header.ByteCount); !found {
				timestamp = time.Now()
			}
			take(received, timestamp)
			batch.refillSlot(index)
		}
		if count < datagramsPerRead {
			return
		}
	}
}

// send writes datagrams of one size. The packets of a video frame then cross the kernel's network stack once.
func (s rawSocket) send(segments []*datagram) error {
	if len(segments) > 1 {
		// Only a closed port is an error that separate writes would not avoid.
		if errno := s.sendMessage(segments); errno == 0 {
			return nil
		} else if errno == unix.ECONNREFUSED {
			return errno
		}
	}
	var err error
	for index := range segments {
		if errno := s.sendMessage(segments[index : index+1]); errno != 0 {
			err = errno
		}
	}
	return err
}

func (s rawSocket) sendMessage(segments []*datagram) unix.Errno {
	first := segments[0]
	if len(segments) == 1 {
		_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s), uintptr(unsafe.Pointer(&first.buffer)), uintptr(first.size), unix.MSG_DONTWAIT, 0, 0)
		return errno
	}
	var vectors [maxSegmentCount]unix.Iovec
	for index, segment := range segments {
		vectors[index].Base = &segment.buffer[0]
		vectors[index].SetLen(segment.size)
	}
	var control udp.SegmentControl
	control.SetSegmentBytes(first.size)
	header := unix.Msghdr{Iov: &vectors[0], Control: (*byte)(unsafe.Pointer(&control))}
	header.SetIovlen(len(segments))
	header.SetControllen(int(unsafe.Sizeof(control)))
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(s), uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
	return errno
}
