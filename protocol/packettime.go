package protocol

// CapabilityPacketTime in Hello.Capabilities asks for PacketTime messages.
const CapabilityPacketTime = "packet_time"

// LongPacketTimeMS is the PacketTime that an overloaded node asks for. It is the longest Opus frame (RFC 6716, section 2.1.4).
const LongPacketTimeMS = 60

// PacketTime asks the client for longer, and so fewer, packets of its microphone. It holds until the next one on its connection.
type PacketTime struct {
	// Milliseconds is the audio that each packet should have, or 0 to leave that to the client.
	Milliseconds int `json:"ms,omitzero"`
}
