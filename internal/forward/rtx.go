package forward

import (
	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// receiveUnboundRTP decrypts a datagram whose SSRC is no uplink's. If it is an RTX packet, plaintext then has the
// original, and the result is its uplink.
func (p *peer) receiveUnboundRTP(datagram *datagram, plaintext *transport.Plaintext) (*uplink, error) {
	if !p.session.ReceiveUnboundRTP(datagram.arrivedAt, datagram.data, plaintext) {
		return nil, errUnknownSSRC
	}
	u := p.findRepairedUplink(&plaintext.RTP.Header)
	if u == nil {
		return nil, errUnknownSSRC
	}
	return u, p.session.ReceiveRTX(datagram.arrivedAt, u.Inbound, plaintext)
}

// findRepairedUplink returns the uplink whose packets the SSRC in an authenticated header retransmits, or nil.
func (p *peer) findRepairedUplink(header *rtp.Header) *uplink {
	for _, entry := range p.entry.Uplinks {
		if entry.RTXPayloadType != 0 && (entry.RTXSSRC == header.SSRC && header.SSRC != 0 || p.bindings.matchRTX(entry, header)) {
			return p.uplinks[entry.SSRC]
		}
	}
	return nil
}
