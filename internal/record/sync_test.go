package record

import (
	"flag"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/protocol"
)

const maxSkew = 40 * time.Millisecond

var lessonDuration = flag.Duration("lesson-duration", 6*time.Minute, "virtual duration of TestLongLessonStaysSynchronized")

func repeatPeriods(first, duration, interval, end time.Duration) (periods []period) {
	for start := first; start+duration < end; start += interval {
		periods = append(periods, period{start, start + duration})
	}
	return periods
}

// recordStreams returns the directory of a lesson with one participant.
func recordStreams(t *testing.T, streams ...stream) string {
	media, directory := getSignals(t), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory, describeParticipant(streams...))
		for _, added := range streams {
			s.addStream(media, added)
		}
		s.finishAt(streams[0].span.end + 500*time.Millisecond)
	})
	return directory
}

// listSettledSkews omits the pulses at the unsettled times.
func listSettledSkews(audio, video testmedia.File, unsettled []period) []time.Duration {
	audio.Pulses = slices.DeleteFunc(slices.Clone(audio.Pulses), func(pulse time.Duration) bool { return containsTime(unsettled, audio.Start+pulse) })
	return testmedia.MeasureSkews(audio.Decoded, video.Decoded, audio.Start-video.Start)
}

func TestLongLessonStaysSynchronized(t *testing.T) {
	t.Parallel()
	end := *lessonDuration
	microphone, camera := newStream("ada", protocol.KindAudio, period{0, end}), newStream("ada", protocol.KindVideo, period{0, end})
	failovers := repeatPeriods(51*time.Second, 400*time.Millisecond, 97*time.Second, end)
	for _, current := range []*stream{&microphone, &camera} {
		current.wallDrift, current.getWallOffset = -100e-6, func(time.Duration) time.Duration { return 7 * time.Hour }
		current.jitter, current.reportNoise, current.lossFraction, current.failovers = 30*time.Millisecond, 3*time.Millisecond, 0.002, failovers
	}
	microphone.rtpDrift, microphone.delay, microphone.suppressesSilence = 200e-6, 40*time.Millisecond, true
	microphone.mutes = repeatPeriods(21*time.Second, 14*time.Second, 71*time.Second, end)
	camera.rtpDrift, camera.delay = -100e-6, 160*time.Millisecond
	camera.mutes = repeatPeriods(67*time.Second, 8*time.Second, 113*time.Second, end)
	camera.getLayer = func(now time.Duration) int { return int(now / (43 * time.Second) % 2) }
	directory := recordStreams(t, microphone, camera)

	audio, video := decodeFile(t, directory, microphone), decodeFile(t, directory, camera)
	require.Equal(t, []string{"128x72", "256x144"}, video.Sizes[:2])
	// Until a link's first sender report, a track has only its arrival times or its timestamps.
	unsettled := []period{{0, 2 * time.Second}}
	for _, failover := range failovers {
		unsettled = append(unsettled, period{failover.start, failover.end + time.Second})
	}
	skews, allSkews := listSettledSkews(audio, video, unsettled), listSettledSkews(audio, video, nil)
	t.Logf("%d pulses have a skew from %s to %s, and the last one of %s. With those before a first report, %d have from %s to %s",
		len(skews), slices.Min(skews), slices.Max(skews), skews[len(skews)-1], len(allSkews), slices.Min(allSkews), slices.Max(allSkews))
	require.Greater(t, len(skews), int(end/testmedia.Period)/2)
	require.LessOrEqual(t, max(slices.Max(skews), -slices.Min(skews)), maxSkew)
	// No time is lost or added, and the publisher's clock does not pull it away from the other participants.
	require.InDelta(t, end, audio.Start+audio.Duration, float64(testmedia.Period/4))
	for _, pulse := range audio.Pulses {
		require.Less(t, (audio.Start+pulse)%testmedia.Period, camera.delay+100*time.Millisecond, "pulse at %s", pulse)
		require.False(t, containsTime(microphone.mutes, audio.Start+pulse), "pulse at %s", pulse)
	}
}

func TestPublisherClockCannotMisplaceTheMedia(t *testing.T) {
	t.Parallel()
	const stepAt, end = 11 * time.Second, 41 * time.Second
	newStep := func(at, step time.Duration) func(time.Duration) time.Duration {
		return func(now time.Duration) time.Duration { return map[bool]time.Duration{true: step}[now >= at] }
	}
	for name, offsets := range map[string][2]func(time.Duration) time.Duration{
		"a step forward by an hour": {newStep(stepAt+4*time.Second, time.Hour), newStep(stepAt, time.Hour)},
		"a step backward by 2 s":    {newStep(stepAt, -2*time.Second), newStep(stepAt+time.Second, -2*time.Second)},
		"a step forward by 600 ms":  {newStep(stepAt, 600*time.Millisecond), newStep(stepAt, 600*time.Millisecond)},
		"one report that is late": {func(now time.Duration) time.Duration {
			return newStep(11500*time.Millisecond, 200*time.Millisecond)(now) - newStep(12500*time.Millisecond, 200*time.Millisecond)(now)
		}, nil},
		"tracks with unrelated clocks": {newStep(0, 1000*time.Hour), nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			microphone, camera := newStream("ada", protocol.KindAudio, period{0, end}), newStream("ada", protocol.KindVideo, period{0, end})
			microphone.getWallOffset, camera.getWallOffset = offsets[0], offsets[1]
			directory := recordStreams(t, microphone, camera)
			for _, file := range []testmedia.File{decodeFile(t, directory, microphone), decodeFile(t, directory, camera)} {
				require.GreaterOrEqual(t, len(file.Pulses), 19, file.Kind)
				for _, pulse := range file.Pulses {
					require.InDelta(t, (file.Start + pulse).Round(testmedia.Period), file.Start+pulse, float64(maxSkew), file.Kind)
				}
			}
		})
	}
}
