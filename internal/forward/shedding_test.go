package forward

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/overload"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// overloadedRoom is a steppedRoom whose node's controller runs on the virtual clock.
type overloadedRoom struct {
	*steppedRoom
	// pausedTrackIDs is keyed by transport id.
	pausedTrackIDs map[uint64][]string
}

// newOverloadedRoom gives the first microphoneCount participants a microphone instead of a camera.
func newOverloadedRoom(t *testing.T, participantCount, microphoneCount int) *overloadedRoom {
	r := &overloadedRoom{newSteppedRoom(t, participantCount), map[uint64][]string{}}
	r.SetPauseHandler(func(transportID uint64, trackIDs []string) { r.pausedTrackIDs[transportID] = trackIDs })
	convertStream := func(stream *table.Stream) {
		if int(stream.SSRC) < microphoneCount {
			*stream = table.Stream{TrackID: fmt.Sprint(microphone, stream.SSRC), SSRC: 100 + stream.SSRC, PayloadType: 111, Extensions: stream.Extensions}
		}
	}
	for i := range r.entries {
		convertStream(&r.entries[i].Uplinks[0].Stream)
		client := r.participants[i]
		if i < microphoneCount {
			client.sender = client.session.OpenSender(r.entries[i].Uplinks[0].Stream)
		}
		for j := range r.entries[i].Downlinks {
			convertStream(&r.entries[i].Downlinks[j])
		}
	}
	r.connectPeers()
	return r
}

// runWithDelay runs for duration with batches that take delay. The node has spare time if that is 0.
func (r *overloadedRoom) runWithDelay(duration, delay time.Duration) {
	for range duration / (2 * frameInterval) {
		r.advanceTime(2 * frameInterval)
		r.drainSockets()
		if r.router.recordBatchDelay(r.now, delay); delay == 0 {
			r.engine.overload.spareTime += 2 * frameInterval
		}
		r.engine.updateOverload(r.now)
	}
}

// countDeliveries returns how many streams the last participant receives.
func (r *overloadedRoom) countDeliveries() int {
	r.router.nextMaintenanceAt = r.now.Add(frameInterval + time.Millisecond)
	r.drainSockets()
	r.forwardFrames(len(r.participants))
	return r.drainSockets()[len(r.participants)-1] / packetsPerFrame
}

func TestOverloadedNodeShedsVideoThenAudioAndAnnouncesBoth(t *testing.T) {
	const participantCount, microphoneCount, subscriberID = 10, 6, 9
	room := newOverloadedRoom(t, participantCount, microphoneCount)
	for room.engine.Stats().VideoPauses == 0 {
		room.runWithDelay(2*frameInterval, 150*time.Millisecond)
	}
	require.Equal(t, overload.CPU, room.engine.GetOverload().Cause)
	require.True(t, room.engine.IsOverloaded())

	room.runWithDelay(3*time.Second, 150*time.Millisecond)
	require.Equal(t, []string{"camera6", "camera7", "camera8"}, room.pausedTrackIDs[subscriberID])
	require.Zero(t, room.engine.Stats().AudioPauses, "this delay harms less than missing microphones")
	require.Equal(t, microphoneCount, room.countDeliveries())

	room.runWithDelay(3*time.Second, 300*time.Millisecond)
	require.Len(t, room.pausedTrackIDs[subscriberID], participantCount-1-3)
	require.Equal(t, 3, room.countDeliveries())
	require.Positive(t, room.GetUsage().ShedPackets)

	room.runWithDelay(5*time.Second, 0)
	require.Empty(t, room.pausedTrackIDs[subscriberID])
	require.Equal(t, participantCount-1, room.countDeliveries())
	require.Equal(t, overload.None, room.engine.GetOverload().Cause)
}

func TestShedMicrophoneReturnsWhenItIsTheLoudest(t *testing.T) {
	const participantCount, subscriberID, speakerID = 8, 7, 6
	room := newOverloadedRoom(t, participantCount, participantCount)
	room.runWithDelay(3*time.Second, 300*time.Millisecond)
	require.Contains(t, room.pausedTrackIDs[subscriberID], "microphone6")
	room.payload = room.payload[:maxSilentPayloadBytes]
	for range 10 {
		room.router.peers[peerKey{transportID: speakerID}].speech.AddLevel(room.now, 0)
		room.runWithDelay(2*frameInterval, 300*time.Millisecond)
	}
	require.NotContains(t, room.pausedTrackIDs[subscriberID], "microphone6")
	require.Len(t, room.pausedTrackIDs[subscriberID], participantCount-1-3)
}

func TestSheddingDoesNotAllocate(t *testing.T) {
	room := newOverloadedRoom(t, 8, 6)
	room.runWithDelay(4*time.Second, 300*time.Millisecond)
	for _, p := range room.router.peers {
		p.nextReportAt = room.now.Add(time.Hour) // Reports allocate, once per second.
	}
	require.Zero(t, testing.AllocsPerRun(20, func() {
		room.advanceTime(2 * frameInterval)
		room.engine.updateOverload(room.now)
	}))
}

func TestBacklogIsProcessedInParts(t *testing.T) {
	const participantCount, partCount = 40, 3
	room := newSteppedRoom(t, participantCount)
	room.transportCount.Store(participantCount)
	for range partCount * maxBatchOutputCount / participantCount {
		room.next.datagrams = append(room.next.datagrams, datagram{arrivedAt: time.Now().Add(-time.Minute), data: []byte{0}})
	}
	room.next.datagrams[len(room.next.datagrams)-maxBatchOutputCount/participantCount].arrivedAt = time.Now().Add(time.Minute)
	room.run(room.worker)
	require.EqualValues(t, partCount*maxBatchOutputCount/participantCount, room.engine.Stats().Drops.Unauthenticated)
	require.False(t, room.router.shedding.backlog.IsLate(), "the last part was on time")
}

func TestIdleTCPConnectionIsNoBacklog(t *testing.T) {
	now := time.Now()
	received := datagram{arrivedAt: now, socketEmptyAt: now.Add(-time.Second)}
	require.Equal(t, time.Second, received.getAge(now))
	received.source.tcp = &tcpConnection{}
	require.Zero(t, received.getAge(now))
}

// The dispatcher reads the port less often while all media uses TCP.
func TestIdleDispatcherHasSpareTime(t *testing.T) {
	engine, now := newSteppedRoom(t, 0).engine, time.Now()
	const readCount = 40
	for range readCount {
		now = now.Add(idleReadInterval)
		engine.pollOverload(now, engine.dispatcher.getReadInterval(now))
	}
	require.GreaterOrEqual(t, engine.overload.spareTime, readCount*idleReadInterval)
}

func TestSmallLinkShedsTheQuietestMicrophones(t *testing.T) {
	const participantCount, subscriberID = 8, 7
	room := newOverloadedRoom(t, participantCount, participantCount)
	client, subscriber := room.participants[subscriberID], room.router.peers[peerKey{transportID: subscriberID}]
	var arrivedAt time.Time
	runOnLink := func(duration time.Duration, bitrate float64) {
		for range duration / frameInterval * participantCount {
			room.forwardFrames(1)
			room.readDatagrams(client, func(data []byte) {
				if room.now.After(arrivedAt) {
					arrivedAt = room.now
				}
				arrivedAt = arrivedAt.Add(time.Duration(float64(8*len(data)) / bitrate * float64(time.Second)))
				if _, err := client.header.Unmarshal(data); err == nil && transport.Classify(data) == transport.SRTP {
					client.recorder.RecordArrival(arrivedAt, binary.BigEndian.Uint16(client.header.GetExtension(transportSequenceID)))
				}
			})
			if client.recorder.IsFeedbackDue() {
				previousLimit := subscriber.session.Estimator.Limit()
				subscriber.session.Estimator.ReceiveFeedback(room.now, client.recorder.AppendFeedback(nil, 0, 0))
				subscriber.applyLimit(previousLimit)
			}
		}
	}
	room.drainSockets()
	runOnLink(2*time.Second, 20e6)
	require.Empty(t, room.pausedTrackIDs[subscriberID])
	runOnLink(5*time.Second, 800e3) // A microphone of this room has 165 kbit/s.
	require.Len(t, room.pausedTrackIDs[subscriberID], 3)
	require.Len(t, room.pausedTrackIDs, 1, "the other subscribers lose nothing")
	runOnLink(5*time.Second, 20e6)
	require.Empty(t, room.pausedTrackIDs[subscriberID])
}

func TestProbeOfTheNodesLinkPadsInProportionToWithheldMedia(t *testing.T) {
	room := newSteppedRoom(t, 2)
	room.connectPeers()
	room.router.nextMaintenanceAt = room.now.Add(time.Hour)
	room.router.shedding.directive.PaddingShares = overload.Traffic{Audio: 0.1, Video: 2}
	const withheldBitrate = 1e6
	room.router.peers[peerKey{transportID: 1}].shedding.withheldBitrate = withheldBitrate
	room.drainSockets()
	var paddingBits [2]int
	for range 2 * time.Second / frameInterval {
		room.forwardFrames(1)
		for index, client := range room.participants {
			room.readDatagrams(client, func(data []byte) {
				if transport.Classify(data) == transport.STUN {
					paddingBits[index] += 8 * len(data)
				}
			})
		}
	}
	require.Zero(t, paddingBits[0])
	require.InEpsilon(t, 2.1*withheldBitrate, paddingBits[1], 0.1)
}

func TestOverflowingLinkGetsNoRepairOfVideo(t *testing.T) {
	for isSuspended, expectedCount := range map[bool]int{false: 1, true: 0} {
		room, d := startCachedStream(t)
		room.router.shedding.directive.SuspendsVideoRepairs = isSuspended
		d.retransmitPacket(0, false)
		require.EqualValues(t, expectedCount, room.engine.Stats().Retransmissions)
	}
}

func TestOverloadedNodeLimitsACameraBeforeItPausesAny(t *testing.T) {
	room := newOverloadedRoom(t, 3, 0)
	publisher := room.router.peers[peerKey{transportID: 1}]
	getAnnouncedBitrate := func() float64 {
		return float64(publisher.appendBitrateLimit(nil)[0].(*rtcp.ReceiverEstimatedMaximumBitrate).Bitrate)
	}
	room.payload[1], room.timestamp = 1, 3000 // The following frames are no keyframes.
	room.runWithDelay(3*time.Second, 0)
	configuredBitrate := getAnnouncedBitrate()
	room.runWithDelay(800*time.Millisecond, 150*time.Millisecond)
	require.InDelta(t, 100_000, getAnnouncedBitrate(), 0, "40% of this camera is below the lowest limit")
	room.runWithDelay(5*time.Second, 0)
	require.InDelta(t, configuredBitrate, getAnnouncedBitrate(), 0)
	require.Zero(t, room.engine.Stats().VideoPauses)
}

func TestScarceStandbyRefusesCopiesUnlessItHedges(t *testing.T) {
	for _, isHedging := range []bool{false, true} {
		room := newStandbyRoom(t)
		speaker := room.router.peers[peerKey{transportID: speakerIndex}]
		if room.router.shedding.directive.RefusesCopies = true; isHedging {
			room.router.hedgeAudio(50 * time.Millisecond)
		}
		speaker.refuseCopiesIfScarce()
		speaker.refuseCopiesIfScarce()
		speaker.sendQueue(room.worker)
		room.worker.flushDatagrams()
		refusalCount := 0
		room.readDatagrams(room.participants[speakerIndex], func(data []byte) {
			if feedback, _ := room.participants[speakerIndex].session.ReceiveRTCP(room.now, data, new(transport.Plaintext)); feedback.RefusesCopies {
				refusalCount++
			}
		})
		require.Equal(t, map[bool]int{false: 1, true: 0}[isHedging], refusalCount)
	}
}

func TestStandbyReportsItsClientsAsSoonAsItsOwnerIsLate(t *testing.T) {
	room := newStandbyRoom(t)
	room.sendCopies(10)
	require.Zero(t, room.router.shedding.report.Clients)
	room.router.nextMaintenanceAt = room.now.Add(time.Hour)
	room.markScheduled() // Otherwise a worker of the pool runs the task too.
	room.HedgeAudio(50 * time.Millisecond)
	room.runBatch(room.next.tasks...)
	require.Equal(t, overload.ClientCounts{Hedged: len(room.participants)}, room.router.shedding.report.Clients)
}
