package overload

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
)

const (
	// UpdateInterval is the time between two calls of Controller.Update, and between two reports of a busy room.
	UpdateInterval = 100 * time.Millisecond
	// reportLifetime exceeds the duration of a late batch. With minIdleShare of spare time no room waits for a batch, so one that
	// has not reported for idleReportLifetime has no input, as after a stall that has cost the node its rooms.
	reportLifetime     = 10 * time.Second
	idleReportLifetime = time.Second
	minIdleShare       = 0.5
	// Updates that are minStallTime apart show a stall of the process. What has waited through it is no backlog for stallRecoveryTime.
	minStallTime      = time.Second
	stallRecoveryTime = 3 * time.Second
	// coincidenceTime covers a window of feedback, an update and a room's next report.
	coincidenceTime = minLossWindow + 2*UpdateInterval
	// packetOverheadBytes is the size of the IPv4 and UDP headers, which all bitrates here include.
	packetOverheadBytes = 28
	minAudioCount       = layers.MinAudioCount
)

// RoomReport is the state of one room.
type RoomReport struct {
	// Allocation is the part of Demand that plays. Both may be zero unless the Directive has NeedsDemand, or the room IsLate.
	Demand     Demand
	Allocation Traffic
	// PacketRate is the room's output per second since its previous report, and Feedback what has arrived since then.
	PacketRate float64
	Feedback   Feedback
	// SavedPacketRate is the number of packets per second that long audio packets save.
	SavedPacketRate float64
	Clients         ClientCounts
	// IsLate and Backlog come from the room's BacklogMeter.
	IsLate  bool
	Backlog Backlog
}

// NodeSample has the totals of a node.
type NodeSample struct {
	// SentBytes are UDP payload.
	SentPackets, SentBytes uint64
	// RetransmittedPackets and HedgedPackets are part of SentPackets.
	RetransmittedPackets, HedgedPackets uint64
	// SpareTime is the time for which the node could have started more work at once.
	SpareTime time.Duration
}

type timedReport struct {
	RoomReport
	reportedAt time.Time
}

// Controller finds the one Limit at which all subscribers of a node fit its CPU time and its link. The zero value is ready to use.
type Controller struct {
	reports                 map[uint64]timedReport
	rooms                   demands
	cpu                     cpuGovernor
	link                    linkGovernor
	reduction               reductionGovernor
	fullLink                fullLinkMeter
	repairs                 repairGovernor
	sample                  NodeSample
	updatedAt, firstLimitAt time.Time
	// resumedAt is the end of the last stall.
	resumedAt time.Time
	directive Directive
	// savedPacketRate is the sum over the reports.
	savedPacketRate float64
}

// ReportRoom replaces the report of the room with roomID.
func (c *Controller) ReportRoom(now time.Time, roomID uint64, report RoomReport) {
	if c.reports == nil {
		c.reports = map[uint64]timedReport{}
	}
	c.reports[roomID] = timedReport{report, now}
	c.link.detector.window.addFeedback(roomID, report.Feedback)
}

// RecordFirstLimit notes that a subscriber's feedback has limited its link. It returns the time until which that limit only
// paces the subscriber's video, and pauses nothing. Limits that coincide may have the node's link as their cause, which the
// rooms' feedback shows later.
func (c *Controller) RecordFirstLimit(now time.Time) (pausesAt time.Time) {
	isCoincident := now.Sub(c.firstLimitAt) < coincidenceTime
	if c.firstLimitAt = now; isCoincident && now.Sub(c.link.detector.reportedAt) < maxLossWindow {
		return now.Add(coincidenceTime)
	}
	return now
}

// GetDirective returns the result of the last Update.
func (c *Controller) GetDirective() Directive { return c.directive }

// GetStatus describes the result of the last Update.
func (c *Controller) GetStatus() Status {
	var status Status
	if c.link.isConfirmed() {
		status.LinkPacketRate, status.LinkBitrate = c.link.capacity.packets, c.link.capacity.bits
	}
	switch isLinkLimited := c.link.limit.IsActive; {
	case isLinkLimited && c.link.isConfirmed() && c.directive.Limit == c.link.limit:
		status.Cause = Link
	case c.cpu.limit.IsActive:
		status.Cause = CPU
	case c.fullLink.isConfirmed():
		carried := c.link.detector.proven.getRate()
		status.Cause, status.LinkPacketRate, status.LinkBitrate = Link, carried.packets, carried.bits
	default:
		status.IsLinkSuspected = isLinkLimited
	}
	if status.LinkPacketRate > 0 {
		status.LinkPacketRate += c.savedPacketRate
	}
	return status
}

// Update is due every UpdateInterval. A call that is late because the process has stalled is harmless.
func (c *Controller) Update(now time.Time, sample NodeSample) {
	previous, elapsed := c.sample, now.Sub(c.updatedAt)
	if elapsed >= minStallTime && !c.updatedAt.IsZero() {
		c.resumedAt = now
	}
	c.sample, c.updatedAt = sample, now
	packetCount := float64(sample.SentPackets - previous.SentPackets)
	sent := rate{packetCount, 8 * (float64(sample.SentBytes-previous.SentBytes) + packetOverheadBytes*packetCount)}.scale(1 / elapsed.Seconds())

	allocation := c.collectDemands(now)
	load := c.measureLateness()
	load.elapsed, load.spareShare = elapsed, min(float64(sample.SpareTime-previous.SpareTime)/float64(elapsed), 1)
	c.cpu.update(now, load, c.rooms, allocation)
	retransmissionRate := float64(sample.RetransmittedPackets-previous.RetransmittedPackets) / elapsed.Seconds()
	repairRate := retransmissionRate + float64(sample.HedgedPackets-previous.HedgedPackets)/elapsed.Seconds()
	c.link.update(now, linkSample{sent, retransmissionRate}, c.rooms, allocation, c.directive, &c.reduction)
	evidence := max(c.cpu.getPressure(), c.link.getPressure(now), predictTakeoverPressure(sent.packets, c.countClients(now)))
	c.reduction.update(now, evidence, c.link.detector.originals.computeMedian().packets, c.link.detector.proven.getRate().packets)
	c.fullLink.update(now, c.link.detector.hasLastingEvidence(now), c.reduction.getReduction().VideoReduction)

	limit, isLossShared := c.cpu.limit.intersect(c.link.limit), c.link.isLossShared(now)
	isOverflowing, mayReduceForLink := c.link.isOverflowing(now), c.link.detector.hasEvidence()
	c.directive = Directive{
		Limit:                limit,
		Reduction:            c.reduction.getReduction(),
		RefusesCopies:        c.reduction.isInsufficient,
		NeedsDemand:          limit.IsActive || load.lateShare >= minLateShare || isLossShared || mayReduceForLink,
		ReducedAt:            c.cpu.reducedAt,
		DropsExpiredPackets:  c.cpu.isWithoutVideo(),
		PaddingShares:        c.link.probe.getPaddingShares(now),
		IsLossShared:         isLossShared,
		RevokesLimitsSince:   c.link.getRevocationStart(now),
		SuspendsVideoRepairs: isOverflowing,
		RationsRepairs:       c.repairs.update(now, sent.packets-repairRate, repairRate) || c.link.limit.IsActive || isOverflowing,
	}
}

func (c *Controller) collectDemands(now time.Time) (allocation Traffic) {
	c.rooms, c.savedPacketRate = c.rooms[:0], 0
	lifetime := reportLifetime
	if c.cpu.spareShare >= minIdleShare {
		lifetime = idleReportLifetime
	}
	for roomID, report := range c.reports {
		if now.Sub(report.reportedAt) >= lifetime {
			delete(c.reports, roomID)
			continue
		}
		if c.savedPacketRate += report.SavedPacketRate; report.Demand.SubscriberCount > 0 {
			c.rooms, allocation = append(c.rooms, report.Demand), allocation.Add(report.Allocation)
		}
	}
	return allocation
}

// countClients omits the hedged clients of a report that may have outlasted its cause.
func (c *Controller) countClients(now time.Time) (sum ClientCounts) {
	for _, report := range c.reports {
		if sum.Served += report.Clients.Served; now.Sub(report.reportedAt) < coincidenceTime {
			sum.Hedged += report.Clients.Hedged
		}
	}
	return sum
}

func (c *Controller) isCausedByStall(backlog Backlog) bool {
	return backlog.StartedAt.Sub(c.resumedAt) < min(backlog.Delay, stallRecoveryTime)
}

// measureLateness weights the rooms by their output, because small rooms run on time beside one that is too large.
func (c *Controller) measureLateness() (sample cpuSample) {
	var total, delaySum float64
	for _, report := range c.reports {
		if total += report.PacketRate; report.IsLate {
			sample.lateShare += report.PacketRate
		}
		if backlog := report.Backlog; backlog.StartedAt.After(c.cpu.reducedAt) && !c.isCausedByStall(backlog) {
			sample.backlogShare += report.PacketRate
			sample.serviceRatio += report.PacketRate * backlog.ServiceRatio
			delaySum += report.PacketRate * float64(backlog.Delay)
		}
	}
	if sample.backlogShare > 0 {
		sample.serviceRatio, sample.backlogDelay = sample.serviceRatio/sample.backlogShare, time.Duration(delaySum/sample.backlogShare)
	}
	if total > 0 {
		sample.lateShare, sample.backlogShare = sample.lateShare/total, sample.backlogShare/total
	}
	return sample
}
