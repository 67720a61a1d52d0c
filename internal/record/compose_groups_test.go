package record

import (
	"bytes"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/compose"
	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/protocol"
)

// composition is what a composed video of one participant's camera and microphone has.
type composition struct {
	soundSeconds, pictureSeconds []int
	// entries has the data of each message, and the reason of each gap.
	entries []string
	log     string
}

func composeLesson(t *testing.T, config compose.Config) (result composition) {
	var log bytes.Buffer
	config.OutputPath, config.Height, config.FFmpeg, config.Log = filepath.Join(t.TempDir(), "lesson.mp4"), 180, "ffmpeg", &log
	timeline, err := compose.WriteVideo(t.Context(), config)
	require.NoError(t, err, "%s", &log)
	audio, err := testmedia.DecodeAudio(config.OutputPath)
	require.NoError(t, err)
	video, err := testmedia.DecodeVideo(config.OutputPath, "16:16:152:82")
	require.NoError(t, err)
	listSeconds := func(decoded testmedia.Decoded) (seconds []int) {
		require.Empty(t, decoded.Warnings)
		for _, pulse := range decoded.Pulses {
			if pulse > time.Second {
				seconds = append(seconds, int(pulse.Round(time.Second)/time.Second))
			}
		}
		return seconds
	}
	for _, entry := range timeline {
		if entry.Type == archive.EntryGap {
			result.entries = append(result.entries, entry.Reason)
		} else if entry.Event != nil && entry.Event.Message != nil {
			result.entries = append(result.entries, entry.Event.Message.Data)
		}
	}
	result.soundSeconds, result.pictureSeconds, result.log = listSeconds(audio), listSeconds(video), log.String()
	return result
}

func buildMessageEvent(sequence uint64, data, group string) protocol.Event {
	return protocol.Event{Sequence: sequence, Type: protocol.EventMessage, Message: &protocol.Message{MessageContent: protocol.MessageContent{Data: data, Group: group}}}
}

func TestComposedVideoHasWhatOneGroupReceived(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	microphone, camera := newParticipantStreams(period{0, 13 * time.Second})
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory, describeParticipant(microphone, camera), protocol.Participant{Identity: "tutor"})
		assign := func(second time.Duration, changes ...protocol.GroupChange) {
			s.addEvent(second*time.Second, protocol.Event{Type: protocol.EventGroups, GroupChanges: changes})
		}
		assign(3, protocol.GroupChange{Identity: "ada", Group: "red"}, protocol.GroupChange{Identity: "bob", Group: "blue"})
		s.addEvent(4*time.Second, buildMessageEvent(1, "in red", "red"))
		s.addEvent(4*time.Second, buildMessageEvent(2, "for all", ""))
		assign(5, protocol.GroupChange{Identity: "tutor", Group: "red"})
		assign(7, protocol.GroupChange{Identity: "tutor", Group: "main"})
		assign(9, protocol.GroupChange{Identity: "ada", Group: "*"})
		assign(11, protocol.GroupChange{Identity: "ada", Group: "main"})
		s.addStream(media, microphone)
		s.addStream(media, camera)
		s.finishAt(13 * time.Second)
	})
	for name, test := range map[string]struct {
		config  compose.Config
		seconds []int
		entries []string
		log     string
	}{
		"main":  {compose.Config{}, []int{2, 10, 12}, []string{"for all"}, `compose the breakout groups ["blue" "red"]`},
		"red":   {compose.Config{Group: "red"}, []int{2, 4, 6, 8, 10, 12}, []string{"in red", "for all"}, ""},
		"blue":  {compose.Config{Group: "blue"}, []int{2, 10}, []string{"for all"}, ""},
		"tutor": {compose.Config{Follow: "tutor"}, []int{2, 6, 10, 12}, []string{"for all"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.config.Directories = []string{directory}
			result := composeLesson(t, test.config)
			require.Contains(t, result.log, test.log)
			require.Equal(t, composition{test.seconds, test.seconds, test.entries, result.log}, result)
		})
	}
	for expected, config := range map[string]compose.Config{`no group "green"; its groups are ["blue" "red"]`: {Group: "green"}, "no participant": {Follow: "eve"}} {
		config.Directories, config.OutputPath, config.Height, config.FFmpeg = []string{directory}, filepath.Join(t.TempDir(), "lesson.mp4"), 180, "ffmpeg"
		_, err := compose.WriteVideo(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
}

func TestOverlappingPartsGiveEachTimeAndEachEventOnce(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		// Each part lacks a pulse that the other has, which shows where the video takes that time from.
		microphone, camera := newParticipantStreams(period{0, 10400 * time.Millisecond})
		microphone.mutes, camera.mutes = []period{{5 * time.Second, 7 * time.Second}}, []period{{5 * time.Second, 7 * time.Second}}
		first := startSimulation(t, directory, describeParticipant(microphone, camera))
		first.addStream(media, microphone)
		first.addStream(media, camera)
		first.addEvent(8*time.Second, buildMessageEvent(5, "in both", ""))
		var predecessor sync.WaitGroup
		defer predecessor.Wait()
		predecessor.Go(func() {
			first.runUntil(microphone.span.end)
			first.stop <- reasonShutdown
			assert.NoError(t, <-first.done)
		})

		time.Sleep(4 * time.Second)
		nextMicrophone, nextCamera := newParticipantStreams(period{0, 11 * time.Second})
		nextMicrophone.mutes, nextCamera.mutes = []period{{5 * time.Second, 7 * time.Second}}, []period{{5 * time.Second, 7 * time.Second}}
		second := startSimulation(t, directory, describeParticipant(nextMicrophone, nextCamera), protocol.Participant{Succession: protocol.SuccessionSuccessor})
		second.addStream(media, nextMicrophone)
		second.addStream(media, nextCamera)
		second.addEvent(4*time.Second, buildMessageEvent(5, "in both", ""))
		second.addEvent(8*time.Second, buildMessageEvent(6, "in the second", ""))
		second.finishAt(11 * time.Second)
	})
	lesson, err := archive.ReadLesson(directory)
	require.NoError(t, err)
	require.NotEqual(t, archive.EntryGap, lesson[1].Entries[1].Type)
	seconds := []int{2, 4, 8, 12, 14}
	require.Equal(t, composition{seconds, seconds, []string{"in both", "in the second"}, ""}, composeLesson(t, compose.Config{Directories: []string{directory}}))
}
