package congestion

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/interceptor/pkg/gcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/sdp/v3"
	"github.com/stretchr/testify/require"
)

var isComparisonEnabled = flag.Bool("compare", false, "print the comparison with pion's estimator for journal/decisions/congestion.md")

// pionEstimator runs pion's Google Congestion Control on the clock of a synctest bubble.
type pionEstimator struct {
	t         *testing.T
	estimator *gcc.SendSideBWE
	writer    interceptor.RTPWriter
}

// newPionEstimator starts above every load, as Estimator does.
func newPionEstimator(t *testing.T) *pionEstimator {
	estimator, err := gcc.NewSendSideBWE(gcc.SendSideBWEInitialBitrate(10e6), gcc.SendSideBWEPacer(gcc.NewNoOpPacer()))
	require.NoError(t, err)
	t.Cleanup(func() { estimator.Close() })
	info := &interceptor.StreamInfo{RTPHeaderExtensions: []interceptor.RTPHeaderExtension{{URI: sdp.TransportCCURI, ID: 1}}}
	discard := func(*rtp.Header, []byte, interceptor.Attributes) (int, error) { return 0, nil }
	return &pionEstimator{t, estimator, estimator.AddStream(info, interceptor.RTPWriterFunc(discard))}
}

func (p *pionEstimator) recordSend(sequenceNumber uint16, byteCount int) {
	var header rtp.Header
	require.NoError(p.t, header.SetExtension(1, []byte{byte(sequenceNumber >> 8), byte(sequenceNumber)}))
	_, err := p.writer.Write(&header, make([]byte, byteCount-header.MarshalSize()), nil)
	require.NoError(p.t, err)
}

func (p *pionEstimator) receiveFeedback(message []byte) {
	packets, err := rtcp.Unmarshal(message)
	require.NoError(p.t, err)
	// pion reads the unused statuses of the last chunk as lost packets.
	feedback := packets[0].(*rtcp.TransportLayerCC)
	last := feedback.PacketChunks[len(feedback.PacketChunks)-1].(*rtcp.StatusVectorChunk)
	last.SymbolList = last.SymbolList[:(int(feedback.PacketStatusCount)-1)%len(last.SymbolList)+1]
	require.NoError(p.t, p.estimator.WriteRTCP(packets, nil))
	synctest.Wait()
}

func (p *pionEstimator) getLimit() float64 { return float64(p.estimator.GetTargetBitrate()) }

func (p *pionEstimator) advanceClock(step time.Duration) { time.Sleep(step) }

// TestCompareWithPion runs each trace for 60 s with both estimators, and then raises the link to 20 Mbit/s.
func TestCompareWithPion(t *testing.T) {
	if !*isComparisonEnabled {
		t.Skip("needs -compare")
	}
	const seedCount, duration, ms = 3, time.Minute, time.Millisecond
	for _, trace := range []struct {
		name                    string
		load                    modelLoad
		bitrate, loss           float64
		delay, jitter, maxQueue time.Duration
	}{
		{"class, 20 Mbit/s", classLoad, 20e6, 0, 40 * ms, 0, 100 * ms},
		{"group, 10% loss, 150/30 ms", groupLoad, 1e9, 0.1, 75 * ms, 15 * ms, 100 * ms},
		{"group, 10% loss, 400/80 ms", groupLoad, 1e9, 0.1, 200 * ms, 40 * ms, 100 * ms},
		{"camera, 1.2 Mbit/s", cameraLoad, 1.2e6, 0, 40 * ms, 0, 100 * ms},
		{"class, 1.5 Mbit/s", classLoad, 1.5e6, 0, 40 * ms, 0, 100 * ms},
		{"class, 1.5 Mbit/s, 30 ms queue", classLoad, 1.5e6, 0, 40 * ms, 0, 30 * ms},
		{"class, 1.5 Mbit/s, 1 s queue", classLoad, 1.5e6, 0, 40 * ms, 0, time.Second},
		{"class, 3 Mbit/s, 2% loss, 150/30 ms", classLoad, 3e6, 0.02, 75 * ms, 15 * ms, 100 * ms},
	} {
		for _, name := range []string{"rsfu", "pion"} {
			var sum linkCounts
			var recoveryTime time.Duration
			for seed := range uint64(seedCount) {
				synctest.Test(t, func(t *testing.T) {
					link := newLoadedLink(trace.load, trace.bitrate, trace.maxQueue)
					link.random, link.loss, link.delay, link.jitter = rand.New(rand.NewPCG(seed, 0)), trace.loss, trace.delay, trace.jitter
					if name == "pion" {
						link.rival = newPionEstimator(t)
					}
					counts := link.runFor(duration + time.Duration(seed)*700*ms)
					sum.audioSent, sum.audioLost = sum.audioSent+counts.audioSent, sum.audioLost+counts.audioLost
					sum.pauseCount, sum.playingSum = sum.pauseCount+counts.pauseCount, sum.playingSum+counts.playingSum
					link.bitrate = max(link.bitrate, 20e6)
					recoveryTime = max(recoveryTime, link.measureRecoveryTime())
				})
			}
			fmt.Printf("%-36s %s: %4.1f cameras, %3d pauses, audio loss %5.2f%%, recovery %v\n", trace.name, name,
				float64(sum.playingSum*trace.load.microphoneCount)/float64(20*sum.audioSent), sum.pauseCount/seedCount,
				100*float64(sum.audioLost)/float64(sum.audioSent), recoveryTime)
		}
	}
}
