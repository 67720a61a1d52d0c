package main

import (
	"bytes"
	"io"
)

// maxQueuedLogLines holds the lines of several takeovers of a full node.
const maxQueuedLogLines = 16 << 10

// queuedWriter keeps a slow log destination from delaying rooms. A write blocks only if the queue is
// full, so no line is dropped.
type queuedWriter struct {
	// A nil line asks for a value on flushed.
	lines   chan []byte
	flushed chan struct{}
}

func newQueuedWriter(destination io.Writer) *queuedWriter {
	w := &queuedWriter{lines: make(chan []byte, maxQueuedLogLines), flushed: make(chan struct{})}
	go func() {
		for line := range w.lines {
			if line == nil {
				w.flushed <- struct{}{}
			} else {
				_, _ = destination.Write(line) // There is nowhere to report a failure to log.
			}
		}
	}()
	return w
}

func (w *queuedWriter) Write(line []byte) (int, error) {
	if len(line) > 0 {
		w.lines <- bytes.Clone(line)
	}
	return len(line), nil
}

// Flush returns when every earlier line is written.
func (w *queuedWriter) Flush() {
	w.lines <- nil
	<-w.flushed
}
