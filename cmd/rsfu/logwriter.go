package main

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxQueuedLogLines holds the lines of several takeovers of a full node.
	maxQueuedLogLines = 16 << 10
	// logFlushTimeout is how long an exit waits for the queued lines.
	logFlushTimeout = time.Second
)

// logQueue keeps a slow, blocked or closed log destination from delaying a server. It drops the lines that do
// not fit, and logs their number once the destination has caught up.
type logQueue struct {
	input        *os.File
	lines        chan []byte
	flushed      chan struct{}
	droppedCount atomic.Uint64
}

// queueStandardError replaces os.Stderr with the input of a logQueue, which thus covers the loggers of libraries
// too. The runtime still writes a crash directly.
func queueStandardError() (queue *logQueue, restore func(), err error) {
	destination := os.Stderr
	if queue, err = startLogQueue(destination); err != nil {
		return nil, nil, err
	}
	// By default, a write to a closed standard error ends the process.
	signal.Ignore(syscall.SIGPIPE)
	os.Stderr = queue.input
	return queue, func() {
		os.Stderr = destination
		queue.close()
	}, nil
}

func startLogQueue(destination io.Writer) (*logQueue, error) {
	output, input, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create the log pipe: %w", err)
	}
	queue := &logQueue{input: input, lines: make(chan []byte, maxQueuedLogLines), flushed: make(chan struct{})}
	go queue.readLines(output)
	go queue.writeLines(destination)
	return queue, nil
}

func (q *logQueue) readLines(source io.ReadCloser) {
	defer source.Close()
	defer close(q.lines)
	for reader := bufio.NewReader(source); ; {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return
		}
		select {
		case q.lines <- line:
		default:
			q.droppedCount.Add(1)
		}
	}
}

func (q *logQueue) writeLines(destination io.Writer) {
	defer close(q.flushed)
	var reportedCount uint64
	for line := range q.lines {
		if _, err := destination.Write(line); err != nil {
			q.droppedCount.Add(1)
		} else if droppedCount := q.droppedCount.Load(); droppedCount > reportedCount && len(q.lines) == 0 {
			slog.New(slog.NewJSONHandler(destination, nil)).Warn("log lines dropped", "count", droppedCount-reportedCount)
			reportedCount = droppedCount
		}
	}
}

func (q *logQueue) close() {
	_ = q.input.Close()
	select {
	case <-q.flushed:
	case <-time.After(logFlushTimeout):
	}
}
