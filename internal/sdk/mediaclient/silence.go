package mediaclient

import (
	"context"
	"time"
)

const (
	// rtpSilenceTimeout is the time from the last RTP packet to a check. It exceeds the frame interval of a camera.
	rtpSilenceTimeout = 100 * time.Millisecond
	// minSilenceProbeInterval is the least silence before a probe, and the least time between two of them.
	minSilenceProbeInterval = 200 * time.Millisecond
	// The time between two probes grows to the silence divided by silenceProbeBackoff.
	silenceProbeBackoff = 8
	silenceProbeTimeout = 3 * maxCheckTimeout
	// minMissCount is how many missed arrivals justify a probe. An unanswered check is one, and so is the end of RTP. After a
	// single one, a probe would race the repeated check, so that every second lost check of an idle transport would move it.
	minMissCount = 2
)

// silenceDetector finds a change of network that nobody has reported: the socket is silent, but a new one is
// answered. An outage causes no move, because the current socket recovers first. Neither does a reader that is behind:
// the new socket's packets would overtake its backlog.
type silenceDetector struct {
	// rtpReceivedAt is zero once a check has followed the last RTP packet.
	rtpReceivedAt time.Time
	// missCount counts since the last answered check. probeAt is zero while that is below minMissCount.
	missCount int
	probeAt   time.Time
}

// The callers of the following methods hold the mutex.

func (c *Conn) recordRTPArrival(now time.Time) {
	if c.path.silence.rtpReceivedAt.IsZero() {
		c.wakeControlLoop()
	}
	c.path.silence.rtpReceivedAt = now
}

// recordCheck may make a probe due when the check's response is overdue.
func (d *silenceDetector) recordCheck(now time.Time, roundTripTime time.Duration) {
	if d.missCount++; d.probeAt.IsZero() && d.missCount >= minMissCount {
		d.probeAt = now.Add(roundTripTime + checkTimeoutMargin)
	}
}

func (d *silenceDetector) recordResponse() {
	d.missCount, d.probeAt = 0, time.Time{}
}

func (d *silenceDetector) recordEndOfRTP() {
	d.rtpReceivedAt = time.Time{}
	d.missCount++
}

// detectSilence starts the check and the probe that are due, and returns the time until it must run again.
func (c *Conn) detectSilence(ctx context.Context, now time.Time) (timeout time.Duration) {
	d := &c.path.silence
	timeout = consentInterval + idleExtension
	if !d.rtpReceivedAt.IsZero() {
		if remaining := rtpSilenceTimeout - now.Sub(d.rtpReceivedAt); remaining > 0 {
			return remaining
		}
		d.recordEndOfRTP()
		c.sendCheck(now)
	}
	if d.probeAt.IsZero() || !c.session.HasKeys() || c.state == Failed {
		return timeout
	}
	silence := now.Sub(c.receivedAt)
	if remaining := max(d.probeAt.Sub(now), minSilenceProbeInterval-silence); remaining > 0 {
		return remaining
	}
	// Each probe has its own socket, because the route may change at any time.
	timeout = max(minSilenceProbeInterval, silence/silenceProbeBackoff)
	d.probeAt = now.Add(timeout)
	socketCount := c.path.socketCount
	go c.probeCandidate(ctx, "udp", c.path.candidateIndex, silenceProbeTimeout, func() bool {
		return c.path.socketCount == socketCount && !c.receivedAt.After(now) && !c.reader.hasBacklog(c.path.socket)
	})
	return timeout
}
