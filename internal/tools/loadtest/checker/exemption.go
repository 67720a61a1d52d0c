package checker

// Exemption names a reason for which a check accepts what would otherwise be a violation.
// docs/checks.md defines each.
type Exemption string

const (
	exemptGapInOutage       Exemption = "gap in an outage"
	exemptGapOnLossyLink    Exemption = "gap on a lossy link"
	exemptHandoverLink      Exemption = "handover with a lossy link"
	exemptHandoverDisturbed Exemption = "handover beside another fault, join or leave"
	exemptPauseByLink       Exemption = "pause on a link without the capacity"
	exemptPauseInAllowance  Exemption = "pause within the allowance for overload"
	exemptQuietPause        Exemption = "pause throughout the quiet period"
	exemptLateRestore       Exemption = "restore delayed by another fault or a pause"
	exemptLateCollision     Exemption = "collision delayed by an outage"
	exemptPresence          Exemption = "absence without a stable owner or another client"
	exemptLateExpiry        Exemption = "expiry without a stable owner"
)

func (f *findings) countExemption(reason Exemption) {
	f.result.addExemptions(reason, 1)
}

func (r *Result) addExemptions(reason Exemption, count int) {
	if r.Exemptions == nil {
		r.Exemptions = map[Exemption]int{}
	}
	r.Exemptions[reason] += count
}
