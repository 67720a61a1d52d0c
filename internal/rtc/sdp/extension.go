package sdp

import (
	"strconv"
	"strings"

	pionsdp "github.com/pion/sdp/v3"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// The header extension ids that Chromium assigns.
const (
	AudioLevelID        uint8 = 1
	TransportSequenceID uint8 = 3
)

// maxExtensionID is the highest id of the one-byte header format (RFC 8285, section 4.2).
const maxExtensionID = 14

// parseExtensions ignores an extension that has a direction, a higher id, or the other one's id.
func parseExtensions(attributes attributeList) (extensions table.Extensions) {
	for value := range attributes.findAll("extmap") {
		text, value, _ := strings.Cut(value, " ")
		var target *uint8
		switch uri, _, _ := strings.Cut(value, " "); uri {
		case pionsdp.TransportCCURI:
			target = &extensions.TransportSequence
		case pionsdp.AudioLevelURI:
			target = &extensions.AudioLevel
		case pionsdp.SDESMidURI:
			target = &extensions.MID
		case pionsdp.SDESRTPStreamIDURI:
			target = &extensions.RID
		default:
			continue
		}
		if id, err := strconv.ParseUint(text, 10, 8); err == nil && id <= maxExtensionID {
			*target = uint8(id)
		}
	}
	if extensions.AudioLevel == extensions.TransportSequence {
		extensions.AudioLevel = 0
	}
	return extensions
}

func (w *writer) writeExtensions(extensions table.Extensions, payloadType string) {
	if id := extensions.AudioLevel; id != 0 {
		w.writeLine("a=extmap:", formatDecimal(id), " ", pionsdp.AudioLevelURI)
	}
	if id := extensions.MID; id != 0 {
		w.writeLine("a=extmap:", formatDecimal(id), " ", pionsdp.SDESMidURI)
	}
	if id := extensions.RID; id != 0 {
		w.writeLine("a=extmap:", formatDecimal(id), " ", pionsdp.SDESRTPStreamIDURI)
	}
	if id := extensions.TransportSequence; id != 0 {
		w.writeLine("a=extmap:", formatDecimal(id), " ", pionsdp.TransportCCURI)
		w.writeLine("a=rtcp-fb:", payloadType, " transport-cc")
	}
}
