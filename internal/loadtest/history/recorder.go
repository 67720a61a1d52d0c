package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A background goroutine appends each buffer of at least flushBytes to its room's file every
	// flushInterval, so recording never waits for the disk and one file is open at a time.
	flushInterval = 250 * time.Millisecond
	flushBytes    = 8 << 10
)

// Recorder writes one history. It and its Clients are safe for concurrent use, and none of their
// methods retains or modifies an argument.
type Recorder struct {
	directory string
	clock     func() Time
	// boundary is the time of the last phase or node fault. Packet runs break there.
	boundary atomic.Int64
	stop     chan struct{}
	stopped  chan error

	mutex       sync.Mutex
	run         Run
	rooms       []*roomBuffer
	roomsByName map[string]*roomBuffer
	clients     []*Client
}

// Create starts a history in directory, which it creates if necessary. It replaces a history that
// is already there.
func Create(directory string, settings Settings) (*Recorder, error) {
	start := time.Now()
	return CreateWithClock(directory, settings, func() Time { return time.Since(start) })
}

// CreateWithClock is Create with a caller-supplied clock, which must never go backward.
func CreateWithClock(directory string, settings Settings, clock func() Time) (*Recorder, error) {
	if err := os.MkdirAll(filepath.Join(directory, roomDirectoryName), 0o755); err != nil {
		return nil, fmt.Errorf("create history directory: %w", err)
	}
	// An empty run file marks the history as incomplete until Close.
	if err := os.WriteFile(filepath.Join(directory, runFileName), nil, 0o644); err != nil {
		return nil, fmt.Errorf("create run file: %w", err)
	}
	recorder := &Recorder{
		directory:   directory,
		clock:       clock,
		stop:        make(chan struct{}),
		stopped:     make(chan error, 1),
		run:         Run{Version: Version, Settings: settings, Phases: map[Phase]Time{}},
		roomsByName: map[string]*roomBuffer{},
	}
	go func() { recorder.stopped <- recorder.flushPeriodically() }()
	return recorder, nil
}

// Now returns the time on the history's clock.
func (r *Recorder) Now() Time {
	return r.clock()
}

// MarkPhase records that phase is reached now.
func (r *Recorder) MarkPhase(phase Phase) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.run.Phases[phase] = r.advanceBoundary(&r.boundary)
}

// StartFault records a fault of a node or a store member. Call it immediately before injecting the
// fault, and not for a signal to a dead process. Call end once the fault is undone: after SIGCONT,
// after the partition heals, or when the restarted process is ready.
func (r *Recorder) StartFault(fault Fault) (end func()) {
	return r.startFault(fault, &r.boundary)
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

// RecordAudit records the store's state of room, read after the observer's RecordRoster. Every room
// needs exactly one, also if the store has no such room.
func (r *Recorder) RecordAudit(room string, audit Audit) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getRoom(room).appendRecord(r.clock, Record{Kind: KindAudit, Audit: &audit})
}

// getRoom requires r.mutex.
func (r *Recorder) getRoom(name string) *roomBuffer {
	room := r.roomsByName[name]
	if room == nil {
		room = &roomBuffer{name: name, path: getRoomPath(r.directory, len(r.rooms)), openMode: os.O_TRUNC}
		r.roomsByName[name] = room
		r.rooms = append(r.rooms, room)
	}
	return room
}

// Close completes the history and returns the first error of the recording. Call it once. Whatever
// is recorded afterwards is discarded.
func (r *Recorder) Close() error {
	close(r.stop)
	if err := <-r.stopped; err != nil {
		return err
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
	for _, room := range r.rooms {
		if err := room.flush(1); err != nil {
			return err
		}
		r.run.Rooms = append(r.run.Rooms, RoomFile{Name: room.name, RecordCount: room.writtenCount})
	}
	return r.writeRunFile()
}

func (r *Recorder) writeRunFile() error {
	r.run.End = r.Now()
	for i := range r.run.Faults {
		if r.run.Faults[i].End == 0 {
			r.run.Faults[i].End = r.run.End
		}
	}
	data, err := json.MarshalIndent(r.run, "", " ")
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

// roomBuffer holds the encoded records of one room that are not yet in its file.
type roomBuffer struct {
	name, path  string
	clientCount int // guarded by Recorder.mutex
	// Only flush uses these two.
	openMode     int
	writtenCount int

	mutex   sync.Mutex
	pending bytes.Buffer
	err     error
}

// appendRecord reads the clock under the lock, so that the file is in time order.
func (b *roomBuffer) appendRecord(clock func() Time, record Record) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	record.Time = clock()
	if err := json.NewEncoder(&b.pending).Encode(&record); err != nil {
		b.err = fmt.Errorf("encode %s record of room %q: %w", record.Kind, b.name, err)
	}
}

func (b *roomBuffer) takePending(minBytes int) ([]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pending.Len() < minBytes {
		return nil, b.err
	}
	data := b.pending.Bytes()
	b.pending = bytes.Buffer{}
	return data, b.err
}

func (b *roomBuffer) flush(minBytes int) error {
	data, err := b.takePending(minBytes)
	if err != nil || data == nil {
		return err
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|b.openMode, 0o644)
	if err != nil {
		return err
	}
	b.openMode = os.O_APPEND
	b.writtenCount += bytes.Count(data, []byte{'\n'})
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
