package synthetic

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/eventloop"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const trackID = "track"

// capture records the output of a Source.
type capture struct {
	*Source
	isRefusing bool
	packets    []*rtp.Packet
	contents   []history.Packet
	lags       []time.Duration
}

func newCapture(config Config) *capture {
	c, start := &capture{}, time.Now()
	config.TrackID, config.Random = trackID, rand.New(rand.NewPCG(1, 2))
	config.Now = func() history.Time { return time.Since(start) }
	config.RecordLag = func(lag time.Duration) { c.lags = append(c.lags, lag) }
	config.Send = func(packet *rtp.Packet, content history.Packet) bool {
		c.packets, c.contents = append(c.packets, packet.Clone()), append(c.contents, content)
		return !c.isRefusing
	}
	c.Source = NewSource(config)
	return c
}

func (c *capture) runFor(duration time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	c.Run(ctx)
}

func TestAudioMatchesRateAndVariation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		audio := newCapture(Config{Kbps: 32, FramesPerSecond: 50, SizeVariation: 0.4})
		audio.runFor(10 * time.Second)
		audio.runFor(10 * time.Second)

		require.Len(t, audio.packets, 1000)
		totalBytes := 0
		for index, packet := range audio.packets {
			require.InDelta(t, 80, len(packet.Payload), 32)
			require.EqualValues(t, index+1, audio.contents[index].Number)
			totalBytes += len(packet.Payload)
		}
		assert.InEpsilon(t, 80_000, totalBytes, 0.03)
		assert.EqualValues(t, 960, audio.packets[1].Timestamp-audio.packets[0].Timestamp)
	})
}

func TestAudioFollowsThePacketTimeAtTheSameBitrate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		audio := newCapture(Config{Kbps: 32, FramesPerSecond: 50, GetPacketTime: func() time.Duration { return 60 * time.Millisecond }})
		audio.runFor(6 * time.Second)

		require.Len(t, audio.packets, 100)
		assert.InDelta(t, 240, len(audio.packets[0].Payload), 1)
		assert.EqualValues(t, 2880, audio.packets[1].Timestamp-audio.packets[0].Timestamp)
	})
}

func TestVideoIsValidVP8WithKeyframesOnlyAtStartAndOnRequest(t *testing.T) {
	video := newCapture(Config{IsVideo: true, Kbps: 150, FramesPerSecond: 15})
	for frameIndex := range 6 {
		video.isRefusing = frameIndex == 0
		if frameIndex == 4 {
			video.RequestKeyframe()
		}
		video.sendFrame(t.Context(), history.Time(frameIndex)*time.Second)
	}

	var packetCounts []int
	for index, packet := range video.packets {
		content, err := ParsePayload(trackID, packet.Payload)
		require.NoError(t, err)
		require.Equal(t, video.contents[index], content)
		assert.Equal(t, content.Index == content.Count-1, packet.Marker)
		var descriptor codecs.VP8Packet
		frame, err := descriptor.Unmarshal(packet.Payload)
		require.NoError(t, err)
		require.Equal(t, content.Index == 0, descriptor.S == 1)
		if content.Index == 0 {
			assert.Equal(t, content.Keyframe, frame[0]&1 == 0)
			packetCounts = append(packetCounts, content.Count)
		}
	}
	assert.Equal(t, []int{6, 6, 2, 2, 6, 2}, packetCounts)
}

func TestBrowserEncoderPacesKeyframesAndDiscardsEarlyRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		video := newCapture(Config{IsVideo: true, Kbps: 1200, FramesPerSecond: 30, Encoder: NewBrowserEncoder(1200, 30, false)})
		var keyframeDelays []time.Duration
		video.config.Send = func(_ *rtp.Packet, content history.Packet) bool {
			if content.Keyframe && content.Index == content.Count-1 {
				assert.Equal(t, CountPackets(45_000), content.Count)
				keyframeDelays = append(keyframeDelays, video.config.Now()-content.Sent)
			}
			return true
		}
		for _, requestedAt := range []time.Duration{1000, 1200, 1500} {
			time.AfterFunc(requestedAt*time.Millisecond, video.RequestKeyframe)
		}
		video.runFor(2 * time.Second)

		const expectedDelay = 115 * time.Millisecond // 45 kB at 3 Mbit/s, without the last packet
		assert.Equal(t, []time.Duration{expectedDelay, expectedDelay, expectedDelay}, keyframeDelays)
		assert.Zero(t, slices.Max(video.lags))
	})
}

func TestImmediateEncoderSendsAKeyframeAtTheRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestedAt = 1234567 * time.Microsecond
		video := newCapture(Config{IsVideo: true, Kbps: 8, FramesPerSecond: 10, Encoder: Encoder{IsImmediate: true}})
		time.AfterFunc(requestedAt, video.RequestKeyframe)
		video.runFor(requestedAt + 150*time.Millisecond)

		keyframe, next := video.contents[len(video.contents)-2], video.contents[len(video.contents)-1]
		assert.Equal(t, []bool{true, false}, []bool{keyframe.Keyframe, next.Keyframe})
		assert.Equal(t, []time.Duration{requestedAt, requestedAt + 100*time.Millisecond}, []time.Duration{keyframe.Sent, next.Sent})
	})
}

func TestStalledSourceReportsLagAndLimitsItsBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		audio := newCapture(Config{Kbps: 32, FramesPerSecond: 50})
		audio.config.Send = func(_ *rtp.Packet, content history.Packet) bool {
			if content.Number == 1 {
				time.Sleep(time.Second)
			}
			return true
		}
		audio.runFor(2 * time.Second)
		assert.Equal(t, 980*time.Millisecond, slices.Max(audio.lags))
		assert.InDelta(t, 60, len(audio.lags), 2)
	})
}

func TestStartedSourceSendsEveryFrameUntilItIsStopped(t *testing.T) {
	for _, encoder := range []Encoder{{}, {IsImmediate: true}} {
		video := newCapture(Config{IsVideo: true, Kbps: 100, FramesPerSecond: 1000, Encoder: encoder})
		numbers := make(chan uint64, 1<<20)
		video.config.Send = func(_ *rtp.Packet, content history.Packet) bool {
			numbers <- content.Number
			return true
		}
		stop := video.Start(eventloop.Select())
		for number := range uint64(20) {
			require.Equal(t, number+1, <-numbers)
		}
		stop()
		count := len(numbers)
		time.Sleep(20 * time.Millisecond)
		assert.Len(t, numbers, count)
	}
}

func TestParsePayloadRejectsDamageAndOtherTracks(t *testing.T) {
	audio := newCapture(Config{Kbps: 1, FramesPerSecond: 1000})
	audio.sendFrame(t.Context(), time.Second)
	payload := audio.packets[0].Payload
	_, err := ParsePayload(trackID, payload)
	require.NoError(t, err)

	_, err = ParsePayload("other", payload)
	require.ErrorContains(t, err, "another track")
	for index := range payload {
		_, err = ParsePayload(trackID, payload[:index])
		require.Error(t, err)
		damaged := slices.Clone(payload)
		damaged[index] ^= 1
		_, err = ParsePayload(trackID, damaged)
		require.ErrorContains(t, err, "checksum")
	}
}

func BenchmarkGenerateAndVerify(b *testing.B) {
	video := newCapture(Config{IsVideo: true, Kbps: 75, FramesPerSecond: 15})
	video.config.Send = func(packet *rtp.Packet, _ history.Packet) bool {
		_, err := ParsePayload(trackID, packet.Payload)
		return err == nil
	}
	b.ReportAllocs()
	for b.Loop() {
		video.sendFrame(b.Context(), time.Second)
	}
}

func TestSourceFollowsItsLimitDownToAQuarter(t *testing.T) {
	const kbps, framesPerSecond = 400, 25
	for limitShare, expectedBytes := range map[float64]int{2: 2000, 0.5: 1000, 0.01: 500} {
		source := NewSource(Config{
			IsVideo: true, Kbps: kbps, FramesPerSecond: framesPerSecond, Random: rand.New(rand.NewPCG(1, 2)),
			GetLimit: func() float64 { return limitShare * AddHeaders(kbps, framesPerSecond) },
		})
		require.Equal(t, expectedBytes, source.drawFrameBytes(false))
	}
}
