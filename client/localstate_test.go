package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

var rejection = protocol.Outcome{Error: &protocol.Error{Code: protocol.CodeRateLimited}}

// loopback is a session that receives its own camera as bob's. The camera makes keyframes only on request.
type loopback struct {
	*Session
	t             *testing.T
	driver        *driver
	camera        *LocalTrack
	needsKeyframe atomic.Bool
	// undecodableCount counts the interframes whose predecessor OnPacket did not get.
	sentCount, receivedCount, undecodableCount, lastTimestamp atomic.Uint32
}

func newLoopback(t *testing.T, onPacket func()) *loopback {
	l := &loopback{t: t}
	l.camera = NewLocalTrack(TrackConfig{Kind: protocol.KindVideo, OnKeyframeRequest: func() { l.needsKeyframe.Store(true) }})
	l.driver = connectTransports(t, []table.Stream{{TrackID: l.camera.id, Codec: codec.VP8, SSRC: 1, PayloadType: 96}}, func(packet Packet) {
		if len(packet.RTP.Payload) == 0 {
			return
		}
		if l.lastTimestamp.Swap(packet.RTP.Timestamp) != packet.RTP.Timestamp-1 && packet.RTP.Payload[1] != 0 {
			l.undecodableCount.Add(1)
		}
		l.receivedCount.Add(1)
		onPacket()
	})
	l.Session = l.driver.session
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tracks, l.calls, l.done, l.identity = map[string]*LocalTrack{}, map[*Call]bool{}, make(chan struct{}), "alice"
	l.ended = make(chan struct{})
	require.NoError(t, l.addTrack(l.camera))
	l.route.Store(&route{active: l.driver.transports[publisherID], primary: l.driver.transports[subscriberID]})
	return l
}

func (l *loopback) setExceptions(sequence uint64, trackIDs ...string) {
	l.setRoster(roster.New(sequence, []protocol.Participant{
		{Identity: "alice", AutoSubscribe: true, Exceptions: trackIDs}, {Identity: "bob", Tracks: []protocol.Track{l.camera.describe()}},
	}))
}

// sendFrames returns when counter has grown by count.
func (l *loopback) sendFrames(counter *atomic.Uint32, count uint32) {
	l.t.Helper()
	expected := counter.Load() + count
	require.Eventually(l.t, func() bool {
		packet := rtp.Packet{Header: rtp.Header{Timestamp: l.sentCount.Add(1), Marker: true}, Payload: []byte{0x10, 1, 0, 0}}
		if l.needsKeyframe.Swap(false) {
			packet.Payload[1] = 0
		}
		_ = l.camera.WriteRTP(&packet) // It fails until DTLS connects.
		return counter.Load() >= expected
	}, 30*time.Second, 5*time.Millisecond)
}

func TestSavedUnsubscribeLastsUntilTheRosterSubscribes(t *testing.T) {
	l := newLoopback(t, func() {})
	call := l.SetSubscribed(l.camera.id, false)
	l.setExceptions(1, l.camera.id)
	l.completeCall(call, protocol.Outcome{Sequence: 1})
	l.sendFrames(&l.sentCount, 40)
	require.Zero(t, l.receivedCount.Load())

	l.setExceptions(2)
	l.sendFrames(&l.receivedCount, 1)
}

func TestRejectedSubscribeDoesNotEndAnUnsubscribe(t *testing.T) {
	l := newLoopback(t, func() {})
	l.setExceptions(1, l.camera.id)
	l.completeCall(l.SetSubscribed(l.camera.id, false), protocol.Outcome{Sequence: 1})
	l.completeCall(l.SetSubscribed(l.camera.id, true), rejection)
	l.sendFrames(&l.sentCount, 100)
	require.Zero(t, l.receivedCount.Load())
}

func TestVideoRestartsOnAKeyframeAfterAnUnsubscribeThatKeptItsDownlink(t *testing.T) {
	l := newLoopback(t, func() {})
	l.setExceptions(1)
	l.sendFrames(&l.receivedCount, 10)
	call := l.SetSubscribed(l.camera.id, false)
	l.sendFrames(&l.sentCount, 20)
	l.completeCall(call, protocol.Outcome{})
	l.completeCall(l.SetSubscribed(l.camera.id, true), protocol.Outcome{})
	l.sendFrames(&l.receivedCount, 10)
	require.Zero(t, l.undecodableCount.Load())
}

func TestDoneWaitsForOnPacket(t *testing.T) {
	release := make(chan struct{})
	releaseCallback := sync.OnceFunc(func() { close(release) })
	defer releaseCallback()
	l := newLoopback(t, func() { <-release })
	l.sendFrames(&l.receivedCount, 1)
	l.driver.reportEnd(ErrClosed)
	select {
	case <-l.Done():
		t.Fatal("Done is closed while OnPacket runs")
	case <-time.After(50 * time.Millisecond):
	}
	require.ErrorIs(t, l.Leave(t.Context()), ErrClosed, "OnPacket may call Leave, which therefore must not wait for it")
	releaseCallback()
	<-l.Done()
}

func TestRejectedUnmuteRestoresTheLastEffectiveState(t *testing.T) {
	l := newLoopback(t, func() {})
	for _, firstOutcome := range []protocol.Outcome{rejection, {}} {
		mute, first, second := l.SetMuted(l.camera.id, true), l.SetMuted(l.camera.id, false), l.SetMuted(l.camera.id, false)
		l.completeCall(mute, rejection)
		l.completeCall(first, firstOutcome)
		require.False(t, l.camera.describe().Muted)
		l.completeCall(second, rejection)
		require.Equal(t, firstOutcome.Error != nil, l.camera.describe().Muted)
	}
}

func TestMuteOutlastsARejectedPublish(t *testing.T) {
	l := newLoopback(t, func() {})
	for name, test := range map[string]struct {
		isMuted, expectedMuted bool
		// These are the arguments of SetMuted before and after the publish's outcome.
		before, after []bool
	}{
		"no mute":                      {after: []bool{false}},
		"a mute after the outcome":     {after: []bool{true}, expectedMuted: true},
		"an unmute before the outcome": {isMuted: true, before: []bool{false}, expectedMuted: true},
		"an unmute after the outcome":  {isMuted: true, after: []bool{false}, expectedMuted: true},
		"a mute and an unmute":         {before: []bool{true, false}, expectedMuted: true},
	} {
		track := NewLocalTrack(TrackConfig{Kind: protocol.KindAudio, Muted: test.isMuted})
		calls := []*Call{l.Publish(track)}
		for _, muted := range test.before {
			calls = append(calls, l.SetMuted(track.id, muted))
		}
		for _, call := range calls {
			l.completeCall(call, rejection)
		}
		for _, muted := range test.after {
			l.completeCall(l.SetMuted(track.id, muted), rejection)
		}
		require.Equal(t, test.expectedMuted, l.Publish(track).request.Track.Muted, name)
	}
}

func TestTrackThatWasUnpublishedBeforeItsRejectionCanBePublishedAgain(t *testing.T) {
	l, other := newLoopback(t, func() {}), newLoopback(t, func() {})
	for _, isMuted := range []bool{false, true} {
		track := NewLocalTrack(TrackConfig{Kind: protocol.KindAudio})
		publish, unpublish := l.Publish(track), l.Unpublish(track.id)
		if isMuted {
			other.SetMuted(track.id, true)
		}
		l.completeCall(publish, rejection)
		retry := l.Publish(track)
		require.NoError(t, retry.err)
		l.completeCall(unpublish, rejection)
		require.Equal(t, isMuted, retry.request.Track.Muted)
		require.False(t, track.unpublished.Load())
	}
}

func TestMuteAppliesToATrackOutsideTheSession(t *testing.T) {
	ended, next := newLoopback(t, func() {}), newLoopback(t, func() {})
	ended.markEnded(ErrClosed)
	for name, muteTrack := range map[string]func(*LocalTrack){
		"through the ended session": func(track *LocalTrack) { ended.SetMuted(track.id, true) },
		"through the next session":  func(track *LocalTrack) { next.completeCall(next.SetMuted(track.id, true), rejection) },
	} {
		track := NewLocalTrack(TrackConfig{Kind: protocol.KindAudio})
		ended.Publish(track)
		muteTrack(track)
		assert.True(t, next.Publish(track).request.Track.Muted, name)
	}

	ended.SetMuted(next.camera.id, true)
	require.True(t, next.camera.describe().Muted, "during the next Join, the application has only the ended session")
	require.NotNil(t, next.camera.lastMuteCall, "the room must learn of the mute")
}

func TestMuteOfAnotherUsersPublishedTrackHasNoEffect(t *testing.T) {
	first, second := newLoopback(t, func() {}), newLoopback(t, func() {})
	second.mutex.Lock()
	second.identity = "tutor"
	second.mutex.Unlock()
	second.completeCall(&Call{request: protocol.Request{Action: protocol.ActionPublish, Track: new(second.camera.describe())}, done: make(chan struct{})}, protocol.Outcome{})
	first.SetMuted(second.camera.id, true)
	require.False(t, second.camera.describe().Muted)
	first.markEnded(ErrClosed)
	first.SetMuted(second.camera.id, true)
	require.False(t, second.camera.describe().Muted)
}

func TestLatePacketIsNumberedAfterTheNextNodesKeyframe(t *testing.T) {
	var tracks remoteTracks
	tracks.addStreams([]table.Stream{{TrackID: "camera", Codec: codec.VP8}})
	var output []rtp.Header
	for _, header := range []rtp.Header{
		{SSRC: 1, SequenceNumber: 0, Timestamp: 0, Marker: true},
		{SSRC: 2, SequenceNumber: 0, Timestamp: 2},
		{SSRC: 1, SequenceNumber: 1, Timestamp: 1, Marker: true},
		{SSRC: 2, SequenceNumber: 1, Timestamp: 2, Marker: true},
	} {
		packets, hasLatePacket := tracks.splicePacket(nil, uint64(header.SSRC), Packet{TrackID: "camera", RTP: &rtp.Packet{Header: header}})
		require.Equal(t, len(packets) == 2, hasLatePacket)
		for _, packet := range packets {
			require.EqualValues(t, len(output), packet.RTP.SequenceNumber)
			output = append(output, packet.RTP.Header)
		}
	}
	require.Len(t, output, 4)
	require.Equal(t, output[1].Timestamp, output[2].Timestamp)
}

// spliceBacklog returns the output timestamps for a replaced source that sends two frames 1 s late, and then returns.
func spliceBacklog(t *testing.T, tracks *remoteTracks) (timestamps []uint32) {
	tracks.addStreams([]table.Stream{{TrackID: "camera", Codec: codec.VP8}})
	for _, header := range []rtp.Header{
		{SSRC: 1, SequenceNumber: 0, Timestamp: 0}, {SSRC: 2, SequenceNumber: 0, Timestamp: 9000}, {SSRC: 2, SequenceNumber: 1, Timestamp: 99_000},
		{SSRC: 1, SequenceNumber: 1, Timestamp: 3000}, {SSRC: 1, SequenceNumber: 2, Timestamp: 6000}, {SSRC: 1, SequenceNumber: 3, Timestamp: 102_000},
	} {
		header.Marker = true
		packets, _ := tracks.splicePacket(nil, uint64(header.SSRC), Packet{TrackID: "camera", RTP: &rtp.Packet{Header: header}})
		for _, packet := range packets {
			require.EqualValues(t, len(timestamps), packet.RTP.SequenceNumber)
			timestamps = append(timestamps, packet.RTP.Timestamp)
		}
	}
	return timestamps
}

func TestBacklogOfAStalledNodeIsDropped(t *testing.T) {
	timestamps := spliceBacklog(t, &remoteTracks{})
	require.Len(t, timestamps, 4)
	require.IsIncreasing(t, timestamps)
}
