package bufferpool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReusedBufferIsEmptyAndBounded(t *testing.T) {
	for _, size := range []int{maxPooledBytes, maxPooledBytes + 1} {
		Put(bytes.NewBuffer(make([]byte, size)))
		buffer := Get()
		require.Zero(t, buffer.Len())
		require.LessOrEqual(t, buffer.Cap(), maxPooledBytes)
	}
}
