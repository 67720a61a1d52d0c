package transport

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/parity"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// WriteRedundancy follows the write of datagram, which EncryptRTP made from packet, on a path that can lose it.
// For a protected frame it writes parity if the other end uses that. Otherwise it repeats the first and the last
// packet, whose loss the receiver would notice late. A late packet is always repeated. A path that has shown
// congestion gets nothing.
func (s *Session) WriteRedundancy(sender *rtpstream.Sender, packet rtpstream.Packet, datagram []byte, writer DatagramWriter) {
	switch protection := packet.Protection; {
	case protection == rtpstream.Unprotected || s.Estimator.IsLimited():
	case s.UsesParity && protection != rtpstream.ProtectedLate:
		if writeParity(sender, packet, datagram, writer); sender.Parity == nil {
			s.Estimator.RecordRedundancy()
		}
	case protection != rtpstream.ProtectedNext || packet.Marker:
		writer.WriteDatagram(datagram)
		s.Estimator.RecordRedundancy()
	}
}

func writeParity(sender *rtpstream.Sender, packet rtpstream.Packet, datagram []byte, writer DatagramWriter) {
	if sender.Parity == nil || packet.Protection == rtpstream.ProtectedFirst {
		sender.Parity = parity.NewEncoder()
	}
	if isFull := sender.Parity.AddDatagram(datagram); isFull || packet.Marker {
		sender.Parity.FinishGroup(writer.WriteDatagram)
		sender.Parity.Release()
		sender.Parity = nil
	}
}

// retainDatagram keeps the datagrams of a frame for which parity may follow. It must precede Receive.
func (i *Inbound) retainDatagram(now time.Time, packet rtpstream.Packet, datagram []byte) {
	if startsFrame, mayBeProtected := i.ClassifyPacket(now, packet); startsFrame {
		if i.decoder != nil {
			i.decoder.Release()
		}
		if i.decoder = nil; mayBeProtected {
			i.decoder = parity.NewDecoder()
		}
	}
	if i.decoder != nil {
		i.decoder.AddDatagram(datagram)
	}
}

// RecoverDatagrams takes a Parity datagram with i's SSRC, and returns the lost SRTP datagrams that it determines.
// The caller handles them as if they had arrived.
func (i *Inbound) RecoverDatagrams(datagram []byte) [][]byte {
	if i.decoder == nil {
		i.decoder = parity.NewDecoder() // The whole frame may be lost.
	}
	return slices.DeleteFunc(i.decoder.RecoverDatagrams(datagram), func(recovered []byte) bool { return Classify(recovered) != SRTP })
}
