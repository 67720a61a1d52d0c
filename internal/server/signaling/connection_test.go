package signaling

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

func TestConnectionWithoutAHelloIsClosed(t *testing.T) {
	t.Parallel()
	startedAt := time.Now()
	f := connectClient(t)
	_, _, err := f.socket.Read(f.ctx)
	require.Error(t, err)
	require.NoError(t, f.ctx.Err())
	require.GreaterOrEqual(t, time.Since(startedAt), helloTimeout)
	f.waitUntilNoUnitsInUse()
}

func TestMessagesAboveTheRateAreDelayedAndNotLost(t *testing.T) {
	t.Parallel()
	f := connectClient(t)
	f.server.Bind(f.sendResume(), f.deliverInput)
	// These count as 1,500 messages, of which the burst covers 500.
	startedAt := time.Now()
	for range 100 {
		f.writeText(pingJSON + strings.Repeat(" ", 14*bytesPerExtraMessage))
		receiveInput[replica.Receive](f)
	}
	require.Greater(t, time.Since(startedAt), 1900*time.Millisecond)
}
