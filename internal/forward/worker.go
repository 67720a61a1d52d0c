package forward

import (
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/watchdog"
	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// worker holds the buffers of one goroutine of the pool. It keeps no room's state between jobs.
type worker struct {
	engine *Engine
	jobs   chan job
	// probe is that of the goroutine that uses the worker.
	probe *watchdog.Probe

	batches [familyCount]*udp.Batch
	// destination is where WriteDatagram sends, and sentCount and sentBytes are what it has sent since the last flush.
	destination          clientAddress
	sentCount, sentBytes int
	// rtpRoom is the room whose RTP packets await flushDatagrams, or nil. They belong to the period that began
	// at permitStart.
	rtpRoom     *Room
	permitStart time.Time
	// payloads holds the payloads of the current batch's queued packets.
	payloads  []byte
	streams   subscriberStreams
	responder transport.Responder
	plaintext transport.Plaintext
	arrivals  congestion.ArrivalSet
}

func newWorker(engine *Engine) *worker {
	w := &worker{engine: engine, jobs: make(chan job, 1)}
	for family, sockets := range engine.port.socketsByFamily {
		if len(sockets) > 0 {
			w.batches[family] = sockets[rand.N(len(sockets))].NewBatch()
			w.batches[family].AllowWrite = w.allowWrite
		}
	}
	return w
}

// retainPacket returns packet with a payload that is valid until the end of the batch.
func (w *worker) retainPacket(packet rtpstream.Packet) rtpstream.Packet {
	start := len(w.payloads)
	w.payloads = append(w.payloads, packet.Payload...)
	packet.Payload = w.payloads[start:]
	return packet
}

// Reserve implements transport.DatagramWriter.
func (w *worker) Reserve() []byte { return w.batches[getFamily(w.destination.Addr())].Reserve() }

// WriteDatagram implements transport.DatagramWriter.
func (w *worker) WriteDatagram(datagram []byte) {
	w.countDatagram(datagram)
	w.sendDatagram(datagram, w.destination)
}

// writeRTP is WriteDatagram for a packet of the batch that r runs.
func (w *worker) writeRTP(r *router, class icetcp.Class, datagram []byte) {
	if w.destination.tcp != nil {
		w.countDatagram(datagram)
		w.destination.tcp.QueueDatagram(r.now, class, datagram)
		return
	}
	w.rtpRoom, w.permitStart = r.room, r.permitStart
	w.WriteDatagram(datagram)
}

func (w *worker) countDatagram(datagram []byte) {
	w.sentCount, w.sentBytes = w.sentCount+1, w.sentBytes+len(datagram)
}

// sendDatagram sends a copy of datagram by the next flushDatagrams.
func (w *worker) sendDatagram(datagram []byte, address clientAddress) {
	if address.tcp != nil {
		address.tcp.WriteDatagram(datagram)
	} else {
		w.batches[getFamily(address.Addr())].Add(address.Route, datagram)
	}
}

func (w *worker) flushDatagrams() {
	w.engine.counters[packetsOut].Add(int64(w.sentCount))
	w.engine.usage.bytesOut.Add(uint64(w.sentBytes))
	w.sentCount, w.sentBytes = 0, 0
	for _, batch := range w.batches {
		if batch != nil {
			w.engine.counters[sendFailures].Add(int64(batch.Flush()))
		}
	}
	w.rtpRoom = nil
}

func (w *worker) allowWrite(datagramCount int) bool {
	// The batch of a room that is too large for the node can last for seconds.
	w.probe.RecordProgress()
	w.engine.config.ReportProgress()
	return w.rtpRoom == nil || w.rtpRoom.allowSend(w.permitStart, datagramCount)
}
