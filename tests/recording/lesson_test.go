package recording_test

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxMedianSkew is far below the duration of a mute or of a fault, which is the error of a recorder that drops that time.
const maxMedianSkew = 100 * time.Millisecond

// isCovered reports whether the timeline accounts for a time without frames, by a gap or by a mute of the track.
func isCovered(timeline []archive.Entry, trackID string, now time.Time) bool {
	isMuted := false
	for _, entry := range timeline {
		switch {
		case entry.Time.After(now):
		case entry.Type == archive.EntryGap && now.Before(entry.End) && (entry.TrackID == "" || entry.TrackID == trackID):
			return true
		case entry.Event != nil && entry.Event.TrackID == trackID:
			isMuted = entry.Event.Type == protocol.EventMuted
		}
	}
	return isMuted
}

func TestLessonWithFaultsAndMutesDecodesCompletely(t *testing.T) {
	const room, fileCount = clustertest.RoomName, 4
	c := startCluster(t, 3)
	first := c.startRecorder()
	tutor := c.joinPublisher(auth.Claims{Room: room, Identity: "../Tutor", Record: true}, protocol.CodecVP8, 72, 144)
	student := c.joinPublisher(auth.Claims{Room: room, Identity: "../tutor"}, protocol.CodecH264, 72)
	c.joinPublisher(auth.Claims{Room: "a room that does not ask", Identity: "tutor"}, protocol.CodecVP8, 72)
	directory := c.getLessonPath(room, tutor)
	c.waitForRecording(directory, fileCount, testmedia.Period)
	require.True(t, tutor.Room().IsRecording)
	require.Len(t, tutor.Participants(), 2)
	roster := c.waitForLesson(directory, "the part is readable", func(archive.SavedPart) bool { return true })[0].Entries[0].Participants
	recorder := roster[slices.IndexFunc(roster, func(p protocol.Participant) bool { return p.Kind == protocol.ParticipantRecorder })]

	c.waitForCall(tutor.SetMuted(tutor.microphone.ID(), true))
	c.waitForCall(student.SetMuted(student.camera.ID(), true))
	mutedAt, crashed := time.Now(), c.findOwner(room)
	crashed.Kill()
	c.waitForCall(tutor.Send(protocol.MessageContent{Topic: "chat", Data: "private", To: []string{recorder.Identity, "../tutor"}}))
	c.waitForCall(tutor.Send(protocol.MessageContent{Topic: "chat", Data: "public"}))
	c.waitForRecording(directory, fileCount, testmedia.Period+time.Second)
	unmutedAt := time.Now()
	c.waitForCall(tutor.SetMuted(tutor.microphone.ID(), false))
	c.waitForCall(student.SetMuted(student.camera.ID(), false))
	require.NoError(t, crashed.Start(waiter.NewContext(t)))
	require.NoError(t, c.findOwner(room).Terminate(waiter.NewContext(t)))
	c.waitForRecording(directory, fileCount, 2*testmedia.Period)

	second := c.startRecorder()
	require.NoError(t, first.Process.Kill())
	c.waitForLesson(directory, "the second recorder takes over", func(part archive.SavedPart) bool { return part.Entries[0].Time.After(unmutedAt) })
	c.waitForRecording(directory, fileCount, 2*testmedia.Period)
	leftAt := time.Now()
	require.NoError(t, student.Leave(waiter.NewContext(t)))
	require.NoError(t, tutor.Leave(waiter.NewContext(t)))
	lesson := c.waitForLesson(directory, "the recording ends with the lesson", hasStopped)
	require.NoError(t, second.Process.Signal(syscall.SIGTERM))
	require.NoError(t, second.Wait())

	roomDirectories, _ := filepath.Glob(filepath.Join(c.outputDirectory, "*"))
	require.Equal(t, []string{filepath.Dir(directory)}, roomDirectories)
	require.Len(t, lesson, 2)
	require.Equal(t, archive.Entry{Type: archive.EntryGap, Time: lesson[0].SavedUntil, End: lesson[1].Entries[0].Time, Reason: archive.GapNotRecorded}, lesson[1].Entries[1])
	waiter.WaitUntil(t, "the backend learns of the crash", func() bool { return len(c.listFailures(room)) == 1 })
	timeline := lesson.MergeTimelines()
	var messages []string
	for _, entry := range filterEntries(timeline, archive.EntryEvent) {
		if entry.Event.Message != nil {
			messages = append(messages, entry.Event.Message.Data)
		}
	}
	require.Equal(t, []string{"public"}, messages)

	for _, p := range []*publisher{tutor, student} {
		sounds, pictures := c.decodeTrack(directory, p.microphone.ID()), c.decodeTrack(directory, p.camera.ID())
		var skews []time.Duration
		var frameTimes []time.Time
		for index, video := range pictures {
			skews = append(skews, testmedia.MeasureSkews(sounds[index].Decoded, video.Decoded, sounds[index].Start-video.Start)...)
			for _, frameTime := range video.FrameTimes {
				frameTimes = append(frameTimes, video.Time.Add(frameTime))
			}
		}
		t.Log("audio is later than video by", skews)
		require.NotEmpty(t, skews)
		slices.SortFunc(skews, func(first, second time.Duration) int { return int(first.Abs() - second.Abs()) })
		require.Less(t, skews[(len(skews)-1)/2].Abs(), maxMedianSkew)
		// A gap can follow the mute or the gap that has begun it, and is named only from 1 s on.
		for index, end := range append(frameTimes[1:], leftAt) {
			start := frameTimes[index]
			for now := start.Add(time.Second); now.Before(end.Add(-time.Second)); now = now.Add(100 * time.Millisecond) {
				require.True(t, isCovered(timeline, p.camera.ID(), now) || isCovered(timeline, p.camera.ID(), now.Add(-time.Second)),
					"no frame from %s to %s, in %+v", start, end, timeline)
			}
		}
		isInMute := func(now time.Time) bool {
			return now.After(mutedAt.Add(time.Second/2)) && now.Before(unmutedAt.Add(-time.Second/2))
		}
		if p == student {
			require.False(t, slices.ContainsFunc(frameTimes, isInMute))
		} else {
			require.False(t, slices.ContainsFunc(sounds[0].Pulses, func(pulse time.Duration) bool { return isInMute(sounds[0].Time.Add(pulse)) }))
		}
	}
	requireComposes(t, directory, lesson)
}

// decodeTrack returns a file of each of two parts, of which ffmpeg does not complain.
func (c *cluster) decodeTrack(directory, trackID string) []testmedia.File {
	files, err := testmedia.DecodeTrack(directory, trackID, c.origin)
	require.NoError(c.t, err)
	require.Len(c.t, files, 2)
	// The kill can interrupt a write.
	require.Empty(c.t, slices.DeleteFunc(files[0].Warnings, func(line string) bool { return strings.Contains(line, "File ended prematurely") }))
	require.Empty(c.t, files[1].Warnings)
	return files
}

func requireComposes(t *testing.T, directory string, lesson archive.Lesson) {
	path := filepath.Join(t.TempDir(), "lesson.mp4")
	output, err := exec.CommandContext(waiter.NewContext(t), clustertest.BuildBinary(t), "compose", directory, "-o", path, "--height", "180").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `GAP AT.*\n(.*\n)*\d\S*s +\d\S*s +not_recorded`, string(output))
	video, err := testmedia.DecodeVideo(path, testmedia.WholePicture)
	require.NoError(t, err)
	audio, err := testmedia.DecodeAudio(path)
	require.NoError(t, err)
	require.Empty(t, append(video.Warnings, audio.Warnings...))
	require.InDelta(t, lesson.GetEnd().Sub(lesson[0].Entries[0].Time), video.Duration, float64(time.Second))
	require.InDelta(t, video.Duration, audio.Duration, float64(200*time.Millisecond))
	require.NotEmpty(t, audio.Pulses)
}

func TestRecorderOfOneRoomWaitsForItsLessonAndExits(t *testing.T) {
	const room = "-algebra"
	c := startCluster(t, 1)
	first := c.startRecorder("--room="+room, "--successor-timeout=1m")
	tutor := c.joinPublisher(auth.Claims{Room: room, Identity: "tutor"}, protocol.CodecVP8, 72)
	directory := c.getLessonPath(room, tutor)
	c.waitForRecording(directory, 2, 0)

	second := c.startRecorder("--room=" + room)
	require.NoError(t, first.Process.Signal(syscall.SIGTERM))
	require.NoError(t, first.Wait())
	c.waitForRecording(directory, 2, 0)
	require.NoError(t, tutor.Leave(waiter.NewContext(t)))
	lesson := c.waitForLesson(directory, "the recording ends with the lesson", hasStopped)
	require.NoError(t, second.Wait())

	var reasons []string
	for _, entry := range filterEntries(lesson.MergeTimelines(), archive.EntryStopped) {
		reasons = append(reasons, entry.Reason)
	}
	require.Equal(t, []string{"shutdown", "room_empty"}, reasons)
	require.Empty(t, c.listFailures(room))
	c.decodeTrack(directory, tutor.camera.ID())
	require.True(t, lesson[1].Entries[0].Time.Before(lesson[0].SavedUntil), "the second recorder joined after the first had stopped")
	for _, gap := range filterEntries(lesson.MergeTimelines(), archive.EntryGap) {
		require.False(t, gap.Reason == archive.GapNotRecorded && gap.Time.After(lesson[0].Entries[0].Time), "%+v", gap)
	}
}
