package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestUplinkLossLowersTheQualityAlthoughItIsRepaired(t *testing.T) {
	room := newBrowserRoom(t, createBrowserUplink())
	var reports [][]protocol.ParticipantQuality
	room.SetQualityHandler(func(ratings map[uint64]quality.Rating) {
		var report []protocol.ParticipantQuality
		for transportID, rating := range ratings {
			report = append(report, rating.Describe([]string{"publisher", "subscriber"}[transportID]))
		}
		reports = append(reports, report)
	})
	sequenceNumber := uint16(1001)
	sendFor := func(duration time.Duration, losesPackets bool) {
		for range duration / (100 * time.Millisecond) {
			frame := room.buildFrame(sequenceNumber, false)
			if !losesPackets {
				room.sendOriginal(frame)
			}
			room.sendOriginal(room.buildFrame(sequenceNumber+1, false))
			if room.runFor(100 * time.Millisecond); losesPackets {
				room.sendRTX(frame)
			}
			sequenceNumber += 2
		}
	}
	sendFor(10*time.Second, false)
	require.Equal(t, [][]protocol.ParticipantQuality{nil}, reports, "the first report ends what clients know from the previous node")
	sendFor(10*time.Second, true)
	sendFor(10*time.Second, false)
	poor := protocol.ParticipantQuality{Identity: "publisher", Level: protocol.QualityPoor, Cause: protocol.CauseUplinkLoss}
	require.Equal(t, [][]protocol.ParticipantQuality{nil, {poor}, nil}, reports)
}
