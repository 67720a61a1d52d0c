package congestion

import "time"

// A sendHistory grows between these powers of two. The larger covers 1.6 s of a 40-person class with
// every camera on.
const (
	minHistorySize = 64
	maxHistorySize = 8192
)

// maxHistoryAge is how long a packet waits for its feedback before the history grows no more.
const maxHistoryAge = 2 * time.Second

// wrappedTime is a time or a clock offset in milliseconds, modulo 65.536 s.
type wrappedTime uint16

func wrapTime(sinceEpoch time.Duration) wrappedTime { return wrappedTime(sinceEpoch.Milliseconds()) }

func (t wrappedTime) subtract(other wrappedTime) time.Duration {
	return time.Duration(int16(t-other)) * time.Millisecond
}

// followsUnnumberedBit is the highest bit of sentPacket.size. The others hold the byte count.
const followsUnnumberedBit = 1 << 15

type sentPacket struct {
	sentAt wrappedTime
	size   uint16
}

// getByteCount returns 0 once the packet has been retransmitted.
func (p sentPacket) getByteCount() int { return int(p.size &^ followsUnnumberedBit) }

// followsUnnumbered reports whether a datagram without feedback was sent between the previous packet and p.
func (p sentPacket) followsUnnumbered() bool { return p.size&followsUnnumberedBit != 0 }

// sendHistory numbers a transport's packets, and holds those that feedback has not covered yet.
type sendHistory struct {
	// ring holds the packets from firstIndex up to nextIndex.
	ring                  []sentPacket
	firstIndex, nextIndex uint64
	// hasLoss is set when a packet leaves the history without a report of its arrival.
	hasLoss bool
	// confirmedIndex is above all such packets.
	confirmedIndex uint64
}

func (h *sendHistory) addPacket(packet sentPacket) (sequenceNumber uint16) {
	if size := len(h.ring); h.nextIndex-h.firstIndex == uint64(size) {
		switch {
		case size == 0:
			h.ring = make([]sentPacket, minHistorySize)
		case size == maxHistorySize || packet.sentAt.subtract(h.locatePacket(h.firstIndex).sentAt).Abs() > maxHistoryAge:
			h.dropPackets(h.firstIndex + 1)
		default:
			h.ring = append(h.ring, h.ring...)
		}
	}
	*h.locatePacket(h.nextIndex) = packet
	h.nextIndex++
	return uint16(h.nextIndex - 1)
}

// takePacket removes the reported packet and all earlier ones.
func (h *sendHistory) takePacket(report packetReport) (packet sentPacket, found bool) {
	index, found := h.findIndex(report.sequenceNumber)
	if !found {
		return sentPacket{}, false
	}
	if h.dropPackets(index); report.isLost {
		h.dropPackets(index + 1)
	}
	h.firstIndex = index + 1
	return *h.locatePacket(index), true
}

func (h *sendHistory) findIndex(sequenceNumber uint16) (index uint64, found bool) {
	index = h.firstIndex + uint64(sequenceNumber-uint16(h.firstIndex))
	return index, index < h.nextIndex
}

// computeMeanBytes returns the mean size of the recent packets, and at least packetOverheadBytes.
func (h *sendHistory) computeMeanBytes() float64 {
	byteCount := 0
	for _, packet := range h.ring {
		byteCount += packet.getByteCount()
	}
	return float64(max(byteCount/max(len(h.ring), 1), packetOverheadBytes))
}

func (h *sendHistory) findOldestPacket() (packet sentPacket, found bool) {
	if h.firstIndex == h.nextIndex {
		return sentPacket{}, false
	}
	return *h.locatePacket(h.firstIndex), true
}

func (h *sendHistory) discardPackets() { h.dropPackets(h.nextIndex) }

// dropPackets removes the packets below endIndex, whose arrival no report has confirmed.
func (h *sendHistory) dropPackets(endIndex uint64) {
	if endIndex > h.firstIndex {
		h.firstIndex, h.confirmedIndex, h.hasLoss = endIndex, endIndex, true
	}
}

func (h *sendHistory) locatePacket(index uint64) *sentPacket {
	return &h.ring[index&uint64(len(h.ring)-1)]
}
