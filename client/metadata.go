package client

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// trackMetadata has what a Packet tells beyond its RTP. remoteTracks.mutex guards it.
type trackMetadata struct {
	// identity and kind outlast the track's removal from the roster, for the packets that are still in flight.
	identity  string
	kind      protocol.TrackKind
	clockRate int
	// captureTime and timestamp are those of the last packet whose link had a sender report.
	captureTime time.Time
	timestamp   uint32
}

// annotatePacket takes a packet that the splicer has rewritten. A link has no sender report for its first second or
// more, so the capture time then follows the spliced timestamps.
func (m *trackMetadata) annotatePacket(packet Packet) Packet {
	packet.Identity, packet.Kind = m.identity, m.kind
	if !packet.CaptureTime.IsZero() {
		m.captureTime, m.timestamp = packet.CaptureTime, packet.RTP.Timestamp
	} else if !m.captureTime.IsZero() {
		packet.CaptureTime = m.captureTime.Add(rtpstream.MeasureTimestampStep(m.timestamp, packet.RTP.Timestamp, m.clockRate))
	}
	return packet
}

// describeTracks gives the tracks of streams their metadata before their first packet.
func (s *Session) describeTracks(streams []table.Stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remoteTracks.mutex.Lock()
	defer s.remoteTracks.mutex.Unlock()
	for _, stream := range streams {
		metadata := &s.remoteTracks.getTrack(stream.TrackID).metadata
		if metadata.clockRate = stream.Codec.GetClockRate(); metadata.identity == "" {
			published, identity, _ := s.roster.FindTrack(stream.TrackID)
			metadata.identity, metadata.kind = identity, published.Kind
		}
	}
}

// RequestKeyframe asks the publisher of a subscribed video for a keyframe, as a decoder needs when it starts late or
// has dropped a frame. The SDK does so by itself after a loss. A node allows two requests a second for each track.
func (s *Session) RequestKeyframe(trackID string) {
	if active := s.route.Load().active; active != nil {
		active.ReportPictureLoss(trackID)
	}
}
