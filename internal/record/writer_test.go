package record

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/protocol"
)

func newParticipantStreams(span period) (microphone, camera stream) {
	return newStream("ada", protocol.KindAudio, span), newStream("ada", protocol.KindVideo, span)
}

// listGaps returns each gap's reason, track and times, in tenths of a second.
func listGaps(t *testing.T, directory string) (gaps []string) {
	for _, gap := range listEntries(t, directory, archive.EntryGap) {
		end := "unknown"
		if !gap.End.IsZero() {
			end = fmt.Sprintf("%.1f", gap.End.Sub(lessonStart).Seconds())
		}
		gaps = append(gaps, strings.Join(strings.Fields(fmt.Sprintf("%s %s %.1f %s", gap.Reason, gap.TrackID, gap.Time.Sub(lessonStart).Seconds(), end)), " "))
	}
	return gaps
}

func TestPowerLossTakesAtMostTwoSeconds(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	microphone, camera := newParticipantStreams(period{0, time.Minute})
	// Packets wait for retransmissions most of the time.
	microphone.lossFraction = 0.05
	copies := map[time.Duration]string{}
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory, describeParticipant(microphone, camera))
		s.disk.setBehavior(slowFlushDuration/2, nil)
		s.addStream(media, microphone)
		s.addStream(media, camera)
		// These are just before the ends of flushes, and inside them.
		for lossAt := 6*flushInterval + slowFlushDuration/2 - time.Millisecond; len(copies) < 8; lossAt += 1300 * time.Millisecond {
			s.runUntil(lossAt)
			copies[lossAt] = filepath.Join(directory, "..", fmt.Sprint("loss-", len(copies)))
			require.NoError(t, os.Mkdir(copies[lossAt], 0o700))
			s.disk.copyAfterPowerLoss(t, copies[lossAt])
		}
		s.finishAt(20 * time.Second)
	})
	for lossAt, copied := range copies {
		gaps := listEntries(t, copied, archive.EntryGap)
		gap := gaps[len(gaps)-1]
		require.Equal(t, archive.GapNotRecorded, gap.Reason)
		for _, file := range slices.Concat(decodeFiles(t, copied, microphone), decodeFiles(t, copied, camera)) {
			require.InDelta(t, lossAt-time.Second, file.Start+file.Duration, float64(time.Second), "%s at %s", file.Kind, lossAt)
			// The timeline claims nothing that the files lack, beyond a lost packet or one frame.
			require.Less(t, gap.Time.Sub(lessonStart), file.Start+file.Duration+100*time.Millisecond)
		}
	}
}

func TestTruncatedFilePlaysItsCompleteFrames(t *testing.T) {
	t.Parallel()
	microphone, camera := newParticipantStreams(period{0, 3 * time.Second})
	phone := newStream("ada", protocol.KindScreen, camera.span)
	phone.track.Codec = protocol.CodecH264
	directory := recordStreams(t, microphone, camera, phone)
	for _, source := range []stream{microphone, camera, phone} {
		t.Run(string(source.track.GetCodec()), func(t *testing.T) {
			t.Parallel()
			whole := decodeFile(t, directory, source)
			content, err := os.ReadFile(whole.Path)
			require.NoError(t, err)
			requireTruncationsPlay(t, content)
		})
	}
}

func TestTimelineNamesEachGap(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	microphone, camera := newParticipantStreams(period{0, 20 * time.Second})
	screen := newStream("ada", protocol.KindScreen, period{0, time.Second})
	microphone.mutes, microphone.suppressesSilence = []period{{2 * time.Second, 6 * time.Second}}, true
	camera.failovers = []period{{8 * time.Second, 10 * time.Second}}
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory, describeParticipant(microphone, camera, screen))
		for _, added := range []stream{microphone, camera, screen} {
			s.addStream(media, added)
		}
		s.addAction(12*time.Second, func() { s.callbacks.OnPausedChange([]string{screen.track.ID}) })
		s.addAction(13*time.Second, func() { s.callbacks.OnPausedChange(nil) })
		s.addAction(14*time.Second, func() { s.callbacks.OnStateChange(client.StateReconnecting) })
		s.addAction(15*time.Second, func() { s.callbacks.OnStateChange(client.StateConnected) })
		s.addEvent(20*time.Second, protocol.Event{Type: protocol.EventUnpublished, Identity: "ada", TrackID: camera.track.ID})
		s.addEvent(23*time.Second, protocol.Event{Type: protocol.EventLeft, Identity: "ada"})
		s.runUntil(25 * time.Second)
		s.stop <- "shutdown"
		require.NoError(t, <-s.done)
		time.Sleep(5 * time.Second)
		startSimulation(t, directory).finishAt(time.Second)
	})
	require.Equal(t, []string{
		"no_media ada-video 8.0 10.0", "paused ada-screen 12.0 13.0", "reconnecting 14.0 15.0", "no_media ada-audio 20.0 23.0", "not_recorded 25.0 30.0",
	}, listGaps(t, directory))
	lesson, err := archive.ReadLesson(directory)
	require.NoError(t, err)
	require.Equal(t, archive.Entry{Type: archive.EntryGap, Time: lessonStart.Add(25 * time.Second), End: lessonStart.Add(30 * time.Second), Reason: archive.GapNotRecorded},
		lesson[1].Entries[1], "the second part has found the end of the first")
}

func TestRecorderThatCrashesWhileReconnectingLeavesAGapFromTheDisconnect(t *testing.T) {
	t.Parallel()
	copied := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, t.TempDir())
		s.addAction(3*time.Second, func() { s.callbacks.OnStateChange(client.StateReconnecting) })
		s.addAction(9*time.Second, func() { s.disk.copyAfterPowerLoss(t, copied) })
		s.finishAt(10 * time.Second)
	})
	require.Equal(t, []string{"not_recorded 3.0 unknown"}, listGaps(t, copied))
}

func TestVideoContinuesAtAKeyframeAfterALoss(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	camera := newStream("ada", protocol.KindVideo, period{})
	var requests []string
	synctest.Test(t, func(t *testing.T) {
		s, sequenceNumber := startSimulation(t, directory, describeParticipant(camera)), uint16(0)
		// Frame 3 is lost, and the publisher sends no keyframe before frame 100.
		for index := range 110 {
			contentIndex := map[bool]int{true: 1 + index%9, false: index}[index > 3 && index < 100]
			for _, packet := range media.layers[protocol.CodecVP8][0].GetPackets(contentIndex) {
				sequenceNumber++
				if packet.SequenceNumber, packet.Timestamp = sequenceNumber, uint32(index*3600); index != 3 {
					s.addAction(time.Duration(index)*testmedia.VideoInterval, func() {
						s.callbacks.OnPacket(client.Packet{TrackID: camera.track.ID, Codec: protocol.CodecVP8, RTP: packet})
					})
				}
			}
		}
		s.finishAt(4400 * time.Millisecond)
		requests = s.keyframeRequests
	})
	video := decodeFile(t, directory, camera)
	require.Len(t, video.FrameTimes, 13)
	require.Equal(t, 4*time.Second, video.FrameTimes[3])
	require.Contains(t, requests, camera.track.ID)
	require.Equal(t, []string{"packet_loss ada-video 0.1 4.0"}, listGaps(t, directory))
}

func TestChangeOfCodecOrRotationStartsAFile(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	before, after := newStream("ada", protocol.KindVideo, period{0, 4 * time.Second}), newStream("ada", protocol.KindVideo, period{4 * time.Second, 10 * time.Second})
	before.track.Codec, before.getLayer = protocol.CodecH264, func(now time.Duration) int { return int(now / (2 * time.Second)) }
	after.getRotation = func(now time.Duration) int { return map[bool]int{true: 90}[now > 7*time.Second] }
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory, describeParticipant(before))
		s.addEvent(4*time.Second, protocol.Event{Type: protocol.EventCodecFallback, Identity: "ada", TrackID: before.track.ID})
		s.addStream(media, before)
		s.addStream(media, after)
		s.finishAt(10 * time.Second)
	})
	var descriptions []string
	for _, file := range decodeFiles(t, directory, before) {
		require.Empty(t, file.Warnings)
		descriptions = append(descriptions, fmt.Sprint(file.File, " at ", file.Start, " has ", len(file.FrameTimes), " frames, turned by ", file.Rotation))
	}
	require.Equal(t, []string{
		"0001-ada-video.mkv at 0s has 100 frames, turned by 0",
		"0002-ada-video.webm at 4s has 80 frames, turned by 0",
		"0003-ada-video.webm at 7.2s has 70 frames, turned by 90",
	}, descriptions)
}

func TestTimelineHasOnlyPublicMessages(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	const text = "a \"quoted\" line\n{\"type\":\"stopped\"}\x00</script>"
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory)
		for _, content := range []protocol.MessageContent{{Data: "secret", To: []string{"rsfu-recorder"}}, {Data: text}, {Data: "secret", To: []string{}}} {
			s.addEvent(0, protocol.Event{Type: protocol.EventMessage, Message: &protocol.Message{MessageContent: content}})
		}
		s.finishAt(time.Second)
	})
	events := listEntries(t, directory, archive.EntryEvent)
	require.Len(t, events, 1)
	require.Equal(t, text, events[0].Event.Message.Data)
}

func TestFullDiskEndsTheWriterAndLeavesPlayableFiles(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	microphone, camera := newParticipantStreams(period{0, 10 * time.Second})
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory, describeParticipant(microphone, camera))
		s.addStream(media, microphone)
		s.addStream(media, camera)
		s.addAction(5*time.Second, func() { s.disk.setBehavior(0, syscall.ENOSPC) })
		s.runUntil(10 * time.Second)
		require.ErrorIs(t, <-s.done, syscall.ENOSPC)
	})
	for _, file := range slices.Concat(decodeFiles(t, directory, microphone), decodeFiles(t, directory, camera)) {
		require.Greater(t, file.Duration, 4700*time.Millisecond)
	}
	require.Equal(t, []string{"not_recorded 4.8 unknown"}, listGaps(t, directory))
}

func TestStalledDiskLosesNothingUntilTheInboxOverflows(t *testing.T) {
	t.Parallel()
	media, directory := getSignals(t), t.TempDir()
	camera := newStream("ada", protocol.KindVideo, period{0, time.Minute})
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, directory, describeParticipant(camera))
		s.addStream(media, camera)
		// Neither stall starts at the instant of a flush, so each meets exactly one.
		for _, stall := range []period{{3 * time.Second, 12 * time.Second}, {19900 * time.Millisecond, 50 * time.Second}} {
			s.addAction(stall.start, func() { s.disk.setBehavior(stall.end-stall.start, nil) })
			s.addAction(stall.start+flushInterval, func() { s.disk.setBehavior(0, nil) })
		}
		s.runUntil(29 * time.Second)
		require.False(t, s.inbox.isClosed)
		s.runUntil(32 * time.Second)
		require.True(t, s.inbox.isClosed)
		s.finishAt(time.Minute)
	})
	video := decodeFile(t, directory, camera)
	require.InDelta(t, 30, video.Duration.Seconds(), 0.5)
	require.Len(t, video.FrameTimes, int(video.Duration/testmedia.VideoInterval)+1)
}

func TestInboxIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	b, packet := newInbox(), client.Packet{TrackID: "flood", RTP: &rtp.Packet{Payload: make([]byte, 1400)}}
	for range 2 * maxInboxBytes / len(packet.RTP.Payload) {
		b.addPacket(packet)
	}
	require.True(t, b.isClosed)
	require.Less(t, len(b.inputs)*len(packet.RTP.Payload), maxInboxBytes)
}
