package mailbox

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestCloseRejectsPutAndKeepsEarlierItems(t *testing.T) {
	queue := New[string]()
	require.Empty(t, queue.Ready())
	require.Equal(t, 1, queue.Put("a"))
	require.Equal(t, 2, queue.Put("b"))
	queue.Close()
	require.Zero(t, queue.Put("c"))
	require.Equal(t, []string{"a", "b"}, queue.TakeAll())
	require.Empty(t, queue.TakeAll())
}

// A lost notification or item is a deadlock, which synctest reports.
func TestReceiverGetsEachSendersItemsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount, itemsPerSender = 8, 1000
		type item struct{ sender, index int }
		queue := New[item]()
		for sender := range senderCount {
			go func() {
				for index := range itemsPerSender {
					queue.Put(item{sender, index})
				}
			}()
		}
		var nextIndexes [senderCount]int
		for remaining := senderCount * itemsPerSender; remaining > 0; {
			<-queue.Ready()
			for _, received := range queue.TakeAll() {
				require.Equal(t, nextIndexes[received.sender], received.index)
				nextIndexes[received.sender]++
				remaining--
			}
		}
	})
}
