package overload

import (
	"slices"
	"time"
)

const (
	// The provenRate is the highest of the current period and the previous one.
	provenPeriod = 5 * time.Second
	// An output of minRiseRatio times the provenRate has risen, as by the rooms of another node.
	minRiseRatio = 1.15
)

// rate is what crosses the node's link per second.
type rate struct{ packets, bits float64 }

func (r rate) scale(factor float64) rate { return rate{factor * r.packets, factor * r.bits} }

func (r rate) raiseTo(other rate) rate {
	return rate{max(r.packets, other.packets), max(r.bits, other.bits)}
}

func (r rate) lowerTo(other rate) rate {
	return rate{min(r.packets, other.packets), min(r.bits, other.bits)}
}

// sendHistory has the rates of the last updates, the newest first.
type sendHistory [7]rate

func (h *sendHistory) addRate(sent rate) {
	copy(h[1:], h[:])
	h[0] = sent
}

// getReportedRate returns the mean of the updates that the current feedback describes.
func (h *sendHistory) getReportedRate() rate { return computeMean(h[1:5]) }

// computeMedian ignores a stall of the process, and the burst after it.
func (h *sendHistory) computeMedian() rate {
	var packets, bits [len(h)]float64
	for index, sent := range h {
		packets[index], bits[index] = sent.packets, sent.bits
	}
	slices.Sort(packets[:])
	slices.Sort(bits[:])
	return rate{packets[len(h)/2], bits[len(h)/2]}
}

func computeMean(rates []rate) (sum rate) {
	for _, r := range rates {
		sum = rate{sum.packets + r.packets, sum.bits + r.bits}
	}
	return sum.scale(1 / float64(len(rates)))
}

// provenRate is the highest rate that the link has recently carried without loss or a queue.
type provenRate struct {
	current, previous rate
	periodEndsAt      time.Time
}

func (p *provenRate) addRate(now time.Time, carried rate) {
	if !now.Before(p.periodEndsAt) {
		p.current, p.previous, p.periodEndsAt = rate{}, p.current, now.Add(provenPeriod)
	}
	p.current = p.current.raiseTo(carried)
}

func (p *provenRate) getRate() rate { return p.current.raiseTo(p.previous) }

func (p *provenRate) isExceededBy(packetRate float64) bool {
	proven := p.getRate().packets
	return proven > 0 && packetRate >= minRiseRatio*proven
}
