package udp

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listReadable(poller *Poller) (indexes []int) {
	for index, isReadable := range poller.PollSockets {
		if isReadable {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestPollerListsASocketUntilItIsRead(t *testing.T) {
	sender, receiver := openSocket(t, Listen, "127.0.0.1:0"), openSocket(t, Listen, "127.0.0.1:0")
	poller := NewPoller([]*Socket{sender, receiver})
	require.Empty(t, listReadable(poller))

	batch, datagrams := sender.NewBatch(), createDatagrams(100)
	addDatagrams(batch, receiver.LocalAddress(), datagrams)
	batch.Flush()
	require.Eventually(t, func() bool { return slices.Equal(listReadable(poller), []int{1}) }, 30*time.Second, time.Millisecond)

	requireDatagrams(t, receiver, sender.LocalAddress(), datagrams)
	require.Empty(t, listReadable(poller))
}
