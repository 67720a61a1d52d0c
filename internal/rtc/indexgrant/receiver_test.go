package indexgrant

import (
	"math/rand/v2"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"
)

// The replay windows of libwebrtc's libsrtp sessions and of pion's default session.
const (
	libsrtpWindowSize = 1024
	pionWindowSize    = 64
)

// receiverModel is the SRTP state of one SSRC in libsrtp (crypto/replay/rdbx.c) and in pion/srtp (context.go). The two
// estimate an index alike, and differ in the size of their replay windows.
type receiverModel struct {
	rollover, windowSize uint64
	highestIndex         uint64
}

// estimateIndex follows RFC 3711, appendix A. Until the index has passed half a rollover, both assume a counter of 0.
func (r *receiverModel) estimateIndex(sequenceNumber uint64) uint64 {
	half, local := r.rollover/2, r.highestIndex%r.rollover
	index := r.highestIndex - local + sequenceNumber
	switch {
	case r.highestIndex <= half:
	case local < half && sequenceNumber > local+half:
		index -= r.rollover
	case local >= half && sequenceNumber < local-half:
		index += r.rollover
	}
	return index
}

// acceptIndex reports whether a packet that was encrypted under index is authentic and no replay.
func (r *receiverModel) acceptIndex(index uint64, wasAccepted bool) bool {
	if r.estimateIndex(index%r.rollover) != index || wasAccepted || index+r.windowSize <= r.highestIndex {
		return false
	}
	r.highestIndex = max(r.highestIndex, index)
	return true
}

func TestReceiverModelAgreesWithPion(t *testing.T) {
	t.Parallel()
	const ssrc, rollover = 7, 1 << 16
	key, salt := make([]byte, 16), make([]byte, 12)
	distances := []int64{1, 2, -1, -63, -64, -65, 16384, 32767, 32768, 32769, -32767, -32768, -32769, 40000, 65535, 65536, 65537}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		receiver, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm, srtp.SRTPReplayProtection(pionWindowSize))
		require.NoError(t, err)
		model, accepted := receiverModel{rollover: rollover, windowSize: pionWindowSize}, map[uint64]bool{}
		for range 50 {
			index := uint64(max(0, int64(model.highestIndex)+distances[random.IntN(len(distances))]))
			sender, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
			require.NoError(t, err)
			sender.SetROC(ssrc, uint32(index/rollover))
			plaintext, err := (&rtp.Packet{Header: rtp.Header{Version: 2, SSRC: ssrc, SequenceNumber: uint16(index)}, Payload: []byte{1}}).Marshal()
			require.NoError(t, err)
			datagram, err := sender.EncryptRTP(nil, plaintext, nil)
			require.NoError(t, err)

			_, err = receiver.DecryptRTP(nil, datagram, nil)
			previousIndex := model.highestIndex
			isAccepted := model.acceptIndex(index, accepted[index])
			require.Equal(t, err == nil, isAccepted, "seed %d: index %d after %d", seed, index, previousIndex)
			accepted[index] = accepted[index] || isAccepted
		}
	}
}
