package hugepage

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// blockBytes is small because the runtime clears a block that overlaps memory used before.
	blockBytes = 4 << 20
	// blocksPerCore covers the heap of a fully loaded node. A larger heap continues on ordinary pages.
	blocksPerCore = 4
	// smallHeapBlocks stay on ordinary pages. The kernel frees that many in 8 ms, and huge pages would
	// add a fifth to the memory of a lightly loaded node.
	smallHeapBlocks = 16
)

// AdviseHeap marks the address range in which the heap will grow. It costs only the runtime's metadata: the blocks are never
// touched, and the runtime reuses their mapping, which keeps the advice. Call it once, at startup.
func AdviseHeap() {
	adviseBlocks()
	debug.FreeOSMemory()
}

func adviseBlocks() {
	blocks := make([][]byte, smallHeapBlocks+runtime.GOMAXPROCS(0)*blocksPerCore)
	for index := range blocks {
		blocks[index] = make([]byte, blockBytes)
	}
	for _, block := range blocks[smallHeapBlocks:] {
		// This fails only on a kernel without transparent huge pages, where there is nothing to gain.
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(blocks)
}
