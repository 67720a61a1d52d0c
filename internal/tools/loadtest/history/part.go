package history

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// clockSampleCount makes it unlikely that every reading of the system clock is preempted.
const clockSampleCount = 100

// Marks is the state that a history's Recorder shares with the recorders of its parts. It holds no
// pointer, so it can be in memory that several processes map. The zero value is ready for Create.
type Marks struct {
	// origin is the reading of the system's monotonic clock at Time 0.
	origin atomic.Int64
	// boundary is the time of the last phase or process fault. Packet runs break there.
	boundary    atomic.Int64
	isMeasuring atomic.Bool
}

// newClock returns the history's clock. It relates the runtime's monotonic clock, which needs no
// system call, to that of the system, which all processes share.
func (m *Marks) newClock() func() Time {
	var origin time.Time
	minUncertainty := time.Duration(math.MaxInt64)
	for range clockSampleCount {
		before := time.Now()
		elapsed := time.Duration(readSystemClock() - m.origin.Load())
		if uncertainty := time.Since(before); uncertainty < minUncertainty {
			origin, minUncertainty = before.Add(uncertainty/2-elapsed), uncertainty
		}
	}
	return func() Time { return time.Since(origin) }
}

func readSystemClock() (nanoseconds int64) {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for invalid arguments
	return now.Nano()
}

// Part describes the rooms that one process recorded.
type Part struct {
	Index                  int
	Rooms                  []RoomFile
	Faults                 []Fault
	FilteredDuplicateCount uint64
}

// CreatePart starts the recording of some rooms of the history that Create started in directory with
// the same marks. Each part has its own index and its own rooms. Its recorder takes clients and audits,
// but no phases or process faults, and ends with ClosePart.
func CreatePart(directory string, index int, marks *Marks) *Recorder {
	recorder := startRecorder(directory, marks, marks.newClock())
	recorder.partIndex = index
	return recorder
}

// ClosePart is Close for the result of CreatePart. It returns an argument for the Close of the history.
func (r *Recorder) ClosePart() (Part, error) {
	close(r.stop)
	if err := <-r.stopped; err != nil {
		return Part{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Receivers come first, so that every packet in a received run is also in a sent run.
	for _, client := range r.clients {
		client.received.close(client)
	}
	for _, client := range r.clients {
		client.sent.close(client)
	}
	part := Part{Index: r.partIndex, Faults: slices.Clone(r.run.Faults), FilteredDuplicateCount: r.run.FilteredDuplicateCount}
	for _, room := range r.rooms {
		if err := room.flush(1); err != nil {
			return Part{}, err
		}
		part.Rooms = append(part.Rooms, RoomFile{Name: room.name, RecordCount: room.writtenCount})
	}
	return part, nil
}

// addPart appends part to the run and gives its files their final names.
func (r *Run) addPart(directory string, part Part) error {
	for roomIndex, room := range part.Rooms {
		if err := os.Rename(getPartRoomPath(directory, part.Index, roomIndex), getRoomPath(directory, len(r.Rooms))); err != nil {
			return err
		}
		r.Rooms = append(r.Rooms, room)
	}
	r.Faults = append(r.Faults, part.Faults...)
	r.FilteredDuplicateCount += part.FilteredDuplicateCount
	return nil
}

func getPartRoomPath(directory string, partIndex, roomIndex int) string {
	return filepath.Join(directory, roomDirectoryName, fmt.Sprintf("part%d-%05d.jsonl", partIndex, roomIndex))
}
