package forward

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// countRepeatedAudio forwards audio for duration, while the subscriber reports lostPerSecond. It returns the copies of the
// last second, and requires each to be identical to its original.
func countRepeatedAudio(t *testing.T, room *screenRoom, state *repetitionState, duration time.Duration, lostPerSecond uint32) (copyCount int) {
	for range duration / time.Second {
		state.totalLost, copyCount = state.totalLost+lostPerSecond, 0
		report := rtcp.ReceptionReport{SSRC: room.audioStream.SSRC, TotalLost: state.totalLost, FractionLost: uint8(5 * lostPerSecond)}
		room.getSubscriber().receiveReports(transport.Feedback{ReceptionReports: []rtcp.ReceptionReport{report}})
		for range 50 {
			room.publishPacket(room.audioSender, rtpstream.Packet{Index: state.nextIndex, Payload: make([]byte, state.payloadBytes)})
			state.nextIndex, room.now = state.nextIndex+1, room.now.Add(20*time.Millisecond)
			for _, p := range room.router.peers {
				p.applyPathUpdate(p.address, transport.PathUpdate[clientAddress]{Accepted: true})
			}
			room.forwardFrames(0)
			room.readDatagrams(room.participants[0], func([]byte) {})
			room.readDatagrams(room.participants[1], func(data []byte) {
				if transport.Classify(data) != transport.SRTP {
					return
				}
				sequenceNumber := binary.BigEndian.Uint16(data[2:])
				if original, isCopy := state.datagrams[sequenceNumber]; isCopy {
					require.Equal(t, original, string(data))
					copyCount++
				}
				state.datagrams[sequenceNumber] = string(data)
			})
		}
	}
	return copyCount
}

type repetitionState struct {
	nextIndex    uint64
	totalLost    uint32
	payloadBytes int
	datagrams    map[uint16]string
}

func TestSpeechIsSentTwiceWhileABrowserReportsLoss(t *testing.T) {
	room, state := newScreenRoom(t, 10e6, 1), &repetitionState{payloadBytes: 80, datagrams: map[uint16]string{}}
	room.getSubscriber().session.RepeatsDatagrams = false
	for range 5 {
		require.Zero(t, countRepeatedAudio(t, room, state, time.Second, 1)+countRepeatedAudio(t, room, state, 2*time.Second, 0), "0.7% loss")
	}
	require.Equal(t, 50, countRepeatedAudio(t, room, state, 4*time.Second, 2))
	require.Equal(t, 50, countRepeatedAudio(t, room, state, 25*time.Second, 0), "the copies hide the loss")
	require.Zero(t, countRepeatedAudio(t, room, state, 7*time.Second, 0))

	state.payloadBytes = maxSilentPayloadBytes
	require.Zero(t, countRepeatedAudio(t, room, state, 4*time.Second, 10), "silence")
	state.payloadBytes = 1000
	require.InDelta(t, 35, countRepeatedAudio(t, room, state, 10*time.Second, 10), 1, "the copies have at most 300 kbit/s")
	room.getSubscriber().session.RepeatsDatagrams = true
	require.Zero(t, countRepeatedAudio(t, room, state, time.Second, 10), "the Go SDK requests what it has lost")
}
