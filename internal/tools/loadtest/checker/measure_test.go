package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

func convertToMilliseconds(samples []time.Duration) (milliseconds []int64) {
	for _, sample := range samples {
		milliseconds = append(milliseconds, sample.Round(time.Millisecond).Milliseconds())
	}
	return milliseconds
}

func measureRun(b *builder) Measurements {
	result := b.finishRun()
	require.Empty(b.t, result.Violations)
	return result.Measurements
}

// restoreCases expect a sample for alice, who receives only audio, and then one for bob.
var restoreCases = []struct {
	name, action string
	expected     []int64
	build        func(b *builder)
}{
	{"video waits for a keyframe", history.KillNode, []int64{1100, 3100}, func(b *builder) {
		b.resumeWithoutKeyframe()
		b.setKeyframeRequests(true)
	}},
	{"a track counts until it is muted", history.KillNode, []int64{1100, 3000}, func(b *builder) {
		b.resumeWithoutKeyframe()
		b.alice.makeChange(protocol.ActionMute, "camera")
	}},
	{"video needs no keyframe if nothing was lost", history.KillNode, []int64{100, 100}, func(b *builder) {
		b.killOwner()
		b.resumeAll()
		b.setKeyframeRequests(false)
	}},
	{"media through the old owner does not count", history.RestartNode, []int64{2600, 2600}, func(b *builder) {
		b.recorder.StartFault(history.Fault{Action: history.RestartNode, Node: b.node.Name})
		b.pauseStoreMember("store-0")() // permits the loss
		b.advance(2 * time.Second)
		b.moveRoom()
		b.advance(500 * time.Millisecond)
		b.resumeAll()
	}},
	{"an offline publisher does not count", history.KillNode, []int64{1000}, func(b *builder) {
		end := b.bob.goOffline()
		b.killOwner()
		b.advance(time.Second)
		b.alice.resume()
		b.advance(3 * time.Second)
		end()
		b.bob.resume()
	}},
	{"a paused owner keeps its room", history.PauseNode, []int64{400, 400}, func(b *builder) {
		end := b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: b.node.Name})
		b.advance(300 * time.Millisecond)
		end()
	}},
	{"a client fault counts from the end of the last one", history.DisconnectClients, []int64{600}, func(b *builder) {
		end := b.bob.goOffline()
		b.bob.stayOffline(time.Second)
		b.advance(10 * time.Second)
		end()
		b.advance(500 * time.Millisecond)
		b.bob.resume()
	}},
	{"a network switch waits for the resume although media flows", history.SwitchNetwork, []int64{2000}, func(b *builder) {
		b.bob.record.StartFault(history.SwitchNetwork)()
		b.advance(2 * time.Second)
		b.bob.resume()
	}},
	{"an expired session gives no sample", history.DisconnectClients, nil, func(b *builder) {
		b.bob.expire(33*time.Second, 42*time.Second)
		b.advance(time.Second)
		b.bob.refuseResume(protocol.CodeSessionExpired)
	}},
	{"a fault of another node affects nobody", history.KillNode, nil, func(b *builder) {
		b.recorder.StartFault(history.Fault{Action: history.KillNode, Node: "node-9"})
	}},
}

// resumeWithoutKeyframe resumes 1 s after a crash and then runs for 2 s without a keyframe.
func (b *builder) resumeWithoutKeyframe() {
	b.killOwner()
	b.advance(time.Second)
	b.resumeAll()
	b.setKeyframeRequests(false)
	b.advance(2 * time.Second)
}

func TestRestoreTime(t *testing.T) {
	for _, test := range restoreCases {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder(t)
			test.build(b)
			assert.Equal(t, test.expected, convertToMilliseconds(measureRun(b).Restore[test.action]))
		})
	}
}

func TestPacketCountsIncludeOutagesButNotUnsubscribedTime(t *testing.T) {
	b := newBuilder(t)
	b.bob.stayOffline(2 * time.Second)
	b.bob.resume()
	b.advance(3 * time.Second)
	b.alice.makeChange(protocol.ActionUnsubscribe, "voice")
	b.advance(time.Second)
	measurements := measureRun(b)

	assert.EqualValues(t, 3*60+2*10, measurements.PacketsDelivered)
	assert.EqualValues(t, 3*20, measurements.PacketsLost)
	assert.Zero(t, measurements.PacketsDuplicated)
}

func TestFailuresAreCounted(t *testing.T) {
	b := newBuilder(t)
	b.alice.receiveNextPacket("voice")
	b.bob.closeConnection()
	measurements := b.finishRun().Measurements

	assert.EqualValues(t, 1, measurements.PacketsDuplicated)
	assert.Equal(t, 1, measurements.UnrecoveredParticipants)
}

func TestFilteredDuplicatesAreCountedInTheMeasuredPhase(t *testing.T) {
	b := newBuilder(t)
	b.recorder.RecordFilteredDuplicate("voice")
	b.runQuietPeriod()
	b.recorder.RecordFilteredDuplicate("voice")
	b.auditAndClose()
	run, err := history.ReadRun(b.directory)
	require.NoError(t, err)

	assert.EqualValues(t, 1, run.FilteredDuplicateCount)
	assert.Empty(t, b.checkHistory().Violations)
}

func TestSignalingMeasurements(t *testing.T) {
	b := newBuilder(t)
	b.crossOffers()
	b.alice.resolveCollision(700 * time.Millisecond)
	request := b.bob.sendRequest(protocol.ActionMute, "voice")
	b.advance(200 * time.Millisecond)
	b.bob.completeRequest(b.bob.commitRequest(request))
	b.bob.resume()
	b.bob.transportEpoch = 0
	b.bob.resume()
	b.join(history.ClientInfo{Identity: "carol"})
	b.setKeyframeRequests(false)
	b.advance(400 * time.Millisecond)
	b.setKeyframeRequests(true)
	measurements := measureRun(b)

	assert.Equal(t, []int64{0, 100, 500}, convertToMilliseconds(measurements.Join))
	assert.Equal(t, []int64{0, 0, 200}, convertToMilliseconds(measurements.Ack))
	assert.Equal(t, []int64{700}, convertToMilliseconds(measurements.CollisionSettle))
	assert.Equal(t, 3, measurements.Participants)
	assert.Equal(t, 1, measurements.Collisions)
	assert.Equal(t, 1, measurements.Rollbacks)
	assert.Equal(t, 2, measurements.Resumes)
	assert.Equal(t, 1, measurements.TransportRebuilds)
}

func TestCollisionAcrossOutageIsReportedApart(t *testing.T) {
	b := newBuilder(t)
	validHistories["a collision spans an outage"](b)
	measurements := measureRun(b)

	assert.Empty(t, measurements.CollisionSettle)
	assert.Equal(t, []int64{21000}, convertToMilliseconds(measurements.CollisionSettleAcrossOutage))
}

func TestOnlyRoomsWithoutOwnerFaultAreUnaffected(t *testing.T) {
	measureWithFaultOf := func(node string) UnaffectedRooms {
		b := newBuilder(t)
		b.recorder.StartFault(history.Fault{Action: history.PauseNode, Node: node})()
		request := b.bob.sendRequest(protocol.ActionMute, "voice")
		b.advance(3 * time.Second)
		b.bob.completeRequest(b.bob.commitRequest(request))
		b.alice.makeChange(protocol.ActionMute, "camera")
		b.bob.dropPackets("microphone")
		return b.finishRun().Measurements.Unaffected
	}
	assert.Zero(t, measureWithFaultOf("node-0"))
	unaffected := measureWithFaultOf("node-9")
	assert.Equal(t, 1, unaffected.RoomCount)
	assert.Equal(t, []int64{3000}, convertToMilliseconds(unaffected.Ack))
	assert.EqualValues(t, 2, unaffected.PacketsLost)
}

// publishTrack takes 300 ms to commit the track. It requests no keyframe.
func (m *member) publishTrack(track protocol.Track) {
	m.requestID++
	request := protocol.Request{ID: m.requestID, Action: protocol.ActionPublish, Track: &track}
	m.record.RecordRequested(request)
	m.send(protocol.ClientMessage{Request: &request})
	m.advance(300 * time.Millisecond)
	m.sources[track.ID] = &source{}
	m.completeRequest(m.commitRequest(request))
	m.negotiateAll()
}

func TestPublishTimeRunsFromTheCallToUsableMediaAtEachPresentSubscriber(t *testing.T) {
	for name, test := range map[string]struct {
		track    protocol.Track
		finish   func(b *builder)
		expected []int64
	}{
		"later joiner": {protocol.Track{Kind: protocol.KindAudio}, func(b *builder) {
			b.join(history.ClientInfo{Identity: "dave"})
		}, []int64{400, 400}},
		"late keyframe": {protocol.Track{Kind: protocol.KindVideo}, func(b *builder) {
			b.setKeyframeRequests(true)
		}, []int64{1400, 1400}},
		"published muted": {protocol.Track{Kind: protocol.KindAudio, Muted: true}, func(b *builder) {
			b.bob.makeChange(protocol.ActionUnmute, "new")
		}, nil},
		"muted before its keyframe": {protocol.Track{Kind: protocol.KindVideo}, func(b *builder) {
			b.bob.makeChange(protocol.ActionMute, "new")
			b.bob.makeChange(protocol.ActionUnmute, "new")
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			b.join(history.ClientInfo{Identity: "carol"}, protocol.Track{ID: "initial", Kind: protocol.KindAudio})
			test.track.ID = "new"
			b.bob.publishTrack(test.track)
			b.advance(time.Second)
			test.finish(b)
			assert.Equal(t, test.expected, convertToMilliseconds(measureRun(b).Publish))
		})
	}
}
