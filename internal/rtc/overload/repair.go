package overload

import "time"

const (
	// A node rations repairs once they exceed maxRepairShare of its other packets plus freeRepairRate per second. It stops when
	// they have been below half of that for rationingTime.
	maxRepairShare = 0.1
	freeRepairRate = 2000
	rationingTime  = time.Second
	// A subscriber then gets subscriberRepairShare of its packets as repairs, one more per report, and a burst of maxRepairBurst.
	subscriberRepairShare = 0.08
	maxRepairBurst        = 40
)

// repairGovernor keeps loss from multiplying a node's output, whatever its cause.
type repairGovernor struct{ exceededAt time.Time }

// update takes packets per second, and reports whether repairs are rationed.
func (g *repairGovernor) update(now time.Time, originalRate, repairRate float64) (isRationed bool) {
	threshold := maxRepairShare*originalRate + freeRepairRate
	if now.Sub(g.exceededAt) < rationingTime {
		threshold /= 2
	}
	if repairRate > threshold {
		g.exceededAt = now
	}
	return now.Sub(g.exceededAt) < rationingTime
}

// RepairRation is one subscriber's share of the repairs of a node that rations them. The zero value has a full burst.
type RepairRation struct{ debt float64 }

// AddPackets takes the packets that the subscriber was sent since its room's previous report.
func (r *RepairRation) AddPackets(packetCount int) {
	r.debt = max(r.debt-subscriberRepairShare*float64(packetCount)-1, 0)
}

// RecordRepair charges one retransmission.
func (r *RepairRation) RecordRepair() { r.debt = min(r.debt+1, maxRepairBurst) }

// AllowsRepair keeps half of the burst for audio.
func (r *RepairRation) AllowsRepair(directive *Directive, isVideo bool) bool {
	if isVideo {
		return !directive.SuspendsVideoRepairs && (!directive.RationsRepairs || r.debt < maxRepairBurst/2)
	}
	return !directive.RationsRepairs || r.debt <= maxRepairBurst-1
}
