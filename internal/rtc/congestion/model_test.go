package congestion

import (
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/pacing"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	audioBytes, microphoneCount = 116, 12
	videoBytes, cameraCount     = 661, 24
	paddingBytes                = 1000
	// rtpOverheadBytes is the difference between a datagram and its payload.
	rtpOverheadBytes = 36
	// keyframeFactor is the size of a keyframe in frames.
	keyframeFactor = 5
)

var modelPayload [1500]byte

// modelLoad is what one subscriber receives.
type modelLoad struct {
	microphoneCount, cameraCount int
	// A frame has framePacketCount datagrams of videoBytes.
	framePacketCount, videoBytes int
	frameIntervalMilliseconds    int64
}

var (
	// classLoad is a 40-person class of 4.6 Mbit/s.
	classLoad = modelLoad{microphoneCount, cameraCount, 2, videoBytes, 67}
	// groupLoad is three cameras of 0.5 Mbit/s, and cameraLoad one of 1.5 Mbit/s.
	groupLoad  = modelLoad{3, 3, 2, 1080, 33}
	cameraLoad = modelLoad{1, 1, 5, 1220, 33}
)

func (l modelLoad) computeAudioBitrate() float64 {
	return float64(8 * (audioBytes + packetOverheadBytes) * 50 * l.microphoneCount)
}

func (l modelLoad) computeCameraBitrate() float64 {
	return float64(8000*(l.videoBytes+packetOverheadBytes)*l.framePacketCount) / float64(l.frameIntervalMilliseconds)
}

type modelCamera struct {
	sender                  rtpstream.Sender
	nextIndex               uint64
	isPaused, needsKeyframe bool
}

// modelLink sends a load to one subscriber through a drop-tail queue, on a virtual clock.
type modelLink struct {
	load                    modelLoad
	bitrate, loss           float64
	delay, jitter, maxQueue time.Duration
	// stalledUntil delays the receiver's reading.
	stalledUntil time.Time
	// senderStalls delay a packet after its send time is recorded. receiverStalls delay it before and after
	// the propagation delay, as in a process that emulates its link.
	senderStalls, receiverStalls stallSchedule
	// rival, if set, replaces estimator.
	rival rivalEstimator

	random                 *rand.Rand
	now, idleAt, arrivalAt time.Time
	estimator              Estimator
	backoff                layers.PauseBackoff
	pacer                  pacing.Pacer
	recorder               Recorder
	cameras                []modelCamera
	events                 map[int64][]func()
	counts                 linkCounts
}

type rivalEstimator interface {
	recordSend(sequenceNumber uint16, byteCount int)
	receiveFeedback(message []byte)
	getLimit() float64
	advanceClock(step time.Duration)
}

// linkCounts has in playingSum the playing cameras of each millisecond.
type linkCounts struct{ audioSent, audioLost, minPlaying, maxPlaying, playingSum, pauseCount, paddingCount int }

func newModelLink(bitrate float64, maxQueue time.Duration) *modelLink {
	return newLoadedLink(classLoad, bitrate, maxQueue)
}

func newLoadedLink(load modelLoad, bitrate float64, maxQueue time.Duration) *modelLink {
	return &modelLink{
		load: load, bitrate: bitrate, delay: 40 * time.Millisecond, maxQueue: maxQueue, cameras: make([]modelCamera, load.cameraCount),
		random: rand.New(rand.NewPCG(1, 2)), now: startTime, events: map[int64][]func(){}, estimator: Estimator{CanPad: true},
	}
}

func (l *modelLink) scheduleEvent(at time.Time, event func()) {
	millisecond := max(at.UnixMilli(), l.stalledUntil.UnixMilli())
	l.events[millisecond] = append(l.events[millisecond], event)
}

// transmitDatagram returns when the receiver reads a datagram. Jitter keeps the order.
func (l *modelLink) transmitDatagram(byteCount int) (readAt time.Time, isDelivered bool) {
	sentAt := l.senderStalls.getResumeTime(l.now)
	queueDelay := max(l.idleAt.Sub(sentAt), 0)
	if queueDelay > l.maxQueue || l.random.Float64() < l.loss {
		return time.Time{}, false
	}
	l.idleAt = sentAt.Add(queueDelay + time.Duration(float64(8*(byteCount+packetOverheadBytes))/l.bitrate*float64(time.Second)))
	arrivalAt := l.receiverStalls.getResumeTime(l.idleAt).Add(l.delay + time.Duration(l.random.Float64()*float64(l.jitter)))
	if arrivalAt.After(l.arrivalAt) {
		l.arrivalAt = arrivalAt
	}
	return l.receiverStalls.getResumeTime(l.arrivalAt), true
}

func (l *modelLink) sendPacket(byteCount int) (isDelivered bool) {
	sequenceNumber := l.estimator.RecordSend(l.now, byteCount)
	if l.rival != nil {
		l.rival.recordSend(sequenceNumber, byteCount+packetOverheadBytes)
	}
	readAt, isDelivered := l.transmitDatagram(byteCount)
	if isDelivered {
		l.scheduleEvent(readAt, func() { l.receivePacket(sequenceNumber) })
	}
	return isDelivered
}

func (l *modelLink) receivePacket(sequenceNumber uint16) {
	for l.recorder.RecordArrival(l.now, sequenceNumber); l.recorder.IsFeedbackDue(); {
		message := l.recorder.AppendFeedback(nil, 1, 2)
		if l.random.Float64() < l.loss {
			continue
		}
		l.scheduleEvent(l.now.Add(l.delay), func() {
			if l.rival != nil {
				l.rival.receiveFeedback(message)
			} else {
				l.estimator.ReceiveFeedback(l.now, message)
			}
		})
	}
}

func (l *modelLink) getLimit() float64 {
	if l.rival != nil {
		return l.rival.getLimit()
	}
	return l.estimator.Limit()
}

// allocateBandwidth chooses the cameras that play, as a node does.
func (l *modelLink) allocateBandwidth() {
	streams := make([]layers.Stream, len(l.cameras))
	for i := range l.cameras {
		streams[i] = layers.Stream{SSRC: uint32(i), Bitrate: l.load.computeCameraBitrate(), IsPaused: l.cameras[i].isPaused}
	}
	requirements := l.backoff.AllocateStreams(l.now, l.getLimit(), l.load.computeAudioBitrate(), streams)
	for _, stream := range streams {
		camera := &l.cameras[stream.SSRC]
		if stream.IsPaused && !camera.isPaused {
			camera.needsKeyframe = true
			l.pacer.PauseStream(&camera.sender)
			l.counts.pauseCount++
		}
		camera.isPaused = stream.IsPaused
	}
	l.estimator.ProbeIfDue(l.now, requirements.NextBitrate, requirements.FullBitrate)
}

func (l *modelLink) queueFrames() (playingCount int) {
	for i := range l.cameras {
		camera := &l.cameras[i]
		if camera.isPaused {
			continue
		}
		if playingCount++; (l.now.UnixMilli()+11*int64(i))%l.load.frameIntervalMilliseconds != 0 {
			continue
		}
		packetCount := l.load.framePacketCount
		if camera.needsKeyframe {
			packetCount *= keyframeFactor
		}
		for range packetCount {
			l.pacer.AddPacket(l.now, &camera.sender, rtpstream.Packet{
				Index: camera.nextIndex, Timestamp: uint32(l.now.UnixMilli()), RandomAccess: camera.needsKeyframe, Payload: modelPayload[:l.load.videoBytes-rtpOverheadBytes],
			})
			camera.nextIndex, camera.needsKeyframe = camera.nextIndex+1, false
		}
	}
	return playingCount
}

func (l *modelLink) sendPackets() {
	bitrate, needsPadding := l.estimator.GetPacingBitrate(l.now)
	if l.rival != nil {
		bitrate = 1.5 * l.rival.getLimit() // The factor of pion's own pacer.
	}
	l.pacer.SetBitrate(l.now, bitrate)
	if l.now.UnixMilli()%20 < int64(l.load.microphoneCount) {
		l.pacer.ChargePacket(l.now, audioBytes-rtpOverheadBytes)
		if l.counts.audioSent++; !l.sendPacket(audioBytes) {
			l.counts.audioLost++
		}
	}
	for _, packet, ok := l.pacer.TakePacket(l.now); ok; _, packet, ok = l.pacer.TakePacket(l.now) {
		l.sendPacket(len(packet.Payload) + rtpOverheadBytes)
	}
	for needsPadding && l.pacer.CanSend(l.now) {
		l.pacer.ChargePacket(l.now, paddingBytes-rtpOverheadBytes)
		l.estimator.RecordUnnumberedSend(l.now, paddingBytes)
		l.transmitDatagram(paddingBytes)
		l.counts.paddingCount++
	}
}

func (l *modelLink) runFor(duration time.Duration) linkCounts {
	l.counts = linkCounts{minPlaying: len(l.cameras)}
	for range duration.Milliseconds() {
		if l.now = l.now.Add(time.Millisecond); l.rival != nil {
			l.rival.advanceClock(time.Millisecond)
		}
		millisecond := l.now.UnixMilli()
		for _, event := range l.events[millisecond] {
			event()
		}
		delete(l.events, millisecond)
		if millisecond%100 == 0 {
			l.allocateBandwidth()
			l.pacer.ReleaseExpired(l.now)
		}
		playingCount, c := l.queueFrames(), &l.counts
		c.minPlaying, c.maxPlaying, c.playingSum = min(c.minPlaying, playingCount), max(c.maxPlaying, playingCount), c.playingSum+playingCount
		l.sendPackets()
	}
	return l.counts
}

// measureRecoveryTime returns when all cameras play, or 60 s.
func (l *modelLink) measureRecoveryTime() (elapsed time.Duration) {
	const step = 100 * time.Millisecond
	for elapsed < time.Minute && l.runFor(step).maxPlaying < len(l.cameras) {
		elapsed += step
	}
	return elapsed
}
