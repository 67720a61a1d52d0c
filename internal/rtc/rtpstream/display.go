package rtpstream

// ColorSpaceBytes is the size of a color space without HDR metadata. One with it does not fit a one-byte header extension.
const ColorSpaceBytes = 4

// Display holds the header extensions that tell a receiver how to show a frame. A sender puts them on the frame's last
// packet. They are forwarded unchanged, and cached with the packet, so that a retransmission is identical.
type Display struct {
	// Orientation is the value of urn:3gpp:video-orientation (3GPP TS 26.114, section 7.4.5).
	Orientation uint8
	// ColorSpace has the primaries, the transfer function, the matrix, and the range with the chroma siting.
	ColorSpace                    [ColorSpaceBytes]byte
	HasOrientation, HasColorSpace bool
}
