package worker

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

// SharedState is memory that the runner and all workers map. It holds what is read or written for every
// packet, and what must change for all processes at one instant. It must not contain pointers.
type SharedState struct {
	Marks history.Marks
	// ClientGates[i] is crossed by all traffic between the clients and node i.
	ClientGates [scenario.MaxNodes]netem.Gate
	// DialCount is the number of TCP connections that the clients have started to open.
	DialCount atomic.Uint64

	workers [maxCount]struct {
		_           cpu.CacheLinePad
		packetCount atomic.Uint64
	}
}

const sharedStateBytes = unsafe.Sizeof(SharedState{})

// mapSharedState maps the file at path, which it creates with a zero state if necessary.
func mapSharedState(path string) (*SharedState, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(sharedStateBytes)); err != nil {
		return nil, err
	}
	address, err := unix.MmapPtr(int(file.Fd()), 0, nil, sharedStateBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return (*SharedState)(address), nil
}

func (s *SharedState) unmap() error {
	return unix.MunmapPtr(unsafe.Pointer(s), sharedStateBytes)
}

// CountPackets returns the number of packets that all participants have received.
func (s *SharedState) CountPackets() (count uint64) {
	for index := range s.workers {
		count += s.workers[index].packetCount.Load()
	}
	return count
}
