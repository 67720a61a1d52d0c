package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
	"github.com/wovenleaf/rsfu/protocol"
)

var (
	audioStream           = table.Stream{TrackID: "microphone", SSRC: 8, PayloadType: 111, Extensions: table.Extensions{TransportSequence: 3}}
	masterKey, masterSalt = []byte("0123456789abcdef"), []byte("0123456789ab")
)

// newLoopbackSession returns a Session that can decrypt its own output.
func newLoopbackSession(t testing.TB) *Session {
	keys, err := NewKeys(srtp.ProtectionProfileAeadAes128Gcm, srtp.SessionKeys{LocalMasterKey: masterKey, LocalMasterSalt: masterSalt, RemoteMasterKey: masterKey, RemoteMasterSalt: masterSalt})
	require.NoError(t, err)
	session := NewSession()
	session.SetKeys(keys)
	return session
}

func encryptIndex(session *Session, index uint64) []byte {
	packet := rtpstream.Packet{Index: index, Payload: []byte("audio")}
	return session.EncryptRTP(startTime, make([]byte, 0, udp.MaxDatagramBytes), session.OpenSender(audioStream), packet)
}

type datagramList [][]byte

func (l *datagramList) Reserve() []byte { return make([]byte, 0, udp.MaxDatagramBytes) }

func (l *datagramList) WriteDatagram(datagram []byte) { *l = append(*l, datagram) }

func createStandardContext(t testing.TB) *srtp.Context {
	context, err := srtp.CreateContext(masterKey, masterSalt, srtp.ProtectionProfileAeadAes128Gcm)
	require.NoError(t, err)
	return context
}

func TestStandardPeerExchangesPaddedRTPAndTransportFeedback(t *testing.T) {
	session, peer := newLoopbackSession(t), createStandardContext(t)
	stream := audioStream
	stream.SSRC = 0x89abcdef
	inbound := session.OpenInbound(stream)
	var plaintext Plaintext
	for number := range byte(10) {
		packet := rtp.Packet{Payload: []byte("audio"), Header: rtp.Header{
			Version: 2, Padding: true, PaddingSize: 3, PayloadType: 111, SequenceNumber: uint16(number), SSRC: stream.SSRC,
		}}
		require.NoError(t, packet.SetExtension(3, []byte{0, number}))
		data, err := packet.Marshal()
		require.NoError(t, err)
		data, err = peer.EncryptRTP(nil, data, nil)
		require.NoError(t, err)
		require.NoError(t, session.ReceiveRTP(startTime.Add(time.Duration(number)*20*time.Millisecond), data, inbound, &plaintext))
		require.Equal(t, packet.Payload, plaintext.Packet.Payload)
	}

	var datagrams datagramList
	require.NoError(t, session.SendRTCP(nil, &datagrams))
	require.Len(t, datagrams, 1)
	compound, err := peer.DecryptRTCP(nil, datagrams[0], nil)
	require.NoError(t, err)
	packets, err := rtcp.Unmarshal(compound)
	require.NoError(t, err)
	require.Len(t, packets[1].(*rtcp.TransportLayerCC).RecvDeltas, 10)

	datagram, err := createStandardContext(t).EncryptRTCP(nil, compound, nil)
	require.NoError(t, err)
	_, err = session.ReceiveRTCP(startTime, datagram, &plaintext)
	require.NoError(t, err)
}

func TestStandardReceiverDecryptsAcrossRollover(t *testing.T) {
	session := newLoopbackSession(t)
	receiver := createStandardContext(t)
	for index := uint64(0); index < 200_000; index += 1000 {
		_, err := receiver.DecryptRTP(nil, encryptIndex(session, index), nil)
		require.NoError(t, err, "index %d", index)
	}
}

func TestReceiveRTPRejectsForgeriesAndReplays(t *testing.T) {
	session := newLoopbackSession(t)
	var plaintext Plaintext
	inbound, datagram := session.OpenInbound(audioStream), encryptIndex(session, 900)
	forged := bytes.Clone(datagram)
	forged[rtpHeaderBytes]++
	require.ErrorIs(t, session.ReceiveRTP(startTime, forged, inbound, &plaintext), ErrUnauthenticated)
	require.NoError(t, session.ReceiveRTP(startTime, datagram, inbound, &plaintext))
	require.True(t, plaintext.IsNewest)
	require.NoError(t, session.ReceiveRTP(startTime, encryptIndex(session, 1), inbound, &plaintext))
	require.False(t, plaintext.IsNewest)
	require.ErrorIs(t, session.ReceiveRTP(startTime, datagram, inbound, &plaintext), ErrReplayed)
	session.CloseInbound(inbound)
	require.ErrorIs(t, session.ReceiveRTP(startTime, datagram, session.OpenInbound(audioStream), &plaintext), ErrReplayed)
}

func TestReceiveRTPResynchronizesRolloverCounter(t *testing.T) {
	session := newLoopbackSession(t)
	var plaintext Plaintext
	inbound := session.OpenInbound(audioStream)
	for _, firstIndex := range []uint64{70_000, 110_000, 500_000} {
		for index := firstIndex; index < firstIndex+maxRolloverSearch; index++ {
			_ = session.ReceiveRTP(startTime, encryptIndex(session, index), inbound, &plaintext)
		}
		require.Equal(t, firstIndex+maxRolloverSearch, inbound.NextIndex())
	}
}

func TestRTCPIsSplitAuthenticatedAndParsed(t *testing.T) {
	session := newLoopbackSession(t)
	packets := append(session.AppendReceiverReports(nil, make([]rtcp.ReceptionReport, 62)),
		&rtcp.PictureLossIndication{MediaSSRC: 1},
		&rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: 2}}},
		&rtcp.TransportLayerNack{MediaSSRC: 3, Nacks: rtcp.NackPairsFromSequenceNumbers([]uint16{65535, 1})})
	var datagrams datagramList
	require.NoError(t, session.SendRTCP(packets, &datagrams))
	require.Len(t, datagrams, 2)
	require.Equal(t, SRTCP, Classify(datagrams[0]))

	feedback, err := session.ReceiveRTCP(startTime, datagrams[0], &Plaintext{})
	require.NoError(t, err)
	require.False(t, feedback.IsNewest, "the first packet of an SSRC might be a replay")
	feedback, err = session.ReceiveRTCP(startTime, datagrams[1], &Plaintext{})
	require.NoError(t, err)
	require.True(t, feedback.IsNewest)
	require.Len(t, feedback.ReceptionReports, 31)
	require.Equal(t, []uint32{1, 2}, feedback.KeyframeSSRCs)
	lost := map[uint16]uint32{}
	for ssrc, sequenceNumber := range feedback.LostPackets {
		lost[sequenceNumber] = ssrc
	}
	require.Equal(t, map[uint16]uint32{65535: 3, 1: 3}, lost)

	_, err = session.ReceiveRTCP(startTime, datagrams[0], &Plaintext{})
	require.ErrorIs(t, err, ErrReplayed)
	datagrams[0][len(datagrams[0])-1] = 99
	_, err = session.ReceiveRTCP(startTime, datagrams[0], &Plaintext{})
	require.ErrorIs(t, err, ErrUnauthenticated)
}

func TestRTCPReplayIsRejectedWithOneSenderSSRCPerSection(t *testing.T) {
	session := newLoopbackSession(t)
	var datagrams datagramList
	for ssrc := range uint32(protocol.MaxRoomTracks) {
		session.feedbackSSRC = ssrc
		require.NoError(t, session.SendRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{}}, &datagrams))
	}
	for _, expectedErr := range []error{nil, ErrReplayed} {
		for _, datagram := range datagrams {
			_, err := session.ReceiveRTCP(startTime, datagram, &Plaintext{})
			require.ErrorIs(t, err, expectedErr)
		}
	}
}

// FuzzReceive passes its input both as a datagram and as the plaintext of an authenticated peer.
func FuzzReceive(f *testing.F) {
	f.Add([]byte("\x80\x60\x00\x01\x00\x00\x00\x02\x00\x00\x00\x08\x10\x00"))
	f.Add([]byte("\xb0\x60\x00\x01\x00\x00\x00\x02\x00\x00\x00\x08\xbe\xde\x00\x01\x10\x00\x00\x00\x10\x00\x01"))
	compound, err := rtcp.Marshal([]rtcp.Packet{&rtcp.SenderReport{}, &rtcp.TransportLayerNack{Nacks: []rtcp.NackPair{{}}}, &rtcp.PictureLossIndication{}})
	require.NoError(f, err)
	f.Add(compound)
	f.Fuzz(func(t *testing.T, input []byte) {
		session := newLoopbackSession(t)
		inbound := session.OpenInbound(table.Stream{Codec: codec.VP8, PayloadType: 96, Extensions: table.Extensions{TransportSequence: 1}})
		receiveDatagram := func(datagram []byte) error {
			switch Classify(datagram) {
			case SRTP:
				return session.ReceiveRTP(startTime, datagram, inbound, &Plaintext{})
			case SRTCP:
				_, err := session.ReceiveRTCP(startTime, datagram, &Plaintext{})
				return err
			default:
				return ErrMalformed
			}
		}
		require.Error(t, receiveDatagram(input))
		sender := createStandardContext(t)
		asRTP, _ := sender.EncryptRTP(nil, input, nil)
		asRTCP, _ := sender.EncryptRTCP(nil, input, nil)
		for _, datagram := range [][]byte{asRTP, asRTCP} {
			if receiveDatagram(datagram) == nil {
				require.ErrorIs(t, receiveDatagram(datagram), ErrReplayed)
			}
		}
	})
}

func TestSessionWithoutKeysRejectsEveryPacket(t *testing.T) {
	sender, session := newLoopbackSession(t), NewSession()
	datagram, inbound := encryptIndex(sender, 0), session.OpenInbound(audioStream)
	require.ErrorIs(t, session.ReceiveRTP(startTime, datagram, inbound, &Plaintext{}), ErrUnauthenticated)
	require.False(t, session.AuthenticateHeader(datagram, &Plaintext{}))
	require.NotPanics(t, func() { session.ReceiveUnboundRTP(startTime, datagram, &Plaintext{}) })
	var reports datagramList
	require.NoError(t, sender.SendRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{}}, &reports))
	_, err := session.ReceiveRTCP(startTime, reports[0], &Plaintext{})
	require.ErrorIs(t, err, ErrUnauthenticated)
}
