package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

func newSubscribedSession(onPacket func(Packet)) *Session {
	s, streams := &Session{config: Config{OnPacket: onPacket}}, []table.Stream{{TrackID: "track"}}
	s.route.Store(&route{})
	s.setRoster(roster.New(1, []protocol.Participant{{Identity: "tutor", Tracks: []protocol.Track{{ID: "track", Kind: protocol.KindScreenAudio}}}}))
	s.remoteTracks.addStreams(streams)
	s.describeTracks(streams)
	return s
}

func TestCaptureTimeContinuesOnALinkWithoutSenderReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var received Packet
		s, start := newSubscribedSession(func(packet Packet) { received = packet }), time.Unix(1e9, 0)
		receive := func(transportID uint64, sequenceNumber uint16, timestamp uint32, captureTime time.Time) time.Time {
			time.Sleep(20 * time.Millisecond)
			header := rtp.Header{SSRC: uint32(transportID), SequenceNumber: sequenceNumber, Timestamp: timestamp}
			s.acceptPacket(transportID, Packet{TrackID: "track", CaptureTime: captureTime, RTP: &rtp.Packet{Header: header}})
			return received.CaptureTime
		}
		require.Zero(t, receive(1, 0, 0, time.Time{}))
		require.Equal(t, start, receive(1, 1, 960, start))
		// The second link has another RTP clock, and its first report corrects the estimate.
		require.Equal(t, start.Add(20*time.Millisecond), receive(2, 0, 1e9, time.Time{}))
		require.Equal(t, start.Add(130*time.Millisecond), receive(2, 1, 1e9+960, start.Add(130*time.Millisecond)))
	})
}

func TestPacketKeepsItsPublisherAfterAnUnpublish(t *testing.T) {
	var received Packet
	s := newSubscribedSession(func(packet Packet) { received = packet })
	s.setRoster(roster.New(2, nil))
	s.acceptPacket(1, Packet{TrackID: "track", RTP: &rtp.Packet{}})
	require.Equal(t, "tutor", received.Identity)
	require.Equal(t, protocol.KindScreenAudio, received.Kind)
}

func TestPacketMetadataDoesNotAllocate(t *testing.T) {
	s, packet := newSubscribedSession(func(Packet) {}), &rtp.Packet{}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		packet.SequenceNumber++
		s.acceptPacket(1, Packet{TrackID: "track", CaptureTime: time.Now(), RTP: packet})
	}))
}
