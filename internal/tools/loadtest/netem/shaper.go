package netem

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// minRetransmissionTimeout is what a TCP sender waits for an acknowledgement beyond one RTT.
	minRetransmissionTimeout = 200 * time.Millisecond
	// maxQueueDelay is the buffer of a rate-limited direction. A datagram that finds it full is dropped.
	maxQueueDelay = 100 * time.Millisecond
	// maxSegmentBytes is the TCP payload of one packet. Loss applies to each packet of a write.
	maxSegmentBytes = 1460
	// udpHeaderBytes are the IPv4 and UDP headers, which count toward a rate limit.
	udpHeaderBytes = 28
)

// shaper computes arrival times for one direction of a link. All the link's sockets share it.
type shaper struct {
	delay, jitter time.Duration
	loss          float64
	*transmitter
}

// transmitter is the state that the shapers for all destinations share.
type transmitter struct {
	mutex  sync.Mutex
	random *rand.Rand
	// rateLimits are in kbps. The lowest applies.
	rateLimits []float64
	// idleAt is when the rate limiter has sent all that is queued.
	idleAt time.Time
}

func newShaper(profile Profile, kbps float64, random *rand.Rand) *shaper {
	s := &shaper{
		delay: profile.RTT / 2, jitter: profile.Jitter / 2, loss: profile.Loss,
		transmitter: &transmitter{random: rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))},
	}
	if kbps > 0 {
		s.rateLimits = []float64{kbps}
	}
	return s
}

// newDelayShaper returns a shaper without jitter, loss or a rate limit.
func newDelayShaper(delay time.Duration) *shaper {
	return &shaper{delay: delay, transmitter: &transmitter{}}
}

// addDelay returns a shaper for a more distant destination. It shares the rate limit of s.
func (s *shaper) addDelay(delay time.Duration) *shaper {
	distant := *s
	distant.delay += delay
	return &distant
}

// shaperPair has both directions between a client and one destination.
type shaperPair struct{ uplink, downlink *shaper }

func (s *shaper) addRateLimit(kbps float64) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rateLimits = append(s.rateLimits, kbps)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index := slices.Index(s.rateLimits, kbps)
		s.rateLimits = slices.Delete(s.rateLimits, index, index+1)
	}
}

func (s *shaper) getRateLimit() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.rateLimits) == 0 {
		return 0
	}
	return slices.Min(s.rateLimits)
}

func (s *shaper) getRetransmissionTimeout() time.Duration {
	return 2*s.delay + minRetransmissionTimeout
}

// scheduleDatagram returns when a UDP payload of size bytes that is sent at now arrives.
func (s *shaper) scheduleDatagram(now time.Time, size int) (arrival time.Time, isDelivered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drawLoss(1) || s.idleAt.Sub(now) > maxQueueDelay {
		return time.Time{}, false
	}
	return s.transmitBytes(now, size+udpHeaderBytes), true
}

// scheduleSegment returns when size bytes of a TCP stream that are sent at now arrive.
func (s *shaper) scheduleSegment(now time.Time, size int) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	arrival := s.transmitBytes(now, size)
	if s.drawLoss(1 + size/maxSegmentBytes) {
		return arrival.Add(s.getRetransmissionTimeout())
	}
	return arrival
}

// drawLoss reports whether at least one of packetCount packets is lost.
func (s *shaper) drawLoss(packetCount int) bool {
	return s.loss > 0 && s.random.Float64() >= math.Pow(1-s.loss, float64(packetCount))
}

func (s *shaper) transmitBytes(now time.Time, size int) time.Time {
	if len(s.rateLimits) > 0 {
		if s.idleAt.After(now) {
			now = s.idleAt
		}
		now = now.Add(time.Duration(float64(size*8) / slices.Min(s.rateLimits) * float64(time.Millisecond)))
		s.idleAt = now
	}
	if s.jitter > 0 {
		now = now.Add(time.Duration(s.random.Int64N(int64(s.jitter))))
	}
	return now.Add(s.delay)
}
