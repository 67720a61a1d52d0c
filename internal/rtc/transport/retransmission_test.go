package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// openTestSender returns a function that encrypts the packets of one stream.
func openTestSender(session *Session) func(now time.Time, index uint64) []byte {
	sender := session.OpenSender(audioStream)
	return func(now time.Time, index uint64) []byte {
		return session.EncryptRTP(now, make([]byte, 0, udp.MaxDatagramBytes), sender, rtpstream.Packet{Index: index, Payload: []byte("audio")})
	}
}

func TestOneNonceNeverProtectsTwoDifferentDatagrams(t *testing.T) {
	session := newLoopbackSession(t)
	rapid.Check(t, func(t *rapid.T) {
		encryptPacket, sent := openTestSender(session), map[uint64][]byte{}
		now, index := startTime, 0
		for range 300 {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, time.Second}).Draw(t, "interval"))
			index = max(index+rapid.SampledFrom([]int{1, 1, 1, 2, 0, -1, -2, 128, -128, 1024, -1024}).Draw(t, "step"), 0)
			datagram := encryptPacket(now, uint64(index))
			if original := sent[uint64(index)]; original == nil {
				sent[uint64(index)] = datagram
			} else if datagram != nil {
				require.Equal(t, original, datagram)
			}
		}
	})
}

func TestPacketsOfTheLastTwoSecondsCanBeRetransmitted(t *testing.T) {
	for _, packetsPerSecond := range []uint64{15, 50, 70, 130, 500} {
		encryptPacket, now := openTestSender(newLoopbackSession(t)), startTime
		for index := range 10 * packetsPerSecond {
			now = now.Add(time.Second / time.Duration(packetsPerSecond))
			encryptPacket(now, index)
			require.NotNil(t, encryptPacket(now, index-min(index, 2*packetsPerSecond)), "%d packets/s", packetsPerSecond)
		}
	}
}

func TestPromptRetransmissionsDoNotHideLossFromTheEstimator(t *testing.T) {
	for _, isLostUpstream := range []bool{false, true} {
		session, receiver := newLoopbackSession(t), newLoopbackSession(t)
		encryptPacket, inbound, now := openTestSender(session), receiver.OpenInbound(audioStream), startTime
		for index := uint64(0); index < 1000; index += 2 {
			if now = now.Add(5 * time.Millisecond); !isLostUpstream || index == 0 {
				encryptPacket(now, index)
			}
			require.NoError(t, receiver.ReceiveRTP(now, encryptPacket(now, index+1), inbound, &Plaintext{}))
			require.NoError(t, receiver.ReceiveRTP(now, encryptPacket(now, index), inbound, &Plaintext{}))
			var datagrams datagramList
			require.NoError(t, receiver.SendRTCP(nil, &datagrams))
			for _, datagram := range datagrams {
				_, err := session.ReceiveRTCP(now, datagram, &Plaintext{})
				require.NoError(t, err)
			}
		}
		require.Equal(t, !isLostUpstream, session.Estimator.IsLimited())
	}
}
