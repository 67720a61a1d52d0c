// Package admission limits what clients may use before they have authenticated.
package admission

import (
	"errors"
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// ipv6SiteBits is the prefix that counts as one source, because one subscriber can have all of it.
	ipv6SiteBits = 48
	// The last 1/reserveDivisor of the total is for sources with at most maxReserveUnits, so that a few
	// sources at their own limits cannot exclude all others.
	reserveDivisor  = 4
	maxReserveUnits = 16
	sweepInterval   = 10 * time.Second
)

// Errors that name the limit that refused a request.
var (
	ErrRate   = errors.New("too many new connections from this address")
	ErrSource = errors.New("too many unauthenticated connections from this address")
	ErrTotal  = errors.New("too many unauthenticated connections")
)

// Limits are in units. A connection costs one, and its user may charge more for memory.
type Limits struct {
	TotalUnits, UnitsPerSource int
	// A source may open UnitsPerSource connections at once, and then ConnectionsPerSecond.
	ConnectionsPerSecond rate.Limit
}

// Stats are the current use of a Limiter and its refusals by cause.
type Stats struct {
	Units          int   `json:"units"`
	RateRefusals   int64 `json:"rate_refusals"`
	SourceRefusals int64 `json:"source_refusals"`
	TotalRefusals  int64 `json:"total_refusals"`
}

// Limiter issues Permits. It is safe for concurrent use.
type Limiter struct {
	limits Limits

	mutex   sync.Mutex
	stats   Stats
	sources map[netip.Prefix]*source
	sweptAt time.Time
}

type source struct {
	units       int
	connections *rate.Limiter
}

// Permit is the units of one connection.
type Permit struct {
	limiter *Limiter
	// source is nil if only the total applies.
	source   *source
	units    int
	released bool
}

// NewLimiter returns a Limiter with no units in use.
func NewLimiter(limits Limits) *Limiter {
	return &Limiter{limits: limits, sources: map[netip.Prefix]*source{}}
}

// Admit returns a Permit of one unit for a new connection from address. Only the total applies to
// the zero address.
func (l *Limiter) Admit(now time.Time, address netip.Addr) (*Permit, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sweepSources(now)
	permit := &Permit{limiter: l}
	if address.IsValid() {
		if permit.source = l.getSource(address); !permit.source.connections.AllowN(now, 1) {
			l.stats.RateRefusals++
			return nil, ErrRate
		}
	}
	if err := permit.addUnits(1); err != nil {
		return nil, err
	}
	return permit, nil
}

// Stats returns the current counters.
func (l *Limiter) Stats() Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.stats
}

func (l *Limiter) getSource(address netip.Addr) *source {
	address = address.Unmap()
	prefix := netip.PrefixFrom(address, min(address.BitLen(), ipv6SiteBits)).Masked()
	if l.sources[prefix] == nil {
		l.sources[prefix] = &source{connections: rate.NewLimiter(l.limits.ConnectionsPerSecond, l.limits.UnitsPerSource)}
	}
	return l.sources[prefix]
}

// sweepSources deletes the sources that do not differ from a new one.
func (l *Limiter) sweepSources(now time.Time) {
	if now.Sub(l.sweptAt) < sweepInterval {
		return
	}
	l.sweptAt = now
	maps.DeleteFunc(l.sources, func(_ netip.Prefix, s *source) bool {
		return s.units == 0 && s.connections.TokensAt(now) >= float64(s.connections.Burst())
	})
}

// Grow adds units to p, or fails and adds none. After Release, it succeeds without effect.
func (p *Permit) Grow(units int) error {
	p.limiter.mutex.Lock()
	defer p.limiter.mutex.Unlock()
	if p.released {
		return nil
	}
	return p.addUnits(units)
}

// Release returns the units, once the connection has authenticated or closed. It is idempotent.
func (p *Permit) Release() {
	p.limiter.mutex.Lock()
	defer p.limiter.mutex.Unlock()
	p.released = true
	p.recordUnits(-p.units)
}

func (p *Permit) addUnits(units int) error {
	limits, stats := p.limiter.limits, &p.limiter.stats
	if p.source != nil && p.source.units+units > limits.UnitsPerSource {
		stats.SourceRefusals++
		return ErrSource
	}
	if p.source != nil && p.source.units+units > maxReserveUnits {
		limits.TotalUnits -= limits.TotalUnits / reserveDivisor
	}
	if stats.Units+units > limits.TotalUnits {
		stats.TotalRefusals++
		return ErrTotal
	}
	p.recordUnits(units)
	return nil
}

func (p *Permit) recordUnits(units int) {
	p.units += units
	p.limiter.stats.Units += units
	if p.source != nil {
		p.source.units += units
	}
}
