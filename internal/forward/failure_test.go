package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func TestPanicDisablesOnlyItsPeer(t *testing.T) {
	for name, isSending := range map[string]bool{"decryption": true, "encryption": false} {
		t.Run(name, func(t *testing.T) {
			room := newSteppedRoom(t, 3)
			room.connectPeers()
			faulty := room.router.peers[peerKey{transportID: 0}]
			faulty.session.SetKeys(&transport.Keys{}) // Every use of these keys panics.
			if !isSending {
				room.frameCount++
			}
			room.forwardFrames(1)
			require.EqualValues(t, 1, room.engine.Stats().Panics)

			for _, p := range room.router.peers {
				p.nextReportAt = room.now.Add(time.Hour)
			}
			for _, participant := range room.participants {
				room.readDatagrams(participant, func([]byte) {})
			}
			room.forwardFrames(3)
			for index, expectedCount := range []int{0, packetsPerFrame, packetsPerFrame} {
				packetCount := 0
				room.readDatagrams(room.participants[index], func(data []byte) {
					if transport.Classify(data) == transport.SRTP {
						packetCount++
					}
				})
				require.Equal(t, expectedCount, packetCount, "participant %d", index)
			}
			room.router.processBatch(room.worker, room.now, &inputBatch{table: &table.Table{}})
			require.Zero(t, room.engine.Stats().Transports)
			require.EqualValues(t, 1, room.engine.Stats().Panics)
		})
	}
}
