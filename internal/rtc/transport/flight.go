package transport

import (
	"bytes"
	"sync"
	"time"
)

const (
	// defaultFlightTimeout applies until the round-trip time is known. The server's only timed flight
	// is its first, so it always uses this value.
	defaultFlightTimeout = 100 * time.Millisecond
	// flightTimeoutMargin allows for the peer's computation.
	flightTimeoutMargin = 30 * time.Millisecond
	maxFlightTimeout    = time.Second
)

// flight holds the DTLS datagrams sent since the peer's last flight, and repeats them with exponential
// backoff until the next flight starts or stopTimer is called. It is safe for concurrent use.
//
// A repeated record keeps its sequence number, unlike in RFC 6347, section 4.2.2. A flight must therefore
// fit in one datagram: Firefox discards a message that arrives early, and its repetition would be a replay.
type flight struct {
	send func(datagram []byte)

	mutex     sync.Mutex
	datagrams [][]byte
	// isOpen is true while further datagrams belong to the same flight.
	isOpen                  bool
	initialTimeout, timeout time.Duration
	timer                   *time.Timer
	isStopped               bool
}

// sendDatagram sends datagram and adds it to the flight. It does nothing after stopTimer.
func (f *flight) sendDatagram(datagram []byte) {
	if f.recordDatagram(datagram) {
		f.send(datagram)
	}
}

func (f *flight) recordDatagram(datagram []byte) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStopped {
		return false
	}
	if !f.isOpen {
		f.datagrams, f.isOpen, f.timeout = nil, true, f.initialTimeout
	}
	f.datagrams = append(f.datagrams, bytes.Clone(datagram))
	if f.timer == nil {
		f.timer = time.AfterFunc(f.timeout, f.handleTimeout)
	} else {
		f.timer.Reset(f.timeout)
	}
	return true
}

// endFlight makes the next datagram start a new flight.
func (f *flight) endFlight() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isOpen = false
}

func (f *flight) sendAgain() {
	f.mutex.Lock()
	datagrams := f.datagrams
	f.mutex.Unlock()
	for _, datagram := range datagrams {
		f.send(datagram)
	}
}

func (f *flight) handleTimeout() {
	f.sendAgain()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isStopped {
		f.timeout = min(f.timeout*3/2, maxFlightTimeout)
		f.timer.Reset(f.timeout)
	}
}

func (f *flight) setRoundTripTime(roundTripTime time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.initialTimeout = min(roundTripTime*5/4+flightTimeoutMargin, maxFlightTimeout)
}

func (f *flight) stopTimer() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStopped = true
	if f.timer != nil {
		f.timer.Stop()
	}
}
