package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// gatedBuffer blocks each Write until gate is closed.
type gatedBuffer struct {
	bytes.Buffer
	gate chan struct{}
}

func (b *gatedBuffer) Write(line []byte) (int, error) {
	<-b.gate
	return b.Buffer.Write(line)
}

func TestLogQueueKeepsTheOldestLinesAndReportsTheRest(t *testing.T) {
	const lineCount = 3 * maxQueuedLogLines
	destination := &gatedBuffer{gate: make(chan struct{})}
	queue, err := startLogQueue(destination)
	require.NoError(t, err)
	var expectedPrefix []byte
	for index := range lineCount {
		_, err := fmt.Fprintln(queue.input, index)
		require.NoError(t, err)
		if index < maxQueuedLogLines {
			expectedPrefix = fmt.Appendln(expectedPrefix, index)
		}
	}
	queue.close() // It returns although the destination is still blocked.
	close(destination.gate)
	<-queue.flushed

	droppedCount := int(queue.droppedCount.Load())
	require.True(t, bytes.HasPrefix(destination.Bytes(), expectedPrefix))
	require.Equal(t, lineCount-droppedCount+1, bytes.Count(destination.Bytes(), []byte("\n")))
	require.True(t, bytes.HasSuffix(destination.Bytes(), fmt.Appendf(nil, `"msg":"log lines dropped","count":%d}%c`, droppedCount, '\n')))
}

// The test runs itself as a child, whose standard error is a pipe that nobody reads.
func TestProcessOutlivesABlockedOrClosedStandardError(t *testing.T) {
	const childVariable = "RSFU_TEST_LOG_CHILD"
	if os.Getenv(childVariable) != "" {
		queue, restore, err := queueStandardError()
		require.NoError(t, err)
		for range 4 * maxQueuedLogLines {
			fmt.Fprintln(os.Stderr, "a line of a library's logger")
		}
		restore()
		require.Positive(t, queue.droppedCount.Load())
		return
	}
	for _, isClosed := range []bool{false, true} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		defer writer.Close()
		if isClosed {
			require.NoError(t, reader.Close())
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		child := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
		child.Env, child.Stderr = []string{childVariable + "=1"}, writer
		output, err := child.Output()
		require.NoError(t, err, "closed: %t, output: %s", isClosed, output)
	}
}
