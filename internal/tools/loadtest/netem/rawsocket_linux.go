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
			refusal := allocateDatagram()
			refusal.size, refusal.err = 0, errno
			take(refusal, time.Now())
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

func (s rawSocket) send(payload []byte) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s), uintptr(unsafe.Pointer(unsafe.SliceData(payload))), uintptr(len(payload)), unix.MSG_DONTWAIT, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
