package rtpstream

import (
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

func TestPictureIDOfASingleLayerContinuesAcrossAPauseAndAReopening(t *testing.T) {
	var registry SenderRegistry
	sender := registry.OpenSender(videoStream)
	for index, sourceNumber := range []uint16{5, 20_005, 30_000} {
		if index == 2 {
			registry.CloseSender(sender)
			sender = registry.OpenSender(videoStream)
		}
		sender.Restart(uint64(sourceNumber))
		payload := []byte{0x90, 0xe0, 0x80 | byte(sourceNumber>>8), byte(sourceNumber), byte(sourceNumber), 0, 0}
		packet, ok := sender.Rewrite(startTime, ParsePacket(codec.VP8, uint64(sourceNumber), &rtp.Packet{Payload: payload}))
		require.True(t, ok)
		codec.VP8.ShiftNumbers(payload, packet.Shift)
		var actual codecs.VP8Packet
		_, err := actual.Unmarshal(payload)
		require.NoError(t, err)
		require.EqualValues(t, 5+index, actual.PictureID)
		require.EqualValues(t, 5+index, actual.TL0PICIDX)
	}
}
