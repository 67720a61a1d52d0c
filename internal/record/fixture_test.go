package record

import (
	"cmp"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/record/testmedia"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/protocol"
)

const keyframeInterval = 10

type signals struct {
	audio testmedia.Audio
	// layers has a small and a large video of each codec.
	layers map[protocol.Codec][]testmedia.Video
}

var encodeSignals = sync.OnceValues(func() (s signals, err error) {
	s.audio, err = testmedia.EncodeAudio()
	s.layers = map[protocol.Codec][]testmedia.Video{}
	for _, codec := range []protocol.Codec{protocol.CodecVP8, protocol.CodecH264} {
		for _, height := range []int{72, 144} {
			video, videoError := testmedia.EncodeVideo(testmedia.VideoConfig{Codec: codec, Height: height, KeyframeInterval: keyframeInterval, Kbps: 2 * height})
			s.layers[codec], err = append(s.layers[codec], video), cmp.Or(err, videoError)
		}
	}
	return s, err
})

func getSignals(t *testing.T) signals {
	s, err := encodeSignals()
	require.NoError(t, err)
	return s
}

// disk creates real files, and knows what of them a power loss would keep.
type disk struct {
	mutex sync.Mutex
	// syncDuration is the time of each Sync. writeError fails each write that would extend a file.
	syncDuration time.Duration
	writeError   error
	files        map[string]*diskFile
}

type diskFile struct {
	*os.File
	disk             *disk
	size, syncedSize int64
	// head is the start of the file at the last Sync, which covers every write in place.
	head []byte
}

func (d *disk) createFile(path string) (archive.File, error) {
	file, err := archive.CreateFile(path)
	if err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files == nil {
		d.files = map[string]*diskFile{}
	}
	d.files[path] = &diskFile{File: file.(*os.File), disk: d}
	return d.files[path], nil
}

func (d *disk) setBehavior(syncDuration time.Duration, writeError error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncDuration, d.writeError = syncDuration, writeError
}

func (f *diskFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	var writeError error
	if offset+int64(len(data)) > f.size && f.disk.writeError != nil {
		data, writeError = data[:len(data)/2], f.disk.writeError
	}
	byteCount, err := f.File.WriteAt(data, offset)
	f.size = max(f.size, offset+int64(byteCount))
	return byteCount, cmp.Or(err, writeError)
}

func (f *diskFile) Sync() error {
	f.disk.mutex.Lock()
	duration := f.disk.syncDuration
	f.disk.mutex.Unlock()
	time.Sleep(duration)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	reader, err := os.Open(f.Name())
	if err != nil {
		return err
	}
	defer reader.Close()
	f.syncedSize, f.head = f.size, make([]byte, min(f.size, 512))
	_, err = reader.ReadAt(f.head, 0)
	return err
}

// copyAfterPowerLoss writes the synced part of each file into directory, followed by zeros for the rest.
func (d *disk) copyAfterPowerLoss(t *testing.T, directory string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for path, file := range d.files {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(content[file.syncedSize:])
		copy(content, file.head)
		require.NoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(path)), content, 0o600))
	}
}

// simulation runs an inbox and a writer in a synctest bubble, and plays the session's callbacks.
type simulation struct {
	t         *testing.T
	directory string
	disk      disk
	inbox     *inbox
	callbacks client.Config
	stop      chan string
	done      chan error
	// actions are sorted by runUntil. Their times count from the start of the recording.
	actions []action

	mutex            sync.Mutex
	keyframeRequests []string
}

type action struct {
	time time.Duration
	run  func()
}

func startSimulation(t *testing.T, directory string, participants ...protocol.Participant) *simulation {
	s := &simulation{t: t, directory: directory, inbox: newInbox(), stop: make(chan string, 1), done: make(chan error, 1)}
	s.callbacks = s.inbox.bindCallbacks(client.Config{})
	started := archive.Entry{Type: archive.EntryStarted, Time: s.inbox.startedAt, Room: "algebra", LessonStartedAt: lessonStart, Participants: participants}
	part, err := archive.CreatePart(directory, started, s.disk.createFile)
	require.NoError(t, err)
	w := newWriter(part, s.inbox.startedAt, func(trackID string) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.keyframeRequests = append(s.keyframeRequests, trackID)
	})
	for _, participant := range participants {
		w.addParticipant(0, participant)
	}
	go func() {
		defer part.Close()
		s.done <- w.saveUntilStopped(s.inbox, s.stop, slog.New(slog.DiscardHandler))
	}()
	return s
}

// lessonStart is the time at which every synctest bubble starts.
var lessonStart = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func (s *simulation) addAction(at time.Duration, run func()) {
	s.actions = append(s.actions, action{at, run})
}

func (s *simulation) addEvent(at time.Duration, event protocol.Event) {
	s.addAction(at, func() { s.callbacks.OnEvent(event) })
}

func (s *simulation) runUntil(end time.Duration) {
	slices.SortStableFunc(s.actions, func(first, second action) int { return cmp.Compare(first.time, second.time) })
	for ; len(s.actions) > 0 && s.actions[0].time < end; s.actions = s.actions[1:] {
		time.Sleep(s.actions[0].time - time.Since(s.inbox.startedAt))
		s.actions[0].run()
	}
	time.Sleep(end - time.Since(s.inbox.startedAt))
}

func (s *simulation) finishAt(end time.Duration) {
	s.runUntil(end)
	s.stop <- string(protocol.CodeRoomClosed)
	require.NoError(s.t, <-s.done)
}

// period is a time of a simulation, without its end.
type period struct{ start, end time.Duration }

func containsTime(periods []period, now time.Duration) bool {
	return slices.ContainsFunc(periods, func(p period) bool { return now >= p.start && now < p.end })
}

// stream describes a track as the SDK delivers it. The zero value of each option is a perfect source and path.
type stream struct {
	identity string
	track    protocol.Track
	// span is the time of its capture.
	span period
	// The RTP clock and the publisher's wall clock run fast by these fractions.
	rtpDrift, wallDrift float64
	// getWallOffset is the error of the publisher's wall clock, beside its drift.
	getWallOffset func(now time.Duration) time.Duration
	// The path takes delay, plus up to jitter.
	delay, jitter time.Duration
	// lossFraction of the packets never arrive, and as many arrive after a retransmission.
	lossFraction float64
	// reportNoise is how late a sender report's wall time can be.
	reportNoise time.Duration
	mutes       []period
	// In a failover nothing arrives. The timestamps then shift by up to 100 ms, until a report corrects the capture times.
	failovers []period
	// getLayer selects the size of each keyframe, and getRotation the rotation of each frame.
	getLayer, getRotation func(now time.Duration) int
	// suppressesSilence sends audio only every 400 ms outside the pulses.
	suppressesSilence bool
}

func newStream(identity string, kind protocol.TrackKind, span period) stream {
	return stream{identity: identity, track: protocol.Track{ID: identity + "-" + string(kind), Kind: kind}, span: span}
}

func describeParticipant(streams ...stream) protocol.Participant {
	participant := protocol.Participant{Identity: streams[0].identity}
	for _, described := range streams {
		participant.Tracks = append(participant.Tracks, described.track)
	}
	return participant
}

// streamState is what the publisher, the nodes and the SDK keep of a stream.
type streamState struct {
	stream
	// clockRandom is apart from pathRandom, so that the clocks do not depend on the encoder's frame sizes.
	clockRandom, pathRandom *rand.Rand
	sequenceNumber          uint16
	layer                   int
	isInterrupted           bool
	// timestampShift comes from the failovers.
	timestampShift time.Duration
	// captureOffset is the capture time minus the RTP time by the last report. The next one arrives at reportAt.
	captureOffset, reportAt time.Duration
	hasReport               bool
}

func (s *simulation) addStream(media signals, added stream) {
	seed := uint64(crc32.ChecksumIEEE([]byte(added.track.ID)))
	state := &streamState{
		stream: added, clockRandom: rand.New(rand.NewPCG(seed, 1)), pathRandom: rand.New(rand.NewPCG(seed, 2)),
		sequenceNumber: 65_000, reportAt: added.span.start + time.Second,
	}
	interval := testmedia.AudioInterval
	if added.track.Kind.IsVideo() {
		interval = testmedia.VideoInterval
	}
	for _, mute := range added.mutes {
		s.addEvent(mute.start+added.delay, protocol.Event{Type: protocol.EventMuted, Identity: added.identity, TrackID: added.track.ID})
		s.addEvent(mute.end+added.delay, protocol.Event{Type: protocol.EventUnmuted, Identity: added.identity, TrackID: added.track.ID})
	}
	// A fast audio clock produces more packets, whose content follows the real time.
	for index := 0; ; index++ {
		rtpTime := time.Duration(index) * interval
		now := added.span.start + time.Duration(float64(rtpTime)/(1+added.rtpDrift))
		if now >= added.span.end {
			return
		}
		contentIndex := int(now.Round(interval) / interval)
		if added.track.Kind.IsVideo() {
			contentIndex = int(added.span.start/interval) + index
			now = time.Duration(contentIndex) * interval
			rtpTime = time.Duration(float64(now) * (1 + added.rtpDrift))
		}
		for _, packet := range state.buildPackets(media, now, contentIndex) {
			s.sendPacket(state, now, rtpTime, packet)
		}
	}
}

func (s *streamState) buildPackets(media signals, now time.Duration, index int) []*rtp.Packet {
	isKeyframe := !s.track.Kind.IsVideo() || index%keyframeInterval == 0
	if containsTime(s.failovers, now) && !s.isInterrupted {
		s.timestampShift += time.Duration(s.clockRandom.Int64N(int64(100 * time.Millisecond)))
		s.reportAt = now + time.Second
	}
	if s.isInterrupted = containsTime(s.mutes, now) || containsTime(s.failovers, now) || s.isInterrupted && !isKeyframe; s.isInterrupted {
		return nil
	}
	if !s.track.Kind.IsVideo() {
		if s.suppressesSilence && now%testmedia.Period > 2*testmedia.PulseDuration && index%20 != 0 && index%100 < 98 {
			return nil
		}
		return []*rtp.Packet{media.audio.GetPacket(index)}
	}
	if isKeyframe && s.getLayer != nil {
		s.layer = s.getLayer(now)
	}
	return media.layers[s.track.GetCodec()][s.layer].GetPackets(index)
}

func (s *simulation) sendPacket(state *streamState, now, rtpTime time.Duration, packet *rtp.Packet) {
	const firstTimestamp = 1<<32 - 100_000
	rtpTime += state.timestampShift
	clockRate := map[bool]float64{false: 48_000, true: 90_000}[state.track.Kind.IsVideo()]
	state.sequenceNumber++
	packet.SequenceNumber, packet.Timestamp = state.sequenceNumber, uint32(firstTimestamp+int64(rtpTime.Seconds()*clockRate+0.5))
	if now >= state.reportAt {
		wallTime := time.Duration(float64(now)*(1+state.wallDrift)) + time.Duration(state.clockRandom.ExpFloat64()*float64(state.reportNoise))
		if state.getWallOffset != nil {
			wallTime += state.getWallOffset(now)
		}
		state.captureOffset, state.reportAt, state.hasReport = wallTime-rtpTime, now+time.Second, true
	}
	if state.getRotation != nil && packet.Marker {
		require.NoError(s.t, packet.SetExtension(sdp.OrientationID, []byte{byte(state.getRotation(now) / 90)}))
	}
	delivered := client.Packet{TrackID: state.track.ID, Codec: state.track.GetCodec(), RTP: packet}
	if state.hasReport {
		delivered.CaptureTime = lessonStart.Add(rtpTime + state.captureOffset)
	}
	arrival := now + state.delay + time.Duration(state.pathRandom.Float64()*float64(state.jitter))
	if draw := state.pathRandom.Float64(); draw < state.lossFraction {
		return
	} else if draw < 2*state.lossFraction {
		arrival += 300 * time.Millisecond
	}
	s.addAction(arrival, func() { s.callbacks.OnPacket(delivered) })
}

func listEntries(t *testing.T, directory string, entryType archive.EntryType) []archive.Entry {
	lesson, err := archive.ReadLesson(directory)
	require.NoError(t, err)
	return slices.DeleteFunc(lesson.MergeTimelines(), func(entry archive.Entry) bool { return entry.Type != entryType })
}

// decodeFiles returns the files of a track.
func decodeFiles(t *testing.T, directory string, decoded stream) []testmedia.File {
	files, err := testmedia.DecodeTrack(directory, decoded.track.ID, lessonStart)
	require.NoError(t, err)
	return files
}

// decodeFile requires that a track has one file, of which ffmpeg does not complain.
func decodeFile(t *testing.T, directory string, decoded stream) testmedia.File {
	files := decodeFiles(t, directory, decoded)
	require.Len(t, files, 1)
	require.Empty(t, files[0].Warnings)
	return files[0]
}
