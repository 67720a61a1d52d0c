package worker

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// requestHugePages asks the kernel to back the next heapBytes of the Go heap with transparent huge pages, which most
// distributions use only on request. The runtime has no setting for that, but reuses the address range of a freed
// object, which keeps the advice. The object is never touched, so it takes no memory.
func requestHugePages(heapBytes int) {
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE) // fails on a kernel without them
	runtime.GC()
}
