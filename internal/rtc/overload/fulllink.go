package overload

import "time"

const (
	// A link is full if its evidence recurs for minFullLinkTime, and the cameras never have their bitrate for minReliefTime in between.
	// The stalls of a shared host, about four a minute, rarely form such a chain.
	minFullLinkTime = 20 * time.Second
	minReliefTime   = 1500 * time.Millisecond
)

// fullLinkMeter finds a link that carries its streams only at a reduced bitrate, so that the cluster can move rooms away from
// it. The zero value is ready to use.
type fullLinkMeter struct {
	// firstEvidenceAt is zero outside a period of reductions.
	firstEvidenceAt, lastEvidenceAt, reducedAt time.Time
}

func (m *fullLinkMeter) update(now time.Time, hasEvidence bool, reduction float64) {
	if reduction > 0 {
		m.reducedAt = now
	}
	switch {
	case now.Sub(m.reducedAt) >= minReliefTime:
		*m = fullLinkMeter{}
	case hasEvidence && m.firstEvidenceAt.IsZero():
		m.firstEvidenceAt, m.lastEvidenceAt = now, now
	case hasEvidence:
		m.lastEvidenceAt = now
	}
}

func (m *fullLinkMeter) isConfirmed() bool {
	return m.lastEvidenceAt.Sub(m.firstEvidenceAt) >= minFullLinkTime
}
