package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
)

// eventRecordBytes is the typical size of a record with one event.
const eventRecordBytes = 200

// roomBuffer holds the records of one room that are not yet in its file.
type roomBuffer struct {
	name, path  string
	clientCount int // guarded by Recorder.mutex
	// Only flush uses these two.
	openMode     int
	writtenCount int

	mutex        sync.Mutex
	pending      []pendingRecord
	pendingBytes int
}

type pendingRecord struct {
	time Time
	// getJSON returns the object of the record's other fields.
	getJSON func() ([]byte, error)
}

// appendRecord encodes outside the lock, which would otherwise add to the measured times of a large room.
func (b *roomBuffer) appendRecord(clock func() Time, record Record) {
	data, err := json.Marshal(&record)
	b.appendPending(clock, func() ([]byte, error) { return data, err }, len(data))
}

// appendEventRecord leaves the encoding to flush. Every client of a room gets an event at the same time, and events are immutable.
func (b *roomBuffer) appendEventRecord(clock func() Time, record Record) {
	b.appendPending(clock, func() ([]byte, error) { return json.Marshal(&record) }, eventRecordBytes)
}

// appendPending reads the clock under the lock, so that the file is in time order.
func (b *roomBuffer) appendPending(clock func() Time, getJSON func() ([]byte, error), byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pending, b.pendingBytes = append(b.pending, pendingRecord{clock(), getJSON}), b.pendingBytes+byteCount
}

func (b *roomBuffer) takePending(minBytes int) (records []pendingRecord) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pendingBytes >= minBytes {
		records, b.pending, b.pendingBytes = b.pending, nil, 0
	}
	return records
}

func (b *roomBuffer) flush(minBytes int) error {
	records := b.takePending(minBytes)
	if records == nil {
		return nil
	}
	var data []byte
	for _, record := range records {
		object, err := record.getJSON()
		if err != nil {
			return fmt.Errorf("encode a record of room %q: %w", b.name, err)
		}
		data = fmt.Appendf(data, "{\"time\":%d,%s\n", int64(record.time), object[len("{"):])
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|b.openMode, 0o644)
	if err != nil {
		return err
	}
	b.openMode = os.O_APPEND
	b.writtenCount += len(records)
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
