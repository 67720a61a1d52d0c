package forward

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransportWhoseRepliesAreDroppedReportsNoActivity(t *testing.T) {
	r := startRoom(t)
	var hasActivity, acceptsReplies atomic.Bool
	var replyCount atomic.Int64
	r.SetActivityHandler(func(uint64, string) { hasActivity.Store(true) })
	r.addClient().setFilter(func(_ net.Conn, isOutgoing bool, _ []byte) bool {
		if !isOutgoing {
			replyCount.Add(1)
		}
		return !isOutgoing && !acceptsReplies.Load()
	})
	r.applyEntries()
	waitUntil(t, "the node has answered two checks", func() bool { return replyCount.Load() >= 2 })
	require.False(t, hasActivity.Load())

	acceptsReplies.Store(true)
	waitUntil(t, "the handshake causes a report", hasActivity.Load)
}
