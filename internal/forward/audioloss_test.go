package forward

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func TestAudioPublisherIsToldItsSubscribersLoss(t *testing.T) {
	room := newScreenRoom(t, 10e6, 1)
	publisher, audioIndex := room.participants[0], uint64(0)
	// exchangeReports returns the last reports that the publisher gets in duration after a subscriber's, by SSRC.
	exchangeReports := func(fractionLost uint8, duration time.Duration) map[uint32]rtcp.ReceptionReport {
		room.getSubscriber().receiveReports(transport.Feedback{ReceptionReports: []rtcp.ReceptionReport{
			{SSRC: room.audioStream.SSRC, FractionLost: fractionLost}, {SSRC: room.screenStream.SSRC, FractionLost: fractionLost},
		}})
		reports := map[uint32]rtcp.ReceptionReport{}
		for end := room.now.Add(duration); room.now.Before(end); room.now, audioIndex = room.now.Add(100*time.Millisecond), audioIndex+1 {
			room.publishPacket(room.audioSender, rtpstream.Packet{Index: audioIndex, Payload: []byte{0}})
			room.publishFrame(true, 1)
			room.forwardFrames(0)
			room.readDatagrams(publisher, func(data []byte) {
				feedback, _ := publisher.session.ReceiveRTCP(room.now, data, &room.plaintext)
				for _, report := range feedback.ReceptionReports {
					reports[report.SSRC] = report
				}
			})
		}
		require.Len(t, reports, 2)
		return reports
	}
	exchangeReports(0, 2*time.Second)
	reports := exchangeReports(13, 2*time.Second)
	require.EqualValues(t, 39, reports[room.audioStream.SSRC].FractionLost)
	require.Zero(t, reports[room.audioStream.SSRC].TotalLost, "the publisher's bandwidth estimate uses this count")
	require.Zero(t, reports[room.screenStream.SSRC].FractionLost)
	require.EqualValues(t, 39, exchangeReports(2, 2*time.Second)[room.audioStream.SSRC].FractionLost, "the worst subscriber counts")
	require.EqualValues(t, 51, exchangeReports(255, 2*time.Second)[room.audioStream.SSRC].FractionLost)
	require.Zero(t, exchangeReports(0, 10*time.Second)[room.audioStream.SSRC].FractionLost)
}
