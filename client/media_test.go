package client

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const publisherID, subscriberID = 1, 2

// connectTransports returns a driver with two transports, between which an engine forwards streams.
func connectTransports(t *testing.T, streams []table.Stream, onPacket func(Packet)) *driver {
	t.Helper()
	engine, err := forward.Start(forward.Config{BindIPs: []netip.Addr{netip.MustParseAddr("127.0.0.1")}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	certificate, err := transport.NewCertificate()
	require.NoError(t, err)
	config := Config{OnPacket: onPacket, Dial: new(net.Dialer).DialContext, Trace: &Trace{}}
	d, room := newDriver(&Session{config: config, inbox: mailbox.New[clientstate.Input]()}, certificate), engine.OpenRoom()
	d.session.route.Store(&route{})

	connect := func(id uint64, ufrag string, sending, receiving []table.Stream) table.Transport {
		server := sdp.Endpoint{Ufrag: ufrag, Password: "password", Fingerprint: room.Fingerprint(), Candidates: room.Candidates()}
		d.executeMediaEffect(clientstate.ConfigureTransport{
			TransportID: id, Local: sdp.Endpoint{Ufrag: "client"}, Remote: server, Sending: sending, Receiving: receiving,
		})
		t.Cleanup(d.transports[id].Close)
		entry := table.Transport{
			ID: id, LocalUfrag: ufrag, LocalPassword: server.Password,
			RemoteUfrag: "client", RemoteFingerprint: certificate.Fingerprint(), Downlinks: receiving,
		}
		for _, stream := range sending {
			entry.Uplinks = append(entry.Uplinks, table.Uplink{Stream: stream})
		}
		return entry
	}
	room.Update(table.Table{Transports: []table.Transport{
		connect(publisherID, "publisher", streams, nil), connect(subscriberID, "subscriber", nil, streams),
	}})
	return d
}

func TestRosterFiltersThePacketsOfAReplicaThatIsNotTheOwner(t *testing.T) {
	streams := []table.Stream{{TrackID: "stopped", SSRC: 1, PayloadType: 111}, {TrackID: "kept", SSRC: 2, PayloadType: 111}}
	packetCounts := map[string]*atomic.Int32{"stopped": {}, "kept": {}}
	d := connectTransports(t, streams, func(packet Packet) { packetCounts[packet.TrackID].Add(1) })
	d.executeMediaEffect(clientstate.SelectTransports{PrimaryID: subscriberID})
	sendUntilReceived := func(trackID string) {
		expectedCount := packetCounts[trackID].Load() + 10
		require.Eventually(t, func() bool {
			for _, stream := range streams {
				_ = d.transports[publisherID].WriteRTP(stream.TrackID, &rtp.Packet{Payload: []byte{0}}) // It fails until DTLS connects.
			}
			return packetCounts[trackID].Load() >= expectedCount
		}, 30*time.Second, 5*time.Millisecond)
	}
	sendUntilReceived("stopped")

	d.session.identity, d.session.roster = "alice", roster.New(1, []protocol.Participant{
		{Identity: "alice", AutoSubscribe: true}, {Identity: "bob", Tracks: []protocol.Track{{ID: "stopped", Muted: true}, {ID: "kept"}}},
	})
	d.executeMediaEffect(clientstate.SelectTransports{})
	sendUntilReceived("kept") // An OnPacket call may have been in progress.
	expectedCount := packetCounts["stopped"].Load()
	sendUntilReceived("kept")
	require.Equal(t, expectedCount, packetCounts["stopped"].Load())
}

func TestMaxPayloadFitsTheMinimumIPv6MTU(t *testing.T) {
	const minimumMTU, ipv6HeaderBytes, udpHeaderBytes, turnChannelHeaderBytes = 1280, 40, 8, 4
	srtpOverheadBytes := udp.MaxDatagramBytes - transport.MaxPayloadBytes
	require.LessOrEqual(t, ipv6HeaderBytes+udpHeaderBytes+turnChannelHeaderBytes+srtpOverheadBytes+MaxPayloadBytes, minimumMTU)
}

func TestOversizedPayloadIsAnErrorWithoutASession(t *testing.T) {
	track := NewLocalTrack(TrackConfig{})
	require.ErrorIs(t, track.WriteRTP(&rtp.Packet{Payload: make([]byte, 1464)}), ErrNotSending)
	require.ErrorContains(t, track.WriteRTP(&rtp.Packet{Payload: make([]byte, 1465)}), "has 1465 bytes, expected at most 1464")
}

func TestDroppedPacketDoesNotMoveATracksTimeline(t *testing.T) {
	var tracks remoteTracks
	tracks.addStreams([]table.Stream{{TrackID: "audio"}})
	tracks.setUnsubscribe("audio", &Call{})
	require.False(t, tracks.admitPacket(time.Now(), 1, "audio", &rtp.Packet{Header: rtp.Header{Timestamp: 100}}))
	tracks.setUnsubscribe("audio", nil)
	packet := rtp.Packet{Header: rtp.Header{Timestamp: 4e9}}
	require.True(t, tracks.admitPacket(time.Now(), 2, "audio", &packet))
	require.Equal(t, uint32(4e9), packet.Timestamp)
}
