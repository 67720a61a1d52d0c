package overload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
)

const (
	modelStep          = time.Millisecond
	modelBatchInterval = 5 * time.Millisecond
	modelFeedbackDelay = 150 * time.Millisecond
	audioBitrate       = 55e3
	audioPacketRate    = 50
	videoPacketBits    = 8000
)

var startTime = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// modelNode is a node whose rooms run in one batch, and send through one drop-tail link. Its media is a fluid.
type modelNode struct {
	controller Controller
	rooms      []*modelRoom
	random     *rand.Rand
	now        time.Time
	sample     NodeSample
	directive  Directive
	// output is the rate of the rooms' current allocations, and of their padding.
	output rate

	// cpuPacketRate and linkCapacity are the capacities. The process runs unless isStalled.
	cpuPacketRate float64
	isStalled     func(sinceStart time.Duration) bool
	linkCapacity  rate
	maxQueueDelay time.Duration
	randomLoss    float64
	// followsReduction makes the cameras apply the Directive.VideoReduction, one report later.
	followsReduction bool
	videoReduction   float64
	// followsPacketTime does the same for the microphones and the Directive.LongPacketShare.
	followsPacketTime bool

	backlog BacklogMeter
	// The running batch has the packets that arrived from batchFrom until batchUntil. It takes at most maxBatchDuration, unless that is 0.
	maxBatchDuration                             time.Duration
	batchFrom, batchUntil, reportedAt, updatedAt time.Time
	remainingPackets                             float64
	queueDelay                                   time.Duration
	// transits has one element for each step that no feedback has covered yet.
	transits     []modelTransit
	reportedLoss float64
	modelCounts
}

type modelTransit struct {
	loss       float64
	queueDelay time.Duration
}

type modelCounts struct {
	// lossSum adds up the link's loss over stepCount steps.
	lossSum, stepCount float64
	maxPacketRate      float64
	maxDelay           time.Duration
	// overloadTime is the time for which the Status had a Cause or a capacity.
	overloadTime time.Duration
	shedTime     time.Duration
	// reducedTime is the time with a Directive.VideoReduction.
	reducedTime time.Duration
}

func (c modelCounts) getLoss() float64 { return c.lossSum / c.stepCount }

type modelRoom struct {
	subscribers []*modelSubscriber
	// ownLoss is that of a link that only this room uses.
	ownLoss float64
}

type modelSubscriber struct {
	id         uint64
	audio      []layers.AudioStream
	video      []layers.Stream
	allocation Traffic
	// videoBitrate is that of each camera without a reduction.
	videoBitrate float64
	// pauseCounts is indexed by SSRC.
	pauseCounts []int
}

func newModelNode() *modelNode {
	return &modelNode{
		random: rand.New(rand.NewPCG(1, 2)), now: startTime, batchUntil: startTime, cpuPacketRate: 1e9, maxQueueDelay: 100 * time.Millisecond,
		linkCapacity: rate{math.Inf(1), math.Inf(1)}, isStalled: func(time.Duration) bool { return false },
	}
}

// addRooms returns roomCount new rooms, in which each of size subscribers receives audioCount microphones and videoCount cameras.
func (n *modelNode) addRooms(roomCount, size, audioCount, videoCount int, videoBitrate float64) (rooms []*modelRoom) {
	for range roomCount {
		room := &modelRoom{}
		for range size {
			s := &modelSubscriber{id: n.random.Uint64(), videoBitrate: videoBitrate, pauseCounts: make([]int, audioCount+videoCount)}
			for ssrc := range audioCount {
				s.audio = append(s.audio, layers.AudioStream{SSRC: uint32(ssrc), Bitrate: audioBitrate})
			}
			for index := range videoCount {
				s.video = append(s.video, layers.Stream{SSRC: uint32(audioCount + index), Bitrate: videoBitrate})
			}
			room.subscribers = append(room.subscribers, s)
		}
		rooms = append(rooms, room)
	}
	n.rooms = append(n.rooms, rooms...)
	return rooms
}

// addSchool adds 22 rooms with 168 people, who receive 45,000 packets and 210 Mbit per second.
func (n *modelNode) addSchool() (rooms []*modelRoom) {
	rooms = append(rooms, n.addRooms(9, 2, 1, 1, 1200e3)...)
	rooms = append(rooms, n.addRooms(8, 5, 2, 3, 400e3)...)
	rooms = append(rooms, n.addRooms(4, 12, 2, 4, 200e3)...)
	return append(rooms, n.addRooms(1, 40, 4, 9, 150e3)...)
}

func removeRooms(rooms []*modelRoom) {
	for _, room := range rooms {
		room.subscribers = nil
	}
}

func computeRate(traffic Traffic) rate {
	return rate{traffic.Audio/audioBitrate*audioPacketRate + traffic.Video/videoPacketBits, traffic.Audio + traffic.Video}
}

func (s *modelSubscriber) allocate(limit Limit, videoReduction float64) Demand {
	for index := range s.video {
		s.video[index].Bitrate = (1 - videoReduction) * s.videoBitrate
	}
	demand := Demand{Traffic{Audio: audioBitrate * float64(len(s.audio))}, 1, len(s.audio)}
	bitrate, wasPaused := limit.GetSubscriberBitrate(s.id, s.allocation.computeCost(1)), s.listPaused()
	s.allocation = Traffic{Audio: layers.SelectAudio(bitrate, limit.AudioCount, s.audio)}
	if s.allocation.Audio < demand.Audio {
		bitrate = 0
	}
	layers.Allocate(max(bitrate, s.allocation.Audio), s.allocation.Audio, s.video)
	for _, stream := range s.video {
		if demand.Video += stream.Bitrate; !stream.IsPaused {
			s.allocation.Video += stream.Bitrate
		}
	}
	for ssrc, isPaused := range s.listPaused() {
		if isPaused && !wasPaused[ssrc] {
			s.pauseCounts[ssrc]++
		}
	}
	return demand
}

// listPaused returns a slice that is indexed by SSRC.
func (s *modelSubscriber) listPaused() []bool {
	isPaused := make([]bool, len(s.pauseCounts))
	for _, stream := range s.audio {
		isPaused[stream.SSRC] = stream.IsPaused
	}
	for _, stream := range s.video {
		isPaused[stream.SSRC] = stream.IsPaused
	}
	return isPaused
}

// countPauses returns how often audio and video were paused in rooms, and the most for one stream.
func countPauses(rooms []*modelRoom) (audioCount, videoCount, maxCount int) {
	for _, room := range rooms {
		for _, s := range room.subscribers {
			for ssrc, count := range s.pauseCounts {
				if maxCount = max(maxCount, count); ssrc < len(s.audio) {
					audioCount += count
				} else {
					videoCount += count
				}
			}
		}
	}
	return audioCount, videoCount, maxCount
}

func (n *modelNode) reportRooms() {
	if n.followsReduction {
		n.videoReduction = n.directive.VideoReduction
	}
	followed := n.directive.Reduction
	n.directive, n.output, n.reportedAt = n.controller.GetDirective(), rate{}, n.now
	n.backlog.DiscardBefore(n.directive.ReducedAt)
	reportedCount := max(len(n.transits)-int(modelFeedbackDelay/modelStep), 0)
	reported := modelTransit{queueDelay: time.Hour}
	for _, transit := range n.transits[:reportedCount] {
		reported = modelTransit{reported.loss + transit.loss/float64(reportedCount), min(reported.queueDelay, transit.queueDelay)}
	}
	n.transits, n.reportedLoss = n.transits[reportedCount:], min(reported.loss+n.randomLoss, 0.99)
	for id, room := range n.rooms {
		report := RoomReport{IsLate: n.backlog.IsLate(), Backlog: n.backlog.GetBacklog()}
		for _, s := range room.subscribers {
			report.Demand = report.Demand.Add(s.allocate(n.directive.Limit, n.videoReduction))
			report.Allocation = report.Allocation.Add(s.allocation)
		}
		shares, withheld := n.directive.PaddingShares, report.Demand.computeCost(1)-report.Allocation.computeCost(1)
		output := computeRate(report.Allocation.Add(Traffic{shares.Audio * withheld, shares.Video * withheld}))
		if n.followsPacketTime && followed.AsksForLongPackets(uint64(id)) {
			report.SavedPacketRate = computeRate(Traffic{Audio: report.Allocation.Audio}).packets * 2 / 3
			output.packets -= report.SavedPacketRate
		}
		n.output, report.PacketRate = rate{n.output.packets + output.packets, n.output.bits + output.bits}, output.packets
		for range int(computeRate(report.Allocation).packets * (time.Duration(reportedCount) * modelStep).Seconds()) {
			if n.random.Float64() < reported.loss+n.randomLoss+room.ownLoss {
				report.Feedback.LostCount++
			} else {
				report.Feedback = report.Feedback.Add(Feedback{ReceivedCount: 1, MinQueueDelay: reported.queueDelay})
			}
		}
		if !n.directive.NeedsDemand && !report.IsLate {
			report.Demand, report.Allocation = Demand{}, Traffic{}
		}
		n.controller.ReportRoom(n.now, uint64(id), report)
	}
}

func (n *modelNode) runProcess() {
	if n.now.Sub(n.updatedAt) >= UpdateInterval {
		n.updatedAt = n.now
		n.controller.Update(n.now, n.sample)
	}
	if n.remainingPackets <= 0 && n.now.Sub(n.batchUntil) >= modelBatchInterval {
		if n.now.Sub(n.reportedAt) >= UpdateInterval {
			n.reportRooms()
		}
		span := n.now.Sub(n.batchUntil)
		if n.maxBatchDuration > 0 {
			span = min(span, time.Duration(float64(n.maxBatchDuration)*n.cpuPacketRate/max(n.output.packets, 1)))
		}
		n.batchFrom, n.batchUntil, n.remainingPackets = n.batchUntil, n.batchUntil.Add(span), n.output.packets*span.Seconds()
	}
	if n.remainingPackets <= 0 {
		n.sample.SpareTime += modelStep
		return
	}
	if n.remainingPackets -= n.cpuPacketRate * modelStep.Seconds(); n.remainingPackets <= 0 {
		n.sample.SpareTime += time.Duration(-n.remainingPackets / n.cpuPacketRate * float64(time.Second))
		delay := n.now.Sub(n.batchFrom)
		if n.maxDelay = max(n.maxDelay, delay); n.backlog.RecordBatch(n.now, delay) {
			n.reportRooms()
		}
	}
}

// computeRepairShare assumes that a lost packet is requested until it arrives, up to six times.
func (n *modelNode) computeRepairShare() float64 {
	share := min(n.reportedLoss/(1-n.reportedLoss), 6)
	if n.directive.RationsRepairs {
		return min(share, subscriberRepairShare)
	}
	return share
}

func (n *modelNode) runLink() {
	output := n.output.scale(1 + n.computeRepairShare())
	sent := output.scale(modelStep.Seconds())
	n.sample.RetransmittedPackets += uint64(sent.packets - n.output.packets*modelStep.Seconds())
	n.maxPacketRate = max(n.maxPacketRate, output.packets)
	n.sample.SentPackets += uint64(sent.packets)
	n.sample.SentBytes += uint64(sent.bits/8 - packetOverheadBytes*sent.packets)
	offered := time.Duration(float64(modelStep) * max(output.packets/n.linkCapacity.packets, output.bits/n.linkCapacity.bits))
	n.queueDelay = max(n.queueDelay+offered-modelStep, 0)
	var loss float64
	if n.queueDelay > n.maxQueueDelay {
		loss, n.queueDelay = float64(n.queueDelay-n.maxQueueDelay)/float64(offered), n.maxQueueDelay
	}
	n.transits = append(n.transits, modelTransit{loss, n.queueDelay})
	n.lossSum, n.stepCount = n.lossSum+loss, n.stepCount+1
}

// runFor returns the counts of duration.
func (n *modelNode) runFor(duration time.Duration) modelCounts {
	n.modelCounts = modelCounts{}
	for range duration / modelStep {
		if n.now = n.now.Add(modelStep); !n.isStalled(n.now.Sub(startTime)) {
			n.runProcess()
		}
		if n.runLink(); n.directive.IsActive {
			n.shedTime += modelStep
		}
		if n.directive.VideoReduction > 0 {
			n.reducedTime += modelStep
		}
		if status := n.controller.GetStatus(); status.Cause != None || status.LinkPacketRate > 0 {
			n.overloadTime += modelStep
		}
	}
	return n.modelCounts
}
