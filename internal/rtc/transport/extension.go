package transport

import (
	"encoding/binary"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// extensionHeaderBytes are the profile and the length of an extension block, whose size is a multiple of wordBytes.
	extensionHeaderBytes = 4
	wordBytes            = 4
	// maxDisplayPayloadBytes leaves room for the two words that a rtpstream.Display adds to a header.
	maxDisplayPayloadBytes = MaxPayloadBytes - 2*wordBytes
)

// appendExtension adds an element in the one-byte format (RFC 8285, section 4.2) to an RTP header without CSRCs.
// finishExtensions must follow the last one.
func appendExtension(header []byte, id uint8, value ...byte) []byte {
	if len(header) == rtpHeaderBytes {
		header[0] |= extensionBit
		header = append(binary.BigEndian.AppendUint16(header, rtp.ExtensionProfileOneByte), 0, 0)
	}
	return append(append(header, id<<4|byte(len(value)-1)), value...)
}

// finishExtensions pads the extension block of header, if it has one, and writes its length.
func finishExtensions(header []byte) []byte {
	if len(header) == rtpHeaderBytes {
		return header
	}
	for len(header)%wordBytes != 0 {
		header = append(header, 0)
	}
	header[rtpHeaderBytes+extensionHeaderBytes-1] = byte((len(header) - rtpHeaderBytes - extensionHeaderBytes) / wordBytes)
	return header
}

// appendDisplay adds the parts of display that have an id in extensions.
func appendDisplay(header []byte, display rtpstream.Display, extensions table.Extensions) []byte {
	if display.HasOrientation && extensions.Orientation != 0 {
		header = appendExtension(header, extensions.Orientation, display.Orientation)
	}
	if display.HasColorSpace && extensions.ColorSpace != 0 {
		header = appendExtension(header, extensions.ColorSpace, display.ColorSpace[:]...)
	}
	return header
}

// readDisplay returns nothing for a packet that would not fit a datagram with it.
func readDisplay(packet *rtp.Packet, extensions table.Extensions) (display rtpstream.Display) {
	if !packet.Marker || len(packet.Payload) > maxDisplayPayloadBytes {
		return display
	}
	if value := packet.GetExtension(extensions.Orientation); len(value) == 1 {
		display.Orientation, display.HasOrientation = value[0], true
	}
	// HDR metadata may follow. VP8 has only 8 bits per sample, and cannot use it.
	if value := packet.GetExtension(extensions.ColorSpace); len(value) >= rtpstream.ColorSpaceBytes {
		display.ColorSpace, display.HasColorSpace = [rtpstream.ColorSpaceBytes]byte(value), true
	}
	return display
}
