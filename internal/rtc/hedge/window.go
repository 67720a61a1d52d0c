// Package hedge holds the decisions of hedged audio. A publisher sends the original of each audio packet to the
// active replica, and a copy to every other one. A standby forwards copies only during a Window, and a subscriber
// merges them with the originals by their rtpstream.PacketID. journal/decisions/hedged-audio.md has the measurements.
//
// The package is pure: callers pass the time and do the I/O. No type is safe for concurrent use.
package hedge

import "time"

const (
	// ReplayMargin is how much earlier than its last sign of life the owner may have stopped delivering. It covers
	// the owner's batch interval, and the difference between the delays of a publisher's two links.
	ReplayMargin = 100 * time.Millisecond
	// UrgentMargin is the part of ReplayMargin that a subscriber usually lacks. It covers the jitter of a link.
	UrgentMargin = 40 * time.Millisecond
	// MaxOfferedCount bounds the older copies of a replay that are sent only on request. It is half of the lost start that an
	// rtpstream.Receiver repairs.
	MaxOfferedCount = 16
	// MaxReplayAge is the age from which a copy is no longer forwarded. It covers a takeover of one second without a Window.
	MaxReplayAge = 1200 * time.Millisecond

	// WindowDuration is how long one trigger keeps a Window open. It exceeds the interval at which a late owner is
	// reported, and three intervals between silence reports.
	WindowDuration = 350 * time.Millisecond

	// A Window covers at most one second in costFactor, after a burst of maxBurst. That bounds what false alarms add to
	// a room's audio, however many nodes have them.
	costFactor = 20
	maxBurst   = 2 * time.Second
	// A silence of minFailureSilence may use a further reservedBurst, so that the short stalls of a noisy host leave enough for its failure.
	minFailureSilence = 120 * time.Millisecond
	reservedBurst     = time.Second

	// minQuietPeriod is the time without a Window after which the next one is isolated.
	minQuietPeriod = 30 * time.Second
)

// Window is the period in which a standby forwards copies, to a room or to one subscriber. The zero value is closed,
// and has its full budget.
type Window struct {
	closesAt time.Time
	// budgetFullAt is when the time that has been charged will have been earned again.
	budgetFullAt time.Time
	// triggeredAt is the last call of Open that found w closed. followsTrigger tells that another one preceded it within minQuietPeriod.
	triggeredAt    time.Time
	followsTrigger bool
}

// IsOpenAndIsolated is IsOpen for a subscriber that plays copies without merging them. It hears each false alarm as
// an echo, whereas its jitter buffer adapts to stalls that recur.
func (w *Window) IsOpenAndIsolated(now time.Time) bool { return w.IsOpen(now) && !w.followsTrigger }

// IsOpen reports whether copies are forwarded at now.
func (w *Window) IsOpen(now time.Time) bool { return now.Before(w.closesAt) }

// Open opens or extends w, because the owner has been silent for silence. It does nothing if that exceeds the budget.
// The caller must first forward the copies that are younger than replayAge, which is 0 unless w has just opened.
func (w *Window) Open(now time.Time, silence time.Duration) (replayAge time.Duration) {
	closesAt := now.Add(WindowDuration)
	duration := closesAt.Sub(w.closesAt)
	if !w.IsOpen(now) {
		w.triggeredAt, w.followsTrigger = now, now.Sub(w.triggeredAt) < minQuietPeriod
		// A long silence is an estimate, and may have begun much earlier.
		replayAge = min(silence+max(ReplayMargin, silence), MaxReplayAge, now.Sub(w.closesAt))
		duration = replayAge + WindowDuration
	}
	debt := max(w.budgetFullAt.Sub(now), 0) + costFactor*duration
	burst := maxBurst
	if silence >= minFailureSilence {
		burst += reservedBurst
	}
	if debt > costFactor*burst {
		return 0
	}
	w.closesAt, w.budgetFullAt = closesAt, now.Add(debt)
	return replayAge
}

// Close ends w, and returns its unused time to the budget.
func (w *Window) Close(now time.Time) {
	if w.IsOpen(now) {
		w.closesAt, w.budgetFullAt = now, w.budgetFullAt.Add(-costFactor*w.closesAt.Sub(now))
	}
}
