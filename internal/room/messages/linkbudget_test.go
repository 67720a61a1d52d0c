package messages_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestLinkBudgetPassesATenthOfTheLimitUntilAMinuteAfterIt(t *testing.T) {
	// This takes 2,000 bits on the wire.
	batch := []*protocol.Message{{From: "ada", MessageContent: protocol.MessageContent{Topic: "cursor", Data: strings.Repeat("x", 116)}}}
	var budget messages.LinkBudget
	var uptime time.Duration
	measureRate := func(bitrate float64, duration time.Duration) float64 {
		passedCount := 0
		for end := uptime + duration; uptime < end; uptime += 2 * time.Millisecond {
			if budget.Spend(batch, bitrate, uptime) {
				passedCount++
			}
		}
		return float64(passedCount) / duration.Seconds()
	}
	require.InDelta(t, 500, measureRate(0, time.Second), 0)
	require.InDelta(t, 50, measureRate(1e6, 10*time.Second), 2)
	require.InDelta(t, 10, measureRate(200e3, 10*time.Second), 1)
	require.InDelta(t, 10, measureRate(0, time.Minute), 1)
	require.InDelta(t, 500, measureRate(0, time.Second), 0)
}
