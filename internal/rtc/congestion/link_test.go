package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	audioBytes, microphoneCount = 116, 12
	videoBytes, cameraCount     = 661, 24
	audioBitrate                = 8 * (audioBytes + packetOverheadBytes) * 50 * microphoneCount
	cameraBitrate               = 8 * (videoBytes + packetOverheadBytes) * 30
)

// modelLink sends a 40-person class to one subscriber through a drop-tail queue, on a virtual clock.
type modelLink struct {
	bitrate, loss   float64
	delay, maxQueue time.Duration
	// stalledUntil delays the receiver's reading.
	stalledUntil time.Time
	// senderStalls delay a packet after its send time is recorded. receiverStalls delay it before and after
	// the propagation delay, as in a process that emulates its link.
	senderStalls, receiverStalls stallSchedule

	random        *rand.Rand
	now, idleAt   time.Time
	estimator     Estimator
	recorder      Recorder
	streams       []VideoStream
	needsKeyframe [cameraCount]bool
	events        map[int64][]func()
}

type linkCounts struct{ audioSent, audioLost, minPlaying, maxPlaying int }

func newModelLink(bitrate float64, maxQueue time.Duration) *modelLink {
	l := &modelLink{
		bitrate: bitrate, delay: 40 * time.Millisecond, maxQueue: maxQueue,
		random: rand.New(rand.NewPCG(1, 2)), now: startTime, events: map[int64][]func(){},
	}
	for ssrc := range uint32(cameraCount) {
		l.streams = append(l.streams, VideoStream{SSRC: ssrc, Bitrate: cameraBitrate})
	}
	return l
}

func (l *modelLink) scheduleEvent(at time.Time, event func()) {
	millisecond := max(at.UnixMilli(), l.stalledUntil.UnixMilli())
	l.events[millisecond] = append(l.events[millisecond], event)
}

func (l *modelLink) sendPacket(byteCount int) (isDelivered bool) {
	sequenceNumber := l.estimator.RecordSend(l.now, byteCount)
	sentAt := l.senderStalls.getResumeTime(l.now)
	queueDelay := max(l.idleAt.Sub(sentAt), 0)
	if queueDelay > l.maxQueue || l.random.Float64() < l.loss {
		return false
	}
	l.idleAt = sentAt.Add(queueDelay + time.Duration(float64(8*(byteCount+packetOverheadBytes))/l.bitrate*float64(time.Second)))
	arrivalTime := l.receiverStalls.getResumeTime(l.idleAt).Add(l.delay)
	l.scheduleEvent(l.receiverStalls.getResumeTime(arrivalTime), func() {
		for l.recorder.RecordArrival(l.now, sequenceNumber); l.recorder.IsFeedbackDue(); {
			message := l.recorder.AppendFeedback(nil, 1, 2)
			l.scheduleEvent(l.now.Add(l.delay), func() { l.estimator.ReceiveFeedback(l.now, message) })
		}
	})
	return true
}

func (l *modelLink) sendFrames() (playingCount int) {
	for _, stream := range l.streams {
		if stream.IsPaused {
			l.needsKeyframe[stream.SSRC] = true
			continue
		}
		if playingCount++; (l.now.UnixMilli()+11*int64(stream.SSRC))%67 != 0 {
			continue
		}
		packetCount := 2
		if l.needsKeyframe[stream.SSRC] {
			packetCount, l.needsKeyframe[stream.SSRC] = 10, false
		}
		for range packetCount {
			l.sendPacket(videoBytes)
		}
	}
	return playingCount
}

func (l *modelLink) runFor(duration time.Duration) linkCounts {
	counts := linkCounts{minPlaying: cameraCount}
	for range duration.Milliseconds() {
		l.now = l.now.Add(time.Millisecond)
		millisecond := l.now.UnixMilli()
		for _, event := range l.events[millisecond] {
			event()
		}
		delete(l.events, millisecond)
		if millisecond%100 == 0 {
			Allocate(l.now, &l.estimator, audioBitrate, l.streams, cameraCount)
		}
		if millisecond%20 < microphoneCount {
			if counts.audioSent++; !l.sendPacket(audioBytes) {
				counts.audioLost++
			}
		}
		playingCount := l.sendFrames()
		counts.minPlaying, counts.maxPlaying = min(counts.minPlaying, playingCount), max(counts.maxPlaying, playingCount)
	}
	return counts
}

func TestAudioSurvivesASmallLinkAndVideoReturnsWithCapacity(t *testing.T) {
	for _, bitrate := range []float64{800e3, 1e6, 1.5e6, 3e6} {
		for _, maxQueue := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, time.Second} {
			link := newModelLink(bitrate, maxQueue)
			link.runFor(2 * time.Second)
			counts := link.runFor(time.Minute)
			t.Logf("%.0f bit/s, queue %s: %+v", bitrate, maxQueue, counts)
			assert.Less(t, counts.audioLost, counts.audioSent/100)
			assert.Positive(t, counts.maxPlaying)

			link.bitrate = 20e6
			link.runFor(20 * time.Second)
			assert.Equal(t, cameraCount, link.runFor(10*time.Second).minPlaying)
			assert.False(t, link.estimator.IsLimited())
		}
	}
}

func TestNothingIsPausedWithoutCongestion(t *testing.T) {
	for name, disturb := range map[string]func(*modelLink){
		"random loss":         func(l *modelLink) { l.loss = 0.05 },
		"longer route":        func(l *modelLink) { l.delay += 100 * time.Millisecond },
		"receiver stall":      func(l *modelLink) { l.stalledUntil = l.now.Add(700 * time.Millisecond) },
		"long receiver stall": func(l *modelLink) { l.stalledUntil = l.now.Add(5 * time.Second) },
		"outage": func(l *modelLink) {
			l.loss = 1
			l.runFor(200 * time.Millisecond)
			l.loss = 0
		},
	} {
		link := newModelLink(20e6, 100*time.Millisecond)
		link.runFor(3 * time.Second)
		disturb(link)
		assert.Equal(t, cameraCount, link.runFor(2*time.Minute).minPlaying, name)
	}
}

func TestScreensPrecedeRecentSpeakersAndPlayingStreamsAreKept(t *testing.T) {
	estimator := Estimator{isLimited: true, limit: 350, probeAt: startTime.Add(time.Hour)}
	streams := []VideoStream{
		{SSRC: 1, Bitrate: 100, SpokeAt: startTime.Add(-time.Minute)},
		{SSRC: 2, Bitrate: 100, SpokeAt: startTime, IsPaused: true},
		{SSRC: 3, Bitrate: 100, SpokeAt: startTime.Add(-time.Second)},
		{SSRC: 4, Bitrate: 100, IsScreen: true, IsPaused: true},
	}
	listPlaying := func(audioBitrate float64, maxPlayingCount int) (ssrcs []uint32) {
		Allocate(startTime, &estimator, audioBitrate, streams, maxPlayingCount)
		for _, stream := range streams {
			if !stream.IsPaused {
				ssrcs = append(ssrcs, stream.SSRC)
			}
		}
		return ssrcs
	}
	require.Equal(t, []uint32{4, 3}, listPlaying(100, 4))
	require.Equal(t, []uint32{4, 3, 2}, listPlaying(0, 4))
	require.Equal(t, []uint32{4}, listPlaying(0, 1))
	require.Empty(t, listPlaying(400, 4))
}

func TestShedderIgnoresAStallAndRecovers(t *testing.T) {
	var shedder Shedder
	now := startTime
	runBatches := func(count int, delay time.Duration) (wasSaturated bool) {
		for range count {
			now = now.Add(delay)
			wasSaturated = shedder.RecordBatch(now, delay) || wasSaturated
		}
		return wasSaturated
	}
	require.False(t, runBatches(1, 5*time.Second))
	require.False(t, runBatches(400, 6*time.Millisecond))
	require.False(t, shedder.IsShedding())
	require.True(t, runBatches(25, 100*time.Millisecond))
	require.Less(t, shedder.LimitCount(24), 15)
	require.False(t, shedder.IsTooLate(time.Second))
	runBatches(10, time.Second)
	require.Zero(t, shedder.LimitCount(24))
	require.True(t, shedder.IsTooLate(time.Second))
	require.False(t, runBatches(4000, 6*time.Millisecond), "a recovering room must not keep new rooms out")
	require.Equal(t, 24, shedder.LimitCount(24))
}

func TestRateMeterFollowsAStreamAndItsEnd(t *testing.T) {
	var meter RateMeter
	now := startTime
	require.Zero(t, meter.GetBitrate(now))
	for range 170 {
		meter.AddDatagram(now, 100-packetOverheadBytes)
		now = now.Add(20 * time.Millisecond)
	}
	require.InEpsilon(t, 40_000, meter.GetBitrate(now), 0.02)
	require.Less(t, meter.GetBitrate(now.Add(time.Minute)), 1000.0)
}

func TestQueueThatOutlastsTheHistoryIsDrained(t *testing.T) {
	for _, bitrate := range []float64{1e6, 2e6} {
		for _, maxQueue := range []time.Duration{3 * time.Second, 10 * time.Second} {
			link := newModelLink(20e6, maxQueue)
			link.runFor(3 * time.Second)
			link.bitrate, link.idleAt = bitrate, link.now.Add(3*time.Second)
			link.runFor(40 * time.Second)
			counts := link.runFor(10 * time.Second)
			assert.Zero(t, counts.audioLost)
			assert.Positive(t, counts.maxPlaying)
			assert.Less(t, link.idleAt.Sub(link.now), time.Second)
		}
	}
}
