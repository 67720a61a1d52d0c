package client

import (
	"testing"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestTrackStartsAnewAtAFallbackAndDropsThePreviousCodec(t *testing.T) {
	var received []Packet
	s := &Session{config: Config{VideoCodecs: []protocol.Codec{protocol.CodecH264}, OnPacket: func(packet Packet) { received = append(received, packet) }}}
	s.route.Store(&route{})
	setCodec := func(name protocol.Codec) {
		tracks := []protocol.Track{{ID: "camera", Kind: protocol.KindVideo, Codec: name}}
		s.setRoster(roster.New(s.roster.Sequence+1, []protocol.Participant{{Identity: "phone", Tracks: tracks}}))
	}
	receivePacket := func(transportID uint64, name protocol.Codec, payload ...byte) {
		header := rtp.Header{SSRC: uint32(transportID), Marker: true}
		if packet := (Packet{TrackID: "camera", Codec: name, RTP: &rtp.Packet{Header: header, Payload: payload}}); s.hasCurrentCodec(packet) {
			s.acceptPacket(transportID, packet)
		}
	}
	setCodec(protocol.CodecH264)
	s.remoteTracks.addStreams([]table.Stream{{TrackID: "camera", Codec: codec.H264}})
	receivePacket(1, protocol.CodecH264, 0x67, 0x42, 0xc0)
	setCodec("")
	receivePacket(2, protocol.CodecVP8, 0x90, 0x80, 0x80, 10, 0)
	receivePacket(1, protocol.CodecH264, 0x41, 0xe0, 0)
	receivePacket(3, protocol.CodecVP8, 0x90, 0x80, 0x80, 90, 0)

	require.Len(t, received, 3)
	require.Equal(t, protocol.CodecH264, received[0].Codec)
	require.EqualValues(t, 11, codec.VP8.ParsePayload(received[2].RTP.Payload).Numbers.PictureID, "a later move continues the picture ids of VP8")
}
