package forward

import (
	"slices"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// repeatingWriter writes each datagram twice. The receiver's replay window drops the second.
type repeatingWriter struct{ *worker }

func (w repeatingWriter) WriteDatagram(datagram []byte) {
	w.worker.WriteDatagram(datagram)
	w.worker.WriteDatagram(datagram)
}

// selectRTCPWriter repeats a keyframe request and a repeatedPacket, because their loss would cost a subscriber a round trip and more.
func (w *worker) selectRTCPWriter(packets []rtcp.Packet) transport.DatagramWriter {
	if w.destination.tcp == nil && slices.ContainsFunc(packets, needsRepetition) {
		return repeatingWriter{w}
	}
	return w
}

func needsRepetition(packet rtcp.Packet) bool {
	switch packet.(type) {
	case *rtcp.PictureLossIndication, repeatedPacket:
		return true
	}
	return false
}
