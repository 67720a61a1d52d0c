package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A background goroutine appends each buffer of at least flushBytes to its room's file every
	// flushInterval, so recording never waits for the disk and one file is open at a time.
	flushInterval = 250 * time.Millisecond
	flushBytes    = 8 << 10
	// ownPartIndex is the part that holds what the result of Create records itself.
	ownPartIndex = -1
)

// Recorder writes one history. It and its Clients are safe for concurrent use, and none of their
// methods modifies an argument or retains any but events.
type Recorder struct {
	directory string
	clock     func() Time
	marks     *Marks
	partIndex int
	stop      chan struct{}
	stopped   chan error

	mutex       sync.Mutex
	run         Run
	rooms       []*roomBuffer
	roomsByName map[string]*roomBuffer
	clients     []*Client
}

// Create starts a history in directory, which it creates if necessary. It replaces a history that
// is already there.
func Create(directory string, settings Settings, marks *Marks) (*Recorder, error) {
	marks.origin.Store(readSystemClock())
	return createHistory(directory, settings, marks, marks.newClock())
}

// CreateWithClock is Create with a caller-supplied clock, which must never go backward.
func CreateWithClock(directory string, settings Settings, clock func() Time) (*Recorder, error) {
	return createHistory(directory, settings, &Marks{}, clock)
}

func createHistory(directory string, settings Settings, marks *Marks, clock func() Time) (*Recorder, error) {
	if err := os.MkdirAll(filepath.Join(directory, roomDirectoryName), 0o755); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	// An empty run file marks the history as incomplete until Close.
	if err := os.WriteFile(filepath.Join(directory, runFileName), nil, 0o644); err != nil {
		return nil, fmt.Errorf("create run file: %w", err)
	}
	recorder := startRecorder(directory, marks, clock)
	recorder.partIndex = ownPartIndex
	recorder.run = Run{Settings: settings, Phases: map[Phase]Time{}}
	return recorder, nil
}

func startRecorder(directory string, marks *Marks, clock func() Time) *Recorder {
	recorder := &Recorder{
		directory:   directory,
		clock:       clock,
		stop:        make(chan struct{}),
		stopped:     make(chan error, 1),
		marks:       marks,
		roomsByName: map[string]*roomBuffer{},
	}
	go func() { recorder.stopped <- recorder.flushPeriodically() }()
	return recorder
}

// Now returns the time on the history's clock.
func (r *Recorder) Now() Time {
	return r.clock()
}

// MarkPhase records that phase is reached now.
func (r *Recorder) MarkPhase(phase Phase) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.run.Phases[phase] = r.advanceBoundary(&r.marks.boundary)
	r.marks.isMeasuring.Store(phase == MeasureStart)
}

// StartFault records a fault of a node or a store member. Call it immediately before injecting the
// fault, and not for a signal to a dead process. Call end once the fault is undone: after SIGCONT,
// after the partition heals, or when the restarted process is ready.
func (r *Recorder) StartFault(fault Fault) (end func()) {
	return r.startFault(fault, &r.marks.boundary)
}

func (r *Recorder) startFault(fault Fault, boundary *atomic.Int64) (end func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fault.From = append([]string(nil), fault.From...)
	fault.Start, fault.End = r.advanceBoundary(boundary), 0
	index := len(r.run.Faults)
	r.run.Faults = append(r.run.Faults, fault)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.run.Faults[index].End = r.advanceBoundary(boundary)
	}
}

func (r *Recorder) advanceBoundary(boundary *atomic.Int64) Time {
	now := r.Now()
	boundary.Store(int64(now))
	return now
}

// AddClient adds an SDK session to room. Call it immediately before Client.RecordJoinCall. A
// participant that joins again is a new Client.
func (r *Recorder) AddClient(room string, info ClientInfo) *Client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	buffer := r.getRoom(room)
	buffer.clientCount++
	client := &Client{recorder: r, room: buffer, number: buffer.clientCount}
	client.sent.kind, client.received.kind = KindPacketsSent, KindPacketsReceived
	r.clients = append(r.clients, client)
	client.record(Record{Kind: KindClient, Info: &info})
	return client
}

// getRoom requires r.mutex.
func (r *Recorder) getRoom(name string) *roomBuffer {
	room := r.roomsByName[name]
	if room == nil {
		room = &roomBuffer{name: name, path: getPartRoomPath(r.directory, r.partIndex, len(r.rooms)), openMode: os.O_TRUNC}
		r.roomsByName[name] = room
		r.rooms = append(r.rooms, room)
	}
	return room
}

// Close completes the history, with the parts that other processes recorded, and returns the first error
// of the recording. Call it once. Whatever is recorded afterwards is discarded.
func (r *Recorder) Close(parts ...Part) error {
	ownPart, err := r.ClosePart()
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	run := Run{Version: Version, Settings: r.run.Settings, Phases: r.run.Phases, End: r.Now()}
	for _, part := range append([]Part{ownPart}, parts...) {
		if err := run.addPart(r.directory, part); err != nil {
			return err
		}
	}
	return r.writeRunFile(run)
}

func (r *Recorder) writeRunFile(run Run) error {
	slices.SortStableFunc(run.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	for i := range run.Faults {
		run.Faults[i].End = cmp.Or(run.Faults[i].End, run.End)
	}
	data, err := json.MarshalIndent(run, "", " ")
	if err != nil {
		return fmt.Errorf("encode run file: %w", err)
	}
	return os.WriteFile(filepath.Join(r.directory, runFileName), data, 0o644)
}

func (r *Recorder) flushPeriodically() error {
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for {
		select {
		case <-r.stop:
			return nil
		case <-ticker.C:
		}
		r.mutex.Lock()
		rooms := r.rooms
		r.mutex.Unlock()
		for _, room := range rooms {
			if err := room.flush(flushBytes); err != nil {
				return err
			}
		}
	}
}

func getRoomPath(directory string, index int) string {
	return filepath.Join(directory, roomDirectoryName, fmt.Sprintf("%05d.jsonl", index))
}
