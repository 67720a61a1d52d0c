package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func (m *member) announcePauses(trackIDs ...string) {
	m.receive(protocol.ServerMessage{Paused: &protocol.Paused{TrackIDs: trackIDs}})
}

func (m *member) startPause(trackID string) {
	m.announcePauses(trackID)
	m.droppedTrackID = trackID
}

// pauseTrack withholds the track for duration, and then delivers it for 3 s.
func (m *member) pauseTrack(trackID string, duration time.Duration) {
	m.startPause(trackID)
	m.advance(duration)
	m.announcePauses()
	m.droppedTrackID = ""
	m.setKeyframeRequests(true)
	m.advance(3 * time.Second)
}

// queuePackets makes the packets of duration arrive 40 ms late, as from an overloaded node.
func (m *member) queuePackets(duration time.Duration) {
	m.advance(packetInterval)
	m.queueDelay = 40 * time.Millisecond
	m.advance(duration)
	m.queueDelay = 0
	m.advance(packetInterval)
}

// The three tracks of a builder need 15 kbit/s.
const smallLinkKbps, largeLinkKbps = 12, 30

func (b *builder) joinWithDownlink(kbps float64) *member {
	carol := b.join(history.ClientInfo{Identity: "carol", Lossy: true})
	carol.record.RecordDownlink(kbps)
	return carol
}

func TestPausedPacketsAndExemptionsAreCounted(t *testing.T) {
	b := newBuilder(t)
	carol := b.joinWithDownlink(smallLinkKbps)
	carol.dropPackets("voice")
	carol.pauseTrack("camera", 2*time.Second)
	b.bob.queuePackets(time.Second)
	b.bob.pauseTrack("camera", time.Second)
	result := b.finishRun()

	assert.Equal(t, map[Exemption]int{exemptGapOnLossyLink: 1, exemptPauseByLink: 1, exemptPauseInAllowance: 1}, result.Exemptions)
	assert.EqualValues(t, 30, result.Measurements.PacketsPaused)
	assert.EqualValues(t, 2, result.Measurements.PacketsLost)
}

func TestPauseMayOutlastOnlyALimitOfTheNodesLink(t *testing.T) {
	for action, isExempt := range map[string]bool{history.LimitNodeLink: true, history.StarveNode: false} {
		b := newBuilder(t)
		carol := b.joinWithDownlink(largeLinkKbps)
		endFault := b.recorder.StartFault(history.Fault{Action: action, Node: b.node.Name})
		b.advance(time.Second)
		endFault()
		carol.pauseTrack("camera", 2*lossyPauseAllowance)
		assert.Equal(t, isExempt, len(b.finishRun().Violations) == 0, action)
	}
}

func TestAnnouncedPauseExemptsMissingVideo(t *testing.T) {
	for name, build := range map[string]func(b *builder){
		"within the allowance after a delay": func(b *builder) {
			b.advance(baselineLead)
			b.bob.queuePackets(time.Second)
			b.bob.pauseTrack("camera", basePauseAllowance)
		},
		"at the start of a stream": func(b *builder) {
			b.join(history.ClientInfo{Identity: "carol"}).pauseTrack("camera", settleTimeout)
		},
		"after another client's delay": func(b *builder) {
			b.advance(baselineLead)
			b.join(history.ClientInfo{Identity: "carol"}).queuePackets(time.Second)
			b.bob.pauseTrack("camera", settleTimeout)
		},
		"directly after a takeover": func(b *builder) {
			b.killOwner()
			b.resumeAll()
			b.bob.pauseTrack("camera", 2*settleTimeout)
		},
		"ended by the welcome after a long outage": func(b *builder) {
			b.bob.announcePauses("camera")
			b.bob.stayOffline(29 * time.Second)
			b.bob.resume()
		},
		"permanent on a small link": func(b *builder) {
			b.joinWithDownlink(smallLinkKbps).startPause("camera")
			b.advance(time.Minute)
		},
		"as long as a temporary limit": func(b *builder) {
			carol := b.joinWithDownlink(smallLinkKbps)
			carol.startPause("camera")
			b.advance(time.Minute)
			carol.record.RecordDownlink(0)
			carol.pauseTrack("camera", probeAllowance)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			build(b)
			assert.Equal(t, 1, measureRun(b).VideoPauses)
		})
	}
}

// joinSpeakers gives bob three more microphones beside that of alice.
func (b *builder) joinSpeakers() {
	for _, identity := range []string{"second", "third", "fourth"} {
		b.join(history.ClientInfo{Identity: identity}, protocol.Track{ID: identity, Kind: protocol.KindAudio})
	}
	b.advance(2 * baselineLead)
}

func TestAnnouncedAudioSheddingIsAccepted(t *testing.T) {
	b := newBuilder(t)
	b.joinSpeakers()
	b.bob.queuePackets(time.Second)
	b.bob.pauseTrack("microphone", 2*time.Second)
	measurements := measureRun(b)
	assert.Positive(t, measurements.PacketsPaused)
	assert.Zero(t, measurements.PacketsLost)
}

func TestAudioThatIsShedAfterAnOutageIsNotLost(t *testing.T) {
	measureLoss := func(pause time.Duration) uint64 {
		b := newBuilder(t)
		b.joinSpeakers()
		b.killOwner()
		b.resumeAll()
		b.bob.pauseTrack("microphone", pause)
		return measureRun(b).PacketsLost
	}
	assert.Equal(t, measureLoss(time.Second), measureLoss(4*time.Second))
}

func TestRoomThatExceedsItsNodeMayStayPaused(t *testing.T) {
	b := newBuilder(t)
	b.joinSpeakers()
	b.join(history.ClientInfo{Identity: "carol", ExceedsNode: true}).startPause("microphone")
	b.advance(time.Minute)
	assert.Empty(t, b.finishRun().Violations)
}

var invalidPauseHistories = map[string]invalidHistory{
	"random loss": {checks: []int{8}, detail: "on a link that could carry it", build: func(b *builder) {
		b.joinWithDownlink(0).pauseTrack("camera", 10*time.Second)
	}},
	"permanent on a link with spare capacity": {checks: []int{8, 19}, detail: "on a link that could carry it", build: func(b *builder) {
		b.joinWithDownlink(largeLinkKbps).startPause("camera")
		b.advance(10 * time.Second)
	}},
	"flapping on a small link": {checks: []int{8}, detail: "was paused 6 times", build: func(b *builder) {
		carol := b.joinWithDownlink(smallLinkKbps)
		for range flappingPauseCount {
			carol.pauseTrack("camera", 500*time.Millisecond)
		}
	}},
	"audio": {checks: []int{8}, detail: "are missing", build: func(b *builder) {
		b.bob.pauseTrack("microphone", time.Second)
	}},
	"audio without an overload": {checks: []int{8}, detail: "without a delay or an outage", build: func(b *builder) {
		b.joinSpeakers()
		b.bob.pauseTrack("microphone", 2*time.Second)
	}},
	"audio with only two others playing": {checks: []int{8}, detail: "are missing", build: func(b *builder) {
		b.joinSpeakers()
		b.bob.queuePackets(time.Second)
		b.bob.announcePauses("microphone", "second")
		b.bob.dropPackets("microphone")
		b.bob.announcePauses()
	}},
	"unannounced audio in a room that exceeds its node": {checks: []int{8}, detail: "are missing", build: func(b *builder) {
		b.joinSpeakers()
		carol := b.join(history.ClientInfo{Identity: "carol", ExceedsNode: true})
		b.advance(3 * time.Second)
		carol.dropPackets("microphone")
	}},
	"another track": {checks: []int{8}, detail: "are missing", build: func(b *builder) {
		b.bob.announcePauses("screen")
		b.bob.dropPackets("camera")
	}},
	"another subscriber": {checks: []int{8}, detail: "are missing", build: func(b *builder) {
		b.join(history.ClientInfo{Identity: "carol"}).announcePauses("camera")
		b.bob.dropPackets("camera")
	}},
	"loss after the pause": {checks: []int{8}, detail: "are missing", build: func(b *builder) {
		b.bob.pauseTrack("camera", time.Second)
		b.bob.dropPackets("camera")
	}},
	"not repeated after a welcome": {checks: []int{3, 8, 19}, detail: "no usable media", build: func(b *builder) {
		b.bob.startPause("camera")
		b.killOwner()
		b.resumeAll()
	}},
	"without a delay": {checks: []int{8}, detail: "without a delay or an outage", build: func(b *builder) {
		b.advance(baselineLead)
		b.bob.pauseTrack("camera", 2*time.Second)
	}},
	"after one late frame": {checks: []int{8}, detail: "without a delay or an outage", build: func(b *builder) {
		b.advance(baselineLead)
		b.bob.queuePackets(packetInterval)
		b.bob.pauseTrack("camera", 2*time.Second)
	}},
	"long after a delay": {checks: []int{8}, detail: "without a delay or an outage", build: func(b *builder) {
		b.bob.queuePackets(time.Second)
		b.advance(basePauseAllowance)
		b.bob.pauseTrack("camera", 3*time.Second)
	}},
	"beyond the allowance": {checks: []int{8}, detail: "was paused for 25s", build: func(b *builder) {
		b.bob.pauseTrack("camera", 25*time.Second)
	}},
	"many short pauses": {checks: []int{8}, detail: "was paused for 30s", build: func(b *builder) {
		for range 10 {
			b.bob.pauseTrack("camera", 3*time.Second)
		}
	}},
	"permanent on a lossless link": {checks: []int{19}, detail: "delivered nothing", build: func(b *builder) {
		b.bob.queuePackets(time.Second)
		b.bob.startPause("camera")
	}},
	"permanent after a temporary limit": {checks: []int{8, 19}, detail: "delivered nothing", build: func(b *builder) {
		b.join(history.ClientInfo{Identity: "carol", Lossy: true, LosslessWhenQuiet: true}).startPause("camera")
	}},
}

func TestPauseDoesNotHideDefects(t *testing.T) {
	for name, h := range invalidPauseHistories {
		t.Run(name, h.runTest)
	}
}

func TestShortPauseOnALossyLinkDoesNotExemptTheQuietPeriod(t *testing.T) {
	r := &room{quiet: interval{10 * time.Second, 15 * time.Second}}
	s := &stream{subscriber: &client{ClientInfo: history.ClientInfo{Lossy: true}, congested: intervalSet{{0, never}}}, track: &track{publisher: &client{}}}
	for pauseEnd, expected := range map[history.Time]bool{13 * time.Second: false, 14500 * time.Millisecond: true} {
		s.pauses = intervalSet{{0, pauseEnd}}
		assert.Equal(t, expected, (&packetChecker{room: r}).isQuietPauseExempt(s), "pause until %v", pauseEnd)
	}
}

func TestPauseWithinALosslessHandoverExemptsOnlyItsTrack(t *testing.T) {
	for pausedTrackID, expectedViolationCount := range map[string]int{"camera": 0, "screen": 1} {
		b := newBuilder(t)
		b.recorder.StartFault(history.Fault{Action: history.RestartNode, Node: b.node.Name})
		b.advance(packetInterval)
		b.bob.announcePauses(pausedTrackID)
		b.bob.missPackets("camera", 3)
		b.moveRoom()
		b.resumeAll()
		assert.Len(t, b.finishRun().Violations, expectedViolationCount, pausedTrackID)
	}
}
