package udp

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollerListsASocketUntilItIsRead(t *testing.T) {
	sender, receiver := openSocket(t, Listen, "127.0.0.1:0"), openSocket(t, Listen, "127.0.0.1:0")
	poller := NewPoller([]*Socket{sender, receiver})
	require.Empty(t, slices.Collect(poller.ListReadable))

	batch, datagrams := sender.NewBatch(), createDatagrams(100)
	addDatagrams(batch, receiver.LocalAddress(), datagrams)
	batch.Flush()
	require.Eventually(t, func() bool { return slices.Equal(slices.Collect(poller.ListReadable), []int{1}) }, 30*time.Second, time.Millisecond)

	requireDatagrams(t, receiver, sender.LocalAddress(), datagrams)
	require.Empty(t, slices.Collect(poller.ListReadable))
}
