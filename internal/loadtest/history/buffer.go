package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
)

// roomBuffer holds the encoded records of one room that are not yet in its file.
type roomBuffer struct {
	name, path  string
	clientCount int // guarded by Recorder.mutex
	// Only flush uses these two.
	openMode     int
	writtenCount int

	mutex        sync.Mutex
	pending      []encodedRecord
	pendingBytes int
	err          error
}

// encodedRecord is a record's time, and the JSON object of its other fields.
type encodedRecord struct {
	time Time
	data []byte
}

// appendRecord reads the clock under the lock, so that the file is in time order. It encodes outside the lock,
// which would otherwise add to the measured times of a large room.
func (b *roomBuffer) appendRecord(clock func() Time, record Record) {
	data, err := json.Marshal(&record)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil {
		b.err = fmt.Errorf("encode %s record of room %q: %w", record.Kind, b.name, err)
		return
	}
	b.pending, b.pendingBytes = append(b.pending, encodedRecord{clock(), data}), b.pendingBytes+len(data)
}

func (b *roomBuffer) takePending(minBytes int) (records []encodedRecord, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.pendingBytes >= minBytes {
		records, b.pending, b.pendingBytes = b.pending, nil, 0
	}
	return records, b.err
}

func (b *roomBuffer) flush(minBytes int) error {
	records, err := b.takePending(minBytes)
	if err != nil || records == nil {
		return err
	}
	var data []byte
	for _, record := range records {
		data = fmt.Appendf(data, "{\"time\":%d,%s\n", int64(record.time), record.data[len("{"):])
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
