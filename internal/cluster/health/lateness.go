package health

import "time"

const (
	// LateTimeout is how long no new heartbeat of a node may be known before its standbys hedge its audio. Silence grows
	// in steps of about Interval, so this is the second step without a heartbeat.
	LateTimeout = Interval * 7 / 4
	// While more than maxLateShare of the monitored nodes are late, the cause is this node or the network between the nodes.
	// The lost one of three zones is below that share for 96% of the nodes.
	maxLateShare = 0.75
)

// Lateness reports that the heartbeats of a node have become late, or are on time again. Unlike a suspicion it moves
// no room, so it has no backoff.
type Lateness struct {
	Incarnation string
	// Silence is the time since the node's last heartbeat, or 0 once another one is known.
	Silence time.Duration
}

// lateness is the state of one peer.
type lateness struct {
	// silence counts even while no third node is heard, unlike peer.silence.
	silence    time.Duration
	isReported bool
}

func (l *lateness) recordStep(countedStep time.Duration, hasProgressed bool) {
	if l.silence += countedStep; hasProgressed {
		l.silence = 0
	}
}

// PollLateness returns the changes since its last call. The driver calls it after each Step.
func (d *Detector) PollLateness() (changes []Lateness) {
	isCommon := d.isLatenessCommon()
	for _, p := range d.peers {
		switch l := &p.lateness; {
		case l.isReported && l.silence == 0:
			l.isReported = false
			changes = append(changes, Lateness{Incarnation: p.Incarnation})
		case !l.isReported && l.silence >= LateTimeout && d.now < p.monitorUntil && !isCommon:
			l.isReported = true
			changes = append(changes, Lateness{Incarnation: p.Incarnation, Silence: l.silence})
		}
	}
	return changes
}

func (d *Detector) isLatenessCommon() bool {
	monitoredCount, lateCount := 0, 0
	for _, p := range d.peers {
		if d.now < p.monitorUntil {
			if monitoredCount++; p.lateness.silence >= LateTimeout {
				lateCount++
			}
		}
	}
	return lateCount > 1 && float64(lateCount) > maxLateShare*float64(monitoredCount)
}
