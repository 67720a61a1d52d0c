package rtpstream

// PacketID is the identity that a publisher gives an audio packet. It is the same on every link, so a subscriber
// can merge what several nodes forward. The zero value means that the packet has none.
//
// Bit 31 is set in an identity, bit 30 marks a copy, and the remaining bits are the packet's number. A browser's copy has only bit 30.
type PacketID uint32

const (
	// PacketNumberCount is the modulus of a PacketID's number.
	PacketNumberCount = 1 << 30

	presentBit PacketID = 1 << 31
	copyBit    PacketID = 1 << 30
)

// NewPacketID returns the identity of the original of a track's packet with this number.
func NewPacketID(number uint64) PacketID { return presentBit | PacketID(number%PacketNumberCount) }

// IsValid reports whether id derives from NewPacketID.
func (id PacketID) IsValid() bool { return id&presentBit != 0 }

// ToCopy returns the identity with which the packet is sent to the replicas that are not active.
func (id PacketID) ToCopy() PacketID { return id | copyBit }

// IsCopy reports whether the publisher has sent the packet's original to another replica.
func (id PacketID) IsCopy() bool { return id&copyBit != 0 }

// GetNumber returns a value below PacketNumberCount. It rises by 1 with each packet of the track.
func (id PacketID) GetNumber() uint32 { return uint32(id % PacketNumberCount) }

// GetNextSourceIndex returns the lowest source index that s can send and that is above all that it has sent.
func (s *Sender) GetNextSourceIndex() uint64 {
	if s.hasSegment {
		return s.nextIndex - s.indexOffset
	}
	return s.minSourceIndex
}
