package rtpstream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

func TestAcknowledgedPacketsOfAnOutageNeedAKeyframeOnlyIfASubscriberLacksOne(t *testing.T) {
	for name, c := range map[string]struct {
		requiredEarly, requiredLate uint64
		needsKeyframe               bool
	}{
		"no request":                      {},
		"request for a resent packet":     {requiredEarly: 102, requiredLate: 103},
		"request during the repair":       {requiredEarly: 101, needsKeyframe: true},
		"request after the repair's end":  {requiredLate: 100, needsKeyframe: true},
		"request outside the first range": {requiredLate: 104},
	} {
		now := time.Unix(1_800_000_000, 0)
		receiver := ContinueReceiver(now, table.Stream{Codec: codec.VP8}, 100)
		receiver.ExpectOutage()
		receiver.ExpectAcknowledgedPackets()
		receiver.Receive(now, Packet{Index: 104})
		receiver.RequirePacket(c.requiredEarly)
		receiver.Receive(now, Packet{Index: 102})
		receiver.Receive(now, Packet{Index: 103})
		for ; receiver.IsRepairing(); now = now.Add(FeedbackInterval) {
			receiver.pollMissing(now, 0)
		}
		receiver.RequirePacket(c.requiredLate)
		require.Equal(t, c.needsKeyframe, receiver.IsAwaitingKeyframe(), name)
	}
}
