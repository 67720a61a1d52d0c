package forward

import "time"

const (
	// consentTimeout is how long media is sent to a silent client. It exceeds two of the 2.7 s
	// intervals between Chromium's checks. Downlink indexes stop advancing afterward, so the client's
	// rollover counters are still valid when it returns.
	consentTimeout = 6 * time.Second
	// Firefox sends a check every 4 to 6 s and does not repeat a lost one (RFC 7675, section 5.1).
	// longConsentTimeout exceeds two such intervals, and applies after one of at least minLongCheckInterval.
	longConsentTimeout   = 13 * time.Second
	minLongCheckInterval = 3500 * time.Millisecond
)

// checkHistory holds the timing of a client's connectivity checks. The zero value has seen none.
type checkHistory struct {
	checkedAt    time.Time
	lastInterval time.Duration
}

func (h *checkHistory) recordCheck(now time.Time) {
	if !h.checkedAt.IsZero() {
		h.lastInterval = now.Sub(h.checkedAt)
	}
	h.checkedAt = now
}

// getConsentTimeout returns a timeout that outlasts one lost check.
func (h *checkHistory) getConsentTimeout() time.Duration {
	if h.lastInterval >= minLongCheckInterval {
		return longConsentTimeout
	}
	return consentTimeout
}
