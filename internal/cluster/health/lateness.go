package health

import "time"

const (
	// LateTimeout is how long no new heartbeat of a node may be known before its standbys hedge its audio. Silence grows
	// in steps of about Interval, so this is the second step without a heartbeat.
	LateTimeout = Interval * 7 / 4
	// EarlySilenceTimeout replaces SilenceTimeout where a move costs no keyframe, or the hosts are quiet. A busy host delays
	// heartbeats by over 100 ms.
	EarlySilenceTimeout = 120 * time.Millisecond
	// The hosts are quiet once this node has run for minObservationTime, and neither it nor any that it monitors has had a silence
	// from minShortStall to SilenceTimeout within quietPeriod. That also bounds the wrong guesses to one in that period.
	minShortStall      = 80 * time.Millisecond
	minObservationTime = 10 * time.Second
	quietPeriod        = 10 * time.Minute
	// lateReportInterval is the time between two reports of a node that stays late. It is below hedge.WindowDuration.
	lateReportInterval = 200 * time.Millisecond
	// While more than maxLateShare of the monitored nodes are late, the cause is this node or the network between the nodes.
	// The lost one of three zones is below that share for 96% of the nodes.
	maxLateShare = 0.75
)

// Lateness reports that a node may have stopped forwarding, or forwards again: its heartbeats are late or tell that its media
// port is silent, or its port is closed. Unlike a suspicion it moves no room, so it has no backoff.
type Lateness struct {
	Incarnation string
	// Silence is how long the node may not have forwarded, or 0 once it does again.
	Silence time.Duration
	// IsMediaSilent is that of the node's last heartbeat.
	IsMediaSilent bool
	// IsEarlySilence marks the one extra report of a node that has been silent for EarlySilenceTimeout while no other was late.
	IsEarlySilence bool
	// AreHostsQuiet, in that report, tells that such a silence has not recently ended by itself.
	AreHostsQuiet bool
}

// shortStallHistory remembers the last silence that was almost mistaken for a failure. The zero value has none.
type shortStallHistory struct{ expiresAt time.Duration }

// recordSilence takes one that has ended at now.
func (h *shortStallHistory) recordSilence(now, silence time.Duration) {
	// Silence grows in steps of about Interval, so it is rounded to the nearest.
	if rounded := silence + Interval/2; rounded >= minShortStall && rounded < SilenceTimeout {
		h.expiresAt = now + quietPeriod
	}
}

func (h *shortStallHistory) isQuiet(now time.Duration) bool {
	return now >= max(h.expiresAt, minObservationTime)
}

// lateness is the state of one peer.
type lateness struct {
	// silence counts even while no third node is heard, unlike peer.silence.
	silence time.Duration
	// isMediaSilent is that of the node's last heartbeat, and isRefusing tells that its port was closed in the last Step.
	isMediaSilent, isRefusing  bool
	isReported, isEarlySilence bool
	nextReportAt               time.Duration
}

func (l *lateness) recordStep(countedStep time.Duration, hasProgressed, isRefusing bool) {
	if l.silence, l.isRefusing = l.silence+countedStep, isRefusing; hasProgressed {
		l.silence = 0
	}
}

func (l *lateness) isLate() bool { return l.silence >= LateTimeout || l.isMediaSilent || l.isRefusing }

// PollLateness returns the changes since its last call, and repeats a lateness while the node is monitored. The driver calls it after each Step.
func (d *Detector) PollLateness() (changes []Lateness) {
	monitoredCount, lateCount := d.countLatePeers()
	isCommon := lateCount > 1 && float64(lateCount) > maxLateShare*float64(monitoredCount)
	for _, p := range d.peers {
		switch l := &p.lateness; {
		case l.isReported && l.silence == 0 && !l.isLate():
			l.isReported = false
			changes = append(changes, Lateness{Incarnation: p.Incarnation})
		case (!l.isReported || d.now >= l.nextReportAt) && l.isLate() && d.now < p.monitorUntil && !isCommon:
			l.isReported, l.nextReportAt = true, d.now+lateReportInterval
			changes = append(changes, Lateness{Incarnation: p.Incarnation, Silence: max(l.silence, LateTimeout), IsMediaSilent: l.isMediaSilent})
		}
		wasSilent := p.lateness.isEarlySilence
		p.lateness.isEarlySilence = p.silence+Interval/2 >= EarlySilenceTimeout
		if p.lateness.isEarlySilence && !wasSilent && lateCount == 1 && d.now < p.monitorUntil && !p.isSuspected {
			changes = append(changes, Lateness{Incarnation: p.Incarnation, Silence: p.lateness.silence, IsEarlySilence: true, AreHostsQuiet: d.stalls.isQuiet(d.now)})
		}
	}
	return changes
}

func (d *Detector) countLatePeers() (monitoredCount, lateCount int) {
	for _, p := range d.peers {
		if d.now < p.monitorUntil {
			if monitoredCount++; p.lateness.isLate() {
				lateCount++
			}
		}
	}
	return monitoredCount, lateCount
}
