package sdp

import (
	"net/netip"
	"strconv"
	"strings"
)

const (
	// These are the highest priorities of a host candidate for RTP, and priorityStep is one unit of local
	// preference (RFC 8445, section 5.1.2.1). TCP has a lower type preference (RFC 6544, section 4.2).
	udpPriority  = 126<<24 | 65535<<8 | 255
	tcpPriority  = 90<<24 | 65535<<8 | 255
	priorityStep = 1 << 8

	// Typical sizes, for preallocation.
	sessionBytes = 512
	sectionBytes = 400
)

// Marshal returns the SDP text. Mids, kinds and protocols must come from Parse or from the program,
// and track ids must satisfy protocol.ValidateTrackID: they are written without escaping.
func (d Description) Marshal() string {
	var w writer
	w.Grow(sessionBytes + sectionBytes*len(d.Sections))
	w.writeSession(d)
	for _, section := range d.Sections {
		if section.Rejected {
			w.writeRejectedSection(section)
			continue
		}
		w.writeSection(section)
		// pion and GStreamer do not read a=setup at the session level.
		w.writeLine("a=setup:", string(d.Setup))
		if section.Mid == d.BundleTag {
			w.writeCandidates(d.Endpoint.Candidates)
		}
	}
	// A send queue counts a message by its length, so the result must not retain a much larger buffer.
	if w.Cap() > w.Len()+w.Len()/4 {
		return strings.Clone(w.String())
	}
	return w.String()
}

type writer struct{ strings.Builder }

func (w *writer) writeLine(parts ...string) {
	for _, part := range parts {
		w.WriteString(part)
	}
	w.WriteString("\r\n")
}

// writeSession writes the transport attributes once, for every section to inherit.
func (w *writer) writeSession(d Description) {
	w.writeLine("v=0")
	w.writeLine("o=- ", formatDecimal(d.SessionID), " ", formatDecimal(d.Version), " IN IP4 0.0.0.0")
	w.writeLine("s=-")
	w.writeLine("c=IN IP4 0.0.0.0")
	w.writeLine("t=0 0")
	if d.BundleTag != "" {
		w.writeBundleGroup(d)
	}
	if d.ICELite {
		w.writeLine("a=ice-lite")
	}
	w.writeLine("a=ice-ufrag:", d.Endpoint.Ufrag)
	w.writeLine("a=ice-pwd:", d.Endpoint.Password)
	w.writeLine("a=fingerprint:", d.Endpoint.Fingerprint)
	w.writeLine("a=setup:", string(d.Setup))
}

func (w *writer) writeBundleGroup(d Description) {
	w.WriteString("a=group:BUNDLE ")
	w.WriteString(d.BundleTag)
	for _, section := range d.Sections {
		if !section.Rejected && section.Mid != d.BundleTag {
			w.WriteString(" ")
			w.WriteString(section.Mid)
		}
	}
	w.writeLine()
}

func (w *writer) writeSection(s Section) {
	payloadType := formatDecimal(s.PayloadType)
	formats := payloadType
	if s.RTXPayloadType != 0 {
		formats += " " + formatDecimal(s.RTXPayloadType)
	}
	w.writeLine("m=", string(s.Kind), " 9 ", s.Protocol, " ", formats)
	w.writeLine("a=mid:", s.Mid)
	w.writeLine("a=", s.Direction())
	w.writeLine("a=rtcp-mux")
	w.writeLine("a=rtpmap:", payloadType, " ", s.Codec.GetEncoding())
	w.writeExtensions(s.Extensions, payloadType)
	// Chromium requests lost audio if the remote description has this line, although its own descriptions omit it.
	w.writeLine("a=rtcp-fb:", payloadType, " nack")
	if s.Kind == Video {
		w.writeLine("a=rtcp-fb:", payloadType, " nack pli")
	}
	if parameters := s.Codec.GetParameters(); parameters != "" {
		if s.SendsStereo {
			parameters += ";sprop-stereo=1"
		}
		w.writeLine("a=fmtp:", payloadType, " ", parameters)
	}
	w.writeRTX(s)
	w.writeSource(s)
	if ssrc := s.RTXSSRCs[0]; ssrc != 0 && s.RTXPayloadType != 0 {
		w.writeLine("a=ssrc:", formatDecimal(ssrc), " cname:", formatDecimal(s.SyncGroup))
		w.writeLine("a=ssrc-group:FID ", formatDecimal(s.SSRC), " ", formatDecimal(ssrc))
	}
	w.writeLayers(s)
}

// writeSource names the synchronization group twice: browsers use the msid's stream id (RFC 8830), and
// RTP defines the CNAME for that purpose (RFC 3550, section 6.5.1).
func (w *writer) writeSource(s Section) {
	syncGroup := formatDecimal(s.SyncGroup)
	if s.TrackID != "" {
		w.writeLine("a=msid:", syncGroup, " ", s.TrackID)
	}
	if s.SSRC != 0 {
		w.writeLine("a=ssrc:", formatDecimal(s.SSRC), " cname:", syncGroup)
	}
}

// writeRejectedSection writes a placeholder format, which the grammar requires and receivers ignore.
func (w *writer) writeRejectedSection(s Section) {
	format := "0"
	if s.Kind == Application {
		format = "webrtc-datachannel"
	}
	w.writeLine("m=", string(s.Kind), " 0 ", s.Protocol, " ", format)
	if s.Mid != "" {
		w.writeLine("a=mid:", s.Mid)
	}
}

// writeCandidates writes a complete candidate list, in descending priority.
func (w *writer) writeCandidates(candidates []netip.AddrPort) {
	for index, candidate := range candidates {
		address := candidate.Addr().Unmap().String() + " " + formatDecimal(candidate.Port())
		w.writeLine("a=candidate:", strconv.Itoa(2*index+1), " 1 udp ", strconv.Itoa(udpPriority-index*priorityStep), " ", address, " typ host")
		w.writeLine("a=candidate:", strconv.Itoa(2*index+2), " 1 tcp ", strconv.Itoa(tcpPriority-index*priorityStep), " ", address, " typ host tcptype passive")
	}
	if len(candidates) > 0 {
		w.writeLine("a=end-of-candidates")
	}
}

func formatDecimal[T uint8 | uint16 | uint32 | uint64](number T) string {
	return strconv.FormatUint(uint64(number), 10)
}
