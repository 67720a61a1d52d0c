package overload

import "time"

const (
	// A node rations repairs once they exceed maxRepairShare of its other packets plus freeRepairRate per second. It stops when
	// they have been below half of that for rationingTime.
	maxRepairShare = 0.1
	freeRepairRate = 2000
	rationingTime  = time.Second
	// A subscriber then gets subscriberRepairShare of its packets as repairs, and its repairAllowance.
	subscriberRepairShare = 0.08
)

// repairAllowance is a subscriber's further repairs: at once, and for each report of its room.
type repairAllowance struct{ burst, countPerReport float64 }

// The scarceAllowance applies while the node reduces video. Its subscribers then lose packets together, and the burst of all of
// them must fit the link beside the streams.
var (
	usualAllowance  = repairAllowance{40, 1}
	scarceAllowance = repairAllowance{10, 0.25}
)

func (d *Directive) getRepairAllowance() repairAllowance {
	if d.VideoReduction > 0 {
		return scarceAllowance
	}
	return usualAllowance
}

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
func (r *RepairRation) AddPackets(directive *Directive, packetCount int) {
	allowance := directive.getRepairAllowance()
	r.debt = max(min(r.debt, allowance.burst)-subscriberRepairShare*float64(packetCount)-allowance.countPerReport, 0)
}

// RecordRepair charges one retransmission.
func (r *RepairRation) RecordRepair() { r.debt++ }

// AllowsRepair keeps half of the burst for audio.
func (r *RepairRation) AllowsRepair(directive *Directive, isVideo bool) bool {
	burst := directive.getRepairAllowance().burst
	if isVideo {
		return !directive.SuspendsVideoRepairs && (!directive.RationsRepairs || r.debt < burst/2)
	}
	return !directive.RationsRepairs || r.debt <= burst-1
}
