package sdp

import (
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// rtxEncoding is the rtpmap value of retransmissions of video (RFC 4588, section 8.6).
const rtxEncoding = "rtx/90000"

// RTXSSRCs holds the SSRC that retransmits each spatial layer, or 0 if the author declares none.
type RTXSSRCs [table.MaxLayers]uint32

// parseRTX requires the section's payload type and layers. It ignores RTX whose packets could not be related to their layer.
func (s *Section) parseRTX(media media) error {
	if s.Kind != Video || s.RIDs != "" && s.Extensions.RepairedRID == 0 {
		return nil
	}
	if s.RTXPayloadType = findRTXPayloadType(media, s.PayloadType); s.RTXPayloadType == 0 {
		return nil
	}
	layerSSRCs := append([]uint32{s.SSRC}, s.UpperSSRCs.GetSSRCs()...)
	for value := range media.attributes.findAll("ssrc-group") {
		fields := strings.SplitN(value, " ", 4)
		if fields[0] != "FID" || len(fields) != 3 {
			continue
		}
		ssrc, err := parseSSRC(fields[1])
		if layer := slices.Index(layerSSRCs, ssrc); err == nil && layer >= 0 && ssrc != 0 {
			s.RTXSSRCs[layer], err = parseSSRC(fields[2])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findRTXPayloadType returns the RTX format whose associated payload type is original, or 0.
func findRTXPayloadType(media media, original uint8) uint8 {
	originalText := formatDecimal(original)
	for value := range media.attributes.findAll("fmtp") {
		format, parameters, _ := strings.Cut(value, " ")
		if findParameter(parameters, "apt") != originalText {
			continue
		}
		// Only the first candidate is checked, which keeps the time linear.
		for value := range media.attributes.findAll("rtpmap") {
			if mapped, encoding, _ := strings.Cut(value, " "); mapped == format && strings.EqualFold(encoding, rtxEncoding) {
				if payloadType, isValid := media.parsePayloadType(format); isValid && payloadType != original {
					return payloadType
				}
				break
			}
		}
		break
	}
	return 0
}

// findParameter returns the value of name in the parameters of an fmtp attribute, or "".
func findParameter(parameters, name string) string {
	for parameter := range strings.SplitSeq(parameters, ";") {
		if key, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); strings.EqualFold(key, name) {
			return value
		}
	}
	return ""
}

func (w *writer) writeRTX(s Section) {
	if s.RTXPayloadType != 0 {
		payloadType := formatDecimal(s.RTXPayloadType)
		w.writeLine("a=rtpmap:", payloadType, " ", rtxEncoding)
		w.writeLine("a=fmtp:", payloadType, " apt=", formatDecimal(s.PayloadType))
	}
}
