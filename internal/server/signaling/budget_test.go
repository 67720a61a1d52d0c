package signaling

import (
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func (f *fixture) queueAnswer(id replica.ConnectionID, sdpBytes int) {
	reply := &protocol.OfferReply{SDP: strings.Repeat("x", sdpBytes)}
	f.server.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Negotiation: &protocol.Negotiation{Reply: reply}}})
}

func (f *fixture) waitUntilNoBytesCharged() {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.server.budget.totalBytes.Load() == 0 }, testTimeout, time.Millisecond)
}

func shortenBufferTimeout(config *Config) {
	config.BufferLimits = DefaultBufferLimits
	config.BufferLimits.Timeout = 500 * time.Millisecond
}

func TestBudgetEvictsUnauthenticatedAndThenLargestAccounts(t *testing.T) {
	b := newBudget(BufferLimits{BytesPerConnection: 50, TotalBytes: 100})
	var aborted []int
	for _, byteCount := range []int{5, 30, 45, 20, 1} {
		a := b.openAccount(func() { aborted = append(aborted, byteCount) })
		a.isAuthenticated.Store(byteCount != 5)
		a.chargeBytes(byteCount)
	}
	require.Equal(t, []int{5, 45}, aborted)
	require.EqualValues(t, 51, b.totalBytes.Load())
}

func TestOnlyUnreadBytesCountTowardTheLimit(t *testing.T) {
	f := connectClient(t)
	f.socket.SetReadLimit(-1)
	id := f.sendResume()
	f.server.ConfirmReceipt(id)
	for range 10 {
		f.queueAnswer(id, 1<<20)
		f.readMessage()
	}
	f.waitUntilNoBytesCharged()
	for range 30 {
		f.queueAnswer(id, 1<<20)
	}
	f.waitUntilClosed()
	require.Equal(t, Stats{QueueOverflows: 1}, f.server.Stats())
	f.waitUntilNoBytesCharged()
}

func TestUnreadMessageTimesOut(t *testing.T) {
	f := connectClient(t, shortenBufferTimeout)
	f.queueAnswer(f.sendResume(), 3<<20)
	f.waitUntilClosed()
	require.Equal(t, Stats{QueueOverflows: 1}, f.server.Stats())
}

func TestIncompleteMessageTimesOut(t *testing.T) {
	f := connectClient(t, shortenBufferTimeout)
	f.sendFrames(ws.NewTextFrame([]byte(resumeJSON)), ws.NewFrame(ws.OpText, false, make([]byte, 100_000)))
	receiveInput[cluster.Route](f)
	receiveInput[cluster.Disconnect](f)
	f.waitUntilNoBytesCharged()
}

func TestReadingPausesUntilTheReceiverConfirms(t *testing.T) {
	f := connectClient(t)
	id := f.sendResume()
	f.server.Bind(id, func(input replica.Input) { f.inputs <- input })
	f.writeText(pingJSON + strings.Repeat(" ", maxUnconfirmedBytes))
	f.writeText(pingJSON)
	receiveInput[replica.Receive](f)
	require.Never(t, func() bool { return len(f.inputs) > 0 }, 200*time.Millisecond, time.Millisecond)
	f.server.ConfirmReceipt(id)
	receiveInput[replica.Receive](f)
	f.server.ConfirmReceipt(id)
	f.waitUntilNoBytesCharged()
}

func TestPanicWhileReadingClosesOnlyThatConnection(t *testing.T) {
	f := connectClient(t, func(config *Config) {
		config.VerifyToken = func(string, time.Time) (auth.Claims, error) { panic("injected") }
	})
	f.sendJoin(tokenKey, time.Hour)
	f.requireErrorAndClose(protocol.CodeRetry, "internal error: injected at budget_test.go")
	f.sendFrames(ws.NewTextFrame([]byte(resumeJSON)))
	receiveInput[cluster.Route](f)
}
