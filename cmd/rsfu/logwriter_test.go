package main

import (
	"bytes"
	"fmt"
	"testing"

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

func TestQueuedWriterKeepsEveryLineInOrderForABlockedDestination(t *testing.T) {
	destination := &gatedBuffer{gate: make(chan struct{})}
	writer := newQueuedWriter(destination)
	var expected, line []byte
	for index := range 3 * maxQueuedLogLines {
		if index == maxQueuedLogLines {
			close(destination.gate)
		}
		// The first line is nil, which must not act as a flush. Later lines reuse one buffer.
		byteCount, err := writer.Write(line)
		require.NoError(t, err)
		require.Len(t, line, byteCount)
		expected = append(expected, line...)
		line = fmt.Appendln(line[:0], index)
	}
	writer.Flush()
	require.Equal(t, string(expected), destination.String())
}
