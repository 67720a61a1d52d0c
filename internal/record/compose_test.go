package record

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/compose"
	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/protocol"
)

// listPulseSeconds returns the pulses in whole seconds, and requires that they are on time.
func listPulseSeconds(t *testing.T, decoded testmedia.Decoded, err error) (seconds []int) {
	require.NoError(t, err)
	require.Empty(t, decoded.Warnings)
	require.InDelta(t, 31, decoded.Duration.Seconds(), 0.1)
	for _, pulse := range decoded.Pulses {
		require.InDelta(t, pulse.Round(time.Second), pulse, float64(maxSkew))
		seconds = append(seconds, int(pulse.Round(time.Second)/time.Second))
	}
	return seconds
}

func TestComposedVideoHasEveryFileAtItsTime(t *testing.T) {
	t.Parallel()
	// The second recorder has another disk, whose name means something to a shell and to ffmpeg.
	media, directories := getSignals(t), []string{t.TempDir(), filepath.Join(t.TempDir(), "-b: 'it's' [0];%d,$(x)")}
	const student = "../%{pts}:'\\"
	microphone, camera := newParticipantStreams(period{0, 13 * time.Second})
	microphone.mutes = []period{{3 * time.Second, 7 * time.Second}}
	// The camera is muted while it is bright.
	camera.mutes, camera.getLayer = []period{{8200 * time.Millisecond, 11 * time.Second}}, func(now time.Duration) int { return int(now / (3 * time.Second) % 2) }
	phone, screen := newStream(student, protocol.KindVideo, period{5200 * time.Millisecond, 13 * time.Second}), newStream("ada", protocol.KindScreen, period{4800 * time.Millisecond, 11 * time.Second})
	phone.track.Codec, phone.getRotation = protocol.CodecH264, func(time.Duration) int { return 90 }
	phone.getLayer = camera.getLayer
	synctest.Test(t, func(t *testing.T) {
		first := startSimulation(t, directories[0], describeParticipant(microphone, camera))
		first.addEvent(phone.span.start, protocol.Event{Type: protocol.EventJoined, Identity: student, Participant: new(describeParticipant(phone))})
		for _, added := range []stream{microphone, camera, phone} {
			first.addStream(media, added)
		}
		first.runUntil(13 * time.Second)
		first.stop <- "shutdown"
		require.NoError(t, <-first.done)

		time.Sleep(3 * time.Second)
		microphone, camera := newParticipantStreams(period{0, 15 * time.Second})
		second := startSimulation(t, directories[1], describeParticipant(microphone, camera))
		second.addEvent(screen.span.start, protocol.Event{Type: protocol.EventPublished, Identity: "ada", Track: &screen.track})
		second.addEvent(screen.span.end, protocol.Event{Type: protocol.EventUnpublished, Identity: "ada", TrackID: screen.track.ID})
		for _, added := range []stream{microphone, camera, screen} {
			second.addStream(media, added)
		}
		second.finishAt(15 * time.Second)
	})
	for _, extension := range []string{".mp4", ".webm"} {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			var log bytes.Buffer
			config := compose.Config{Directories: directories, OutputPath: filepath.Join(t.TempDir(), "a lesson"+extension), Height: 180, FFmpeg: "ffmpeg", Log: &log}
			timeline, err := compose.WriteVideo(t.Context(), config)
			require.NoError(t, err, "%s", &log)
			require.Empty(t, log.String())
			gaps := slices.DeleteFunc(timeline, func(entry compose.TimelineEntry) bool { return entry.Type != archive.EntryGap })
			require.Len(t, gaps, 1)
			require.Equal(t, 13.0, gaps[0].Offset)
			require.Equal(t, 3*time.Second, gaps[0].End.Sub(gaps[0].Time))

			audio, err := testmedia.DecodeAudio(config.OutputPath)
			require.Equal(t, []int{0, 2, 8, 10, 12, 16, 18, 20, 22, 24, 26, 28, 30}, listPulseSeconds(t, audio, err))
			for area, expected := range map[string][]int{
				// The grid has two columns. The screen covers their centers while it is shared.
				"16:16:72:82": {2, 4, 6, 8, 12, 16, 18, 20, 22, 24, 26, 28, 30},
				// The phone's picture is upright, so it leaves the sides of its tile dark.
				"16:16:232:82": {6, 8, 10, 12, 22, 24, 26},
				"16:16:164:82": {22, 24, 26},
				// The camera is then beside it.
				"8:8:292:54": {22, 24, 26},
			} {
				video, err := testmedia.DecodeVideo(config.OutputPath, area)
				require.Equal(t, expected, listPulseSeconds(t, video, err), area)
				require.False(t, slices.ContainsFunc(video.BrightTimes, func(frame time.Duration) bool { return frame%testmedia.Period > 2*testmedia.PulseDuration }),
					"%s keeps a frame during a mute", area)
			}
			_, err = compose.WriteVideo(t.Context(), config)
			require.ErrorContains(t, err, "exists")
		})
	}
}

func TestPublisherOfInvalidMediaDoesNotPreventTheVideo(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	microphone, camera := newParticipantStreams(period{0, 3 * time.Second})
	noise, garbage := newStream("eve", protocol.KindAudio, camera.span), newStream("eve", protocol.KindVideo, camera.span)
	garbage.track.Codec = protocol.CodecH264
	// The keyframe keeps its parameter sets, and the Opus packet has two frames that cannot be of equal size.
	video := media.layers[protocol.CodecH264][0]
	parameterSets, _, _ := bytes.Cut(video.Frames[0], []byte{0, 0, 1, 0x65})
	video.Frames = [][]byte{slices.Concat(parameterSets, []byte{0, 0, 1, 0x65, 0x80, 1, 1, 1, 1})}
	invalid := signals{testmedia.Audio{{0xf1, 1, 2, 3}}, map[protocol.Codec][]testmedia.Video{protocol.CodecH264: {video}}}
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory, describeParticipant(microphone, camera), describeParticipant(noise, garbage))
		s.addStream(media, microphone)
		s.addStream(media, camera)
		s.addStream(invalid, noise)
		s.addStream(invalid, garbage)
		s.finishAt(3 * time.Second)
	})
	config := compose.Config{Directories: []string{directory}, OutputPath: filepath.Join(t.TempDir(), "lesson.mp4"), Height: 180, FFmpeg: "ffmpeg", Log: io.Discard}
	_, err := compose.WriteVideo(t.Context(), config)
	require.NoError(t, err)
	decodedAudio, audioError := testmedia.DecodeAudio(config.OutputPath)
	decodedVideo, err := testmedia.DecodeVideo(config.OutputPath, "16:16:72:82")
	require.NoError(t, errors.Join(audioError, err))
	require.Len(t, testmedia.MeasureSkews(decodedAudio, decodedVideo, 0), 1)
}

func TestComposeRefusesBadInputAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	lesson, output := recordStreams(t, newStream("ada", protocol.KindAudio, period{0, time.Second})), t.TempDir()
	for expected, change := range map[string]func(*compose.Config){
		"composing needs ffmpeg":        func(c *compose.Config) { c.FFmpeg = "no-such-ffmpeg" },
		"ffmpeg: exit status 1":         func(c *compose.Config) { c.FFmpeg = "false" },
		"expected a lesson's directory": func(c *compose.Config) { c.Directories = []string{output} },
		"ends with .mp4 or .webm":       func(c *compose.Config) { c.OutputPath += ".txt" },
		"expected an even number":       func(c *compose.Config) { c.Height = 181 },
	} {
		config := compose.Config{Directories: []string{lesson}, OutputPath: filepath.Join(output, "lesson.mp4"), Height: 180, FFmpeg: "ffmpeg", Log: io.Discard}
		change(&config)
		_, err := compose.WriteVideo(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
	files, err := os.ReadDir(output)
	require.NoError(t, err)
	require.Empty(t, files)
}
