package forward

import (
	"encoding/binary"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/overload"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const advancePayloadType = 127

var moveSeedCount = flag.Uint64("move-seeds", 6, "the number of random schedules of moves")

// requireUninterrupted requires that fault and the following second cost no packet and no keyframe request.
func (s *moveSimulation) requireUninterrupted(fault func()) {
	s.t.Helper()
	p, firstAudio := s.publisher, s.publisher.audioCount
	requestCount := p.keyframeRequestCount
	var jumpCounts []int
	for _, subscriber := range s.subscribers {
		jumpCounts = append(jumpCounts, subscriber.jumpCount)
	}
	fault()
	s.runFor(time.Second)
	require.Equal(s.t, requestCount, p.keyframeRequestCount, "keyframe requests")
	for index, subscriber := range s.subscribers {
		require.Equal(s.t, jumpCounts[index], subscriber.jumpCount, "gaps in the video")
		for number := firstAudio; number < p.audioCount-10; number++ {
			require.True(s.t, subscriber.audio[number], "the audio packet %d of %d is lost", number, p.audioCount)
		}
	}
	s.requirePlaying()
}

// requirePlaying requires that every subscriber gets audio and decodes video.
func (s *moveSimulation) requirePlaying() {
	s.t.Helper()
	for index, subscriber := range s.subscribers {
		frameCount, audioCount := subscriber.frameCount, len(subscriber.audio)
		s.runFor(400 * time.Millisecond)
		require.Greater(s.t, subscriber.frameCount, frameCount, "subscriber %d decodes no frame", index)
		require.Greater(s.t, len(subscriber.audio), audioCount, "subscriber %d gets no audio", index)
	}
}

// crashAndTakeOver activates the standby after detectionTime.
func (s *moveSimulation) crashAndTakeOver(detectionTime time.Duration) {
	s.crashReplica(s.active)
	s.runFor(detectionTime)
	s.takeOver()
}

// prepareNextMove returns once a new standby has all streams, which takes a report on audio.
func (s *moveSimulation) prepareNextMove() {
	s.addStandby()
	s.runFor(6 * time.Second)
}

func TestSuccessiveTakeoversContinueEverySimulcastLayer(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180, 360, 0)
	for _, detectionTime := range []time.Duration{60 * time.Millisecond, 260 * time.Millisecond, 840 * time.Millisecond, 1800 * time.Millisecond} {
		s.requireUninterrupted(func() { s.crashAndTakeOver(detectionTime) })
		require.EqualValues(t, 6, s.getCounts().ContinuedStreams)
		s.prepareNextMove()
	}
	for index, subscriber := range s.subscribers {
		require.EqualValues(t, 180<<index, subscriber.height)
		require.Len(t, subscriber.streams, 2, "no SSRC has been replaced")
		require.GreaterOrEqual(t, subscriber.audit.CountRolloverCounters(), 5)
	}
	s.setPreference(0, table.Preference{MaxHeight: 720})
	s.runFor(time.Second)
	require.EqualValues(t, 720, s.subscribers[0].height, "the standby knows the layers' order and heights")
	require.Zero(t, s.subscribers[0].jumpCount)
}

func TestPreviousReplicaThatKeepsRunningDisturbsNothing(t *testing.T) {
	t.Parallel()
	for name, pauseDuration := range map[string]time.Duration{"planned move": 0, "pause": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			s := newMoveSimulation(t, 1, 180, 0)
			s.requireUninterrupted(func() {
				s.active.isPaused = pauseDuration > 0
				s.runFor(pauseDuration)
				previous := s.takeOver()
				s.runFor(pauseDuration)
				previous.isPaused = false
				// A restored store lets it win the same epoch, and its keyframe requests follow the fence.
				s.schedule(300*time.Millisecond, func() {
					previous.ReceiveClaim(1)
					previous.queueTask(func() { previous.router.peers[peerKey{}].requestUplinkKeyframes() })
				})
			})
		})
	}
}

func TestReplacedStandbyCostsNothing(t *testing.T) {
	t.Parallel()
	for name, expectedEpoch := range map[string]int64{"alive": 1, "closed": 1, "dead": 2} {
		t.Run(name, func(t *testing.T) {
			s := newMoveSimulation(t, 1, 180, 0)
			s.requireUninterrupted(func() {
				switch name {
				case "dead":
					s.crashReplica(s.standby)
				case "closed":
					s.standby.Close()
				}
				s.prepareNextMove()
			})
			require.Equal(t, expectedEpoch, s.epoch, "only a standby that cannot release its grants needs a claim")
			s.requireUninterrupted(func() { s.crashAndTakeOver(60 * time.Millisecond) })
		})
	}
}

func TestSilentStandbyIsLeftBeforeTheNumbersEnd(t *testing.T) {
	t.Parallel()
	for isHung, duration := range map[bool]time.Duration{false: 3 * time.Second, true: 60 * time.Second} {
		s := newMoveSimulation(t, 1, 0)
		s.requireUninterrupted(func() {
			if s.crashReplica(s.standby); isHung {
				s.active.router.mirror.standby.Send = func(MirrorCall) {}
			}
			s.runFor(duration)
		})
		require.EqualValues(t, 2, s.getCounts().Reclaims)
	}
}

func TestWithoutTheStoreAStreamContinuesOnANewSSRC(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 0)
	s.isStoreDown = true
	s.crashReplica(s.standby)
	s.runFor(60 * time.Second)
	s.requirePlaying()
	require.Len(t, s.subscribers[0].streams, 3)
	require.Len(t, s.subscribers[0].audio, int(s.publisher.audioCount)-3, "only the audio in flight is missing")
}

func TestBlockedPageMovesWithoutItsVote(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 0)
	s.isPageBlocked = true
	s.requireUninterrupted(func() {
		s.crashAndTakeOver(260 * time.Millisecond)
		s.runFor(15 * time.Second)
		s.isPageBlocked = false
		s.runFor(20 * time.Second)
	})
}

func TestOutageIsNotResentAcrossAMute(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 0)
	s.active.isCutOff = true
	s.setMuted(true)
	s.runFor(100 * time.Millisecond)
	s.setMuted(false)
	s.crashAndTakeOver(60 * time.Millisecond)
	s.runFor(time.Second)
	s.requirePlaying()
	require.Zero(t, s.getCounts().ContinuedStreams)
}

func TestOutageIsNotResentUnlessItWasPermittedAndUnmuted(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(s *moveSimulation){
		"the standby's permit has lapsed": func(s *moveSimulation) {
			s.standby.permit.period.Store(&permitPeriod{start: s.now.Add(simulationStep), deadline: s.now.Add(time.Hour)})
		},
		"the standby's table lacks a mute": func(s *moveSimulation) {
			unmuted := cloneTable(s.active.table)
			s.setMuted(true)
			s.runFor(3 * simulationStep)
			s.active.table = unmuted
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMoveSimulation(t, 1, 0)
			prepare(s)
			s.takeOver()
			s.runFor(simulationStep)
			require.EqualValues(t, 2, s.getCounts().InheritedTransports)
			for _, u := range s.active.router.peers[peerKey{}].uplinks {
				require.Nil(t, u.outage)
			}
		})
	}
}

func TestSubscriptionAfterATakeoverGetsNoAudioOfTheOutage(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180, 180)
	s.commitEvent(func(entries []table.Transport) { entries[2].Downlinks = nil })
	s.runFor(time.Second)
	outageStart := s.publisher.audioCount
	s.crashAndTakeOver(800 * time.Millisecond)
	s.runFor(simulationStep)
	outageEnd := s.publisher.audioCount
	s.commitEvent(func(entries []table.Transport) {
		entries[2].Downlinks = []table.Stream{{TrackID: microphone, SSRC: entries[2].FirstSSRC, PayloadType: 111, Extensions: entries[1].Downlinks[0].Extensions}}
	})
	s.runFor(time.Second)
	for number := outageStart; number < outageEnd; number++ {
		require.True(t, s.subscribers[0].audio[number])
		require.False(t, s.subscribers[1].audio[number])
	}
	require.True(t, s.subscribers[1].audio[outageEnd+20])
}

func TestStandbyLeavesAPinThatTheOwnerHasSkipped(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	s.active.isCutOff = true
	s.setPreference(0, table.Preference{MaxHeight: 720})
	s.runFor(700 * time.Millisecond)
	require.EqualValues(t, 1, s.getCounts().Skips)
	s.active.table.Transports[1].Preferences.Default.MaxHeight = 180
	s.crashAndTakeOver(60 * time.Millisecond)
	s.runFor(1500 * time.Millisecond)
	s.requirePlaying()
}

func TestSkipKeepsTheTimestampsOfAudio(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	s.active.isCutOff = true
	for _, isMuted := range []bool{true, false} {
		s.setMuted(isMuted)
		s.runFor(300 * time.Millisecond)
	}
	stream := s.subscribers[0].streams[201]
	newest := stream.contents[stream.highestNumber]
	require.Greater(t, newest.SequenceNumber, uint16(8000))
	require.Equal(t, 960*binary.BigEndian.Uint32(newest.Payload), newest.Timestamp)
}

func TestStandbyContinuesTheClocksAndTransportWideNumbers(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	s.publisher.sendPackets(&rtcp.SenderReport{SSRC: simulatedAudioSSRC, NTPTime: 1 << 40, RTPTime: 5})
	s.runFor(1200 * time.Millisecond)
	previous := s.takeOver()
	s.runFor(simulationStep)
	getClock := func(r *simulatedReplica) rtpstream.ClockSnapshot {
		return r.router.peers[peerKey{}].uplinks[simulatedAudioSSRC].GetClockSnapshot(s.now)
	}
	getNextNumber := func(r *simulatedReplica) uint64 {
		return r.router.peers[peerKey{transportID: 1}].session.Estimator.GetNextNumber()
	}
	require.NotZero(t, getClock(previous).NTPTime)
	require.Equal(t, getClock(previous), getClock(s.active))
	require.Greater(t, getNextNumber(s.active), getNextNumber(previous))
}

func TestLayerGetsNoReportBeforeTheStandbyHasItsBinding(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	p, stream := s.active.router.peers[peerKey{}], s.publisher.streams[firstLayerSSRC]
	p.bindings.changedAt, p.nextReportAt = s.now, s.now.Add(MirrorInterval)
	s.runFor(MirrorInterval / 2) // An earlier report may be in flight.
	stream.isReported = false
	s.runFor(3 * MirrorInterval)
	require.False(t, stream.isReported)
	s.runFor(2 * time.Second)
	require.True(t, stream.isReported)
}

func TestReducedFrameRateRestartsAtOneKeyframe(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180, 180)
	s.active.table.Transports[1].InheritedLimit = table.InheritedLimit{Epoch: 1, Bitrate: 55_000}
	s.active.applyTable()
	s.runFor(500 * time.Millisecond)
	d := s.active.router.peers[peerKey{transportID: 1}].downlinks[200]
	require.True(t, !d.IsWaiting() && !d.ForwardsEveryFrame())
	s.active.table.Transports[1].InheritedLimit = table.InheritedLimit{}

	requestCount := s.publisher.keyframeRequestCount
	s.publisher.streams[firstLayerSSRC].needsKeyframe = true // Both replicas get this keyframe, but only one may forward it.
	s.runFor(2*simulatedDelay + 2*simulationStep)
	s.crashAndTakeOver(60 * time.Millisecond)
	s.runFor(500 * time.Millisecond)
	require.True(t, s.active.router.peers[peerKey{transportID: 1}].session.Estimator.IsLimited())
	s.requirePlaying()
	require.Equal(t, requestCount+1, s.publisher.keyframeRequestCount)
	require.Equal(t, []int{1, 0}, []int{s.subscribers[0].jumpCount, s.subscribers[1].jumpCount})
}

func TestLowerFrameRateWaitsForASlowStandbyWithoutAKeyframe(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	d := s.active.router.peers[peerKey{transportID: 1}].downlinks[200]
	s.requireUninterrupted(func() {
		s.active.isCutOff = true
		for step := range 7 {
			s.active.table.Transports[1].InheritedLimit = table.InheritedLimit{Epoch: int64(step), Bitrate: 55_000}
			s.active.applyTable()
			s.runFor(MirrorInterval)
			s.active.isCutOff = false
			require.True(t, d.ForwardsEveryFrame() || step > 3, "the pin lasts until the repeated message")
		}
		require.False(t, d.ForwardsEveryFrame())
	})
	require.Zero(t, s.getCounts().Holds)
}

func TestLossBeforeTheCheckpointIsFetchedOrReplacedAtOnce(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 0)
	subscriber, lostNumbers := s.subscribers[0], map[uint32][2]byte{}
	subscriber.isLost = func(datagram []byte) bool {
		ssrc := transport.ReadSSRC(datagram)
		if _, found := lostNumbers[ssrc]; !found {
			lostNumbers[ssrc] = [2]byte(datagram[2:])
		}
		return lostNumbers[ssrc] == [2]byte(datagram[2:])
	}
	s.runFor(300 * time.Millisecond)
	subscriber.isLost = nil
	s.crashAndTakeOver(60 * time.Millisecond)
	s.runFor(400 * time.Millisecond)
	require.Equal(t, 1, subscriber.jumpCount, "the keyframe precedes the subscriber's own request")
	require.Len(t, subscriber.audio, int(s.publisher.audioCount)-3)
}

func TestTakeoverSendsTwoFlightsOfAdvancePacketsPerStream(t *testing.T) {
	t.Parallel()
	s, advanceCount := newMoveSimulation(t, 1, 0), 0
	s.subscribers[0].isLost = func(datagram []byte) bool {
		if datagram[1] == advancePayloadType {
			advanceCount++
		}
		return datagram[1] == advancePayloadType && advanceCount == 2
	}
	s.requireUninterrupted(func() { s.crashAndTakeOver(60 * time.Millisecond) })
	require.Equal(t, 3*(2+3), advanceCount, "the video's first flight is doubled")
}

func TestLostAdvanceLeadsToANewSSRC(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 0)
	s.subscribers[0].isLost = func(datagram []byte) bool { return datagram[1] == advancePayloadType }
	s.crashAndTakeOver(60 * time.Millisecond)
	s.runFor(7 * time.Second)
	s.requirePlaying()
	require.Len(t, s.subscribers[0].streams, 4)
}

func TestClosedStreamLeavesItsGrant(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	streams := s.active.table.Transports[1].Downlinks
	for _, test := range []struct {
		closedFor         time.Duration
		expectedSSRCCount int
	}{{time.Second, 2}, {closedGrantRetention + time.Second, 4}} {
		s.commitEvent(func(entries []table.Transport) { entries[1].Downlinks = nil })
		s.runFor(test.closedFor)
		require.Len(t, s.active.router.peers[peerKey{transportID: 1}].mirror.ListStreams(), 4-test.expectedSSRCCount)
		s.commitEvent(func(entries []table.Transport) { entries[1].Downlinks = streams })
		s.runFor(time.Second)
		s.requirePlaying()
		require.Len(t, s.subscribers[0].streams, test.expectedSSRCCount)
	}
}

func TestDeactivatedReplicaKeepsOnlyTheTransportsThatDidNotMove(t *testing.T) {
	t.Parallel()
	for _, isMoved := range []bool{false, true} {
		s := newMoveSimulation(t, 1, 180)
		previous := s.active
		previous.table.Activation = table.Activation{}
		previous.applyTable()
		s.runFor(100 * time.Millisecond)
		if previous.table.Activation.Epoch = 1; isMoved {
			s.takeOver()
		} else {
			s.standby.table.Activation = table.Activation{Epoch: 2}
			s.standby.applyTable()
		}
		previous.table.Activation = table.Activation{}
		s.runFor(2 * time.Second)
		require.Equal(t, isMoved, previous.failedCount > 0)
		require.Equal(t, !isMoved, previous.router.peers[peerKey{transportID: 1}].mirror.HasRemainder())
	}
}

func TestPausedVideoStaysPausedAndCausesNoKeyframe(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180, 180)
	s.active.table.Transports[2].InheritedLimit = table.InheritedLimit{Epoch: 1, Bitrate: 30_000}
	s.active.applyTable()
	s.runFor(2 * MirrorInterval)
	isPaused := func() bool { return s.active.router.peers[peerKey{transportID: 2}].downlinks[200].isPaused }
	require.True(t, isPaused())
	s.active.table.Transports[2].InheritedLimit = table.InheritedLimit{}
	requestCount := s.publisher.keyframeRequestCount
	s.crashAndTakeOver(60 * time.Millisecond)
	for range 30 {
		s.runFor(simulationStep)
		require.True(t, isPaused())
	}
	require.Equal(t, requestCount, s.publisher.keyframeRequestCount)
}

func TestTakeoverRightAfterAnEventContinuesTheStreams(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	s.runFor(2 * simulationStep)
	s.requireUninterrupted(func() {
		s.commitEvent(func([]table.Transport) {})
		s.runFor(simulationStep)
		s.crashAndTakeOver(60 * time.Millisecond)
	})
}

// overloadReplica gives r the directive of a node that has begun to shed video. It lasts until the controller is reset.
func (s *moveSimulation) overloadReplica(r *simulatedReplica) {
	room := newOverloadedRoom(s.t, 10, 6)
	for room.engine.Stats().VideoPauses == 0 {
		room.runWithDelay(2*frameInterval, time.Second)
	}
	r.engine.overload.controller = room.engine.overload.controller
}

func TestOverloadedStandbyResendsOnlyAudio(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	s.overloadReplica(s.standby)
	s.crashAndTakeOver(260 * time.Millisecond)
	s.runFor(time.Second)
	require.EqualValues(t, 1, s.getCounts().RestartedStreams)
	require.Len(t, s.subscribers[0].audio, int(s.publisher.audioCount)-3)
}

// A large takeover makes a node reduce its cameras and ration its repairs, however much capacity it has.
func TestPrecautionsOfATakeoverDoNotDelayItsOutage(t *testing.T) {
	t.Parallel()
	s, advanceCount := newMoveSimulation(t, 1, 0), 0
	controller := &s.standby.engine.overload.controller
	controller.Update(s.now.Add(-overload.UpdateInterval), overload.NodeSample{SpareTime: time.Hour})
	controller.ReportRoom(s.now, 1000, overload.RoomReport{Clients: overload.ClientCounts{Served: 500, Hedged: 500}})
	controller.Update(s.now, overload.NodeSample{SentPackets: 10_000, HedgedPackets: 10_000, SpareTime: 2 * time.Hour})
	require.True(t, controller.GetDirective().RationsRepairs)
	require.Positive(t, controller.GetDirective().VideoReduction)

	const lostCount = 12
	lostNumbers := map[[2]byte]bool{}
	s.subscribers[0].isLost = func(datagram []byte) bool {
		if datagram[1] == advancePayloadType {
			advanceCount++
			return false
		}
		number := [2]byte(datagram[2:])
		isLost := advanceCount > 0 && transport.ReadSSRC(datagram) == 200 && len(lostNumbers) < lostCount && !lostNumbers[number]
		if isLost {
			lostNumbers[number] = true
		}
		return isLost
	}
	s.requireUninterrupted(func() { s.crashAndTakeOver(260 * time.Millisecond) })
	require.Equal(t, 3*(2+3), advanceCount, "the video's first flight is doubled")
}

func TestOutageIsPacedForASubscriberWhosePathHasQueued(t *testing.T) {
	t.Parallel()
	var largestBursts [2]int
	for index := range largestBursts {
		s, counts := newMoveSimulation(t, 1, 0), map[time.Time]int{}
		s.active.router.peers[peerKey{transportID: 1}].session.Estimator.RestoreBurstCapacity(congestion.BurstCapacity{Bitrate: 1, HasQueued: index == 1})
		s.runFor(1200 * time.Millisecond)
		s.subscribers[0].isLost = func(datagram []byte) bool {
			if datagram[1] != advancePayloadType && transport.ReadSSRC(datagram) == 200 {
				counts[s.now]++
				largestBursts[index] = max(largestBursts[index], counts[s.now])
			}
			return false
		}
		s.requireUninterrupted(func() { s.crashAndTakeOver(260 * time.Millisecond) })
	}
	require.Less(t, 3*largestBursts[1], largestBursts[0])
}

func TestOverloadedOwnerPostponesItsReclaim(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180)
	s.overloadReplica(s.active)
	s.crashReplica(s.standby)
	s.addStandby()
	s.runFor(10 * time.Second)
	require.EqualValues(t, 1, s.epoch)
	s.active.engine.overload.controller = overload.Controller{}
	s.runFor(time.Second)
	require.EqualValues(t, 2, s.getCounts().Reclaims)
}

func TestLargeStateIsMirroredInSeveralMessages(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 180, 180, 180)
	before := s.getCounts()
	for index := range s.active.table.Transports {
		s.active.table.Transports[index].Signaling = append([]byte{byte(index)}, make([]byte, 300_000)...)
	}
	s.active.applyTable()
	s.runFor(3 * MirrorInterval)
	require.GreaterOrEqual(t, s.getCounts().Messages-before.Messages, uint64(len(s.clients)))
	for _, inheritable := range s.standby.inheritable {
		require.Len(t, inheritable.Signaling, 300_001)
	}
	s.requireUninterrupted(func() { s.crashAndTakeOver(60 * time.Millisecond) })
}

// takeRandomAction includes the faults after which a keyframe or a new SSRC is expected. The clients' audits hold throughout.
func (s *moveSimulation) takeRandomAction() {
	random, subscriberIndex := s.random, s.random.IntN(len(s.subscribers))
	switch action := random.IntN(20); {
	case action < 4:
		s.setPreference(subscriberIndex, table.Preference{MaxHeight: 180 << random.IntN(3), Hidden: random.IntN(6) == 0})
	case action < 7:
		s.setMuted(random.IntN(3) == 0)
	case action < 9:
		s.active.table.Transports[1+subscriberIndex].InheritedLimit = table.InheritedLimit{Epoch: random.Int64(), Bitrate: float64(60_000 + random.IntN(300_000))}
		s.active.applyTable()
	case action < 10:
		lossPercent := 5 * random.IntN(2)
		s.subscribers[subscriberIndex].isLost = func([]byte) bool { return random.IntN(100) < lossPercent }
	case action < 12:
		s.active.isCutOff = !s.active.isCutOff && random.IntN(2) == 0
	case action < 13:
		s.isStoreDown, s.isPageBlocked = random.IntN(4) == 0, random.IntN(4) == 0
	case s.standby == nil || action < 14:
		if s.standby != nil && random.IntN(2) == 0 {
			s.crashReplica(s.standby)
		}
		s.addStandby()
	case s.canTakeOver():
		s.takeOverFromRandomFault()
	}
}

func (s *moveSimulation) takeOverFromRandomFault() {
	previous, epoch := s.active, s.epoch
	previous.isPaused = s.random.IntN(3) > 0
	if s.runFor(time.Duration(s.random.IntN(60)) * simulationStep); !s.canTakeOver() {
		previous.isPaused = false
		return
	}
	s.takeOver()
	s.schedule(time.Duration(s.random.IntN(200))*simulationStep, func() { previous.isPaused = false })
	if s.random.IntN(4) == 0 {
		s.schedule(time.Second, func() { previous.ReceiveClaim(epoch) })
	}
	s.schedule(3*time.Second, func() { s.crashReplica(previous) })
}

func TestRandomMovesPassTheAudit(t *testing.T) {
	t.Parallel()
	for seed := range *moveSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newMoveSimulation(t, seed, 180, 0)
			if s.hasStalePositions = true; seed%2 == 1 {
				s.voteByChallenges()
			}
			for range 80 {
				s.takeRandomAction()
				s.runFor(time.Duration(1+s.random.IntN(10)*s.random.IntN(15)) * simulationStep)
			}
			s.isStoreDown, s.isPageBlocked, s.active.isCutOff = false, false, false
			for index, subscriber := range s.subscribers {
				subscriber.isLost = nil
				s.setPreference(index, table.Preference{})
				s.active.table.Transports[1+index].InheritedLimit = table.InheritedLimit{Bitrate: 10e6}
			}
			s.setMuted(false)
			s.runFor(8 * time.Second)
			if !s.isSplit {
				s.requirePlaying()
			}
		})
	}
}
