package transport

import (
	"bytes"
	"crypto/x509"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

func newCounterModePair(t *testing.T) (*Session, *srtp.Context) {
	const profile = srtp.ProtectionProfileAes128CmHmacSha1_80
	salt := []byte("0123456789abcd")
	keys, err := NewKeys(profile, srtp.SessionKeys{LocalMasterKey: masterKey, LocalMasterSalt: salt, RemoteMasterKey: masterKey, RemoteMasterSalt: salt})
	require.NoError(t, err)
	peer, err := srtp.CreateContext(masterKey, salt, profile)
	require.NoError(t, err)
	session := NewSession()
	session.SetKeys(keys)
	return session, peer
}

func TestCounterModeRTPMatchesTheStandardAcrossRollovers(t *testing.T) {
	session, peer := newCounterModePair(t)
	inbound := session.OpenInbound(audioStream)
	var plaintext Plaintext
	for count := range 200 {
		packet := rtpstream.Packet{Index: uint64(count) * 1000, Payload: bytes.Repeat([]byte("audio"), count+1)}
		datagram := session.EncryptRTP(startTime, make([]byte, 0, udp.MaxDatagramBytes), session.OpenSender(audioStream), packet)
		decrypted, err := peer.DecryptRTP(nil, datagram, nil)
		require.NoError(t, err)
		require.True(t, bytes.HasSuffix(decrypted, packet.Payload))

		forged := bytes.Clone(datagram)
		forged[len(forged)-hmacTagBytes-1]++
		require.ErrorIs(t, session.ReceiveRTP(startTime, forged, inbound, &plaintext), ErrUnauthenticated)
		require.ErrorIs(t, session.ReceiveRTP(startTime, datagram[:rtpHeaderBytes+hmacTagBytes], inbound, &plaintext), ErrUnauthenticated)
		require.NoError(t, session.ReceiveRTP(startTime, datagram, inbound, &plaintext))
		require.Equal(t, packet.Payload, plaintext.Packet.Payload)
	}
}

func TestCounterModeRTCPMatchesTheStandard(t *testing.T) {
	session, peer := newCounterModePair(t)
	var datagrams datagramList
	require.NoError(t, session.SendRTCP([]rtcp.Packet{&rtcp.PictureLossIndication{MediaSSRC: 7}}, &datagrams))
	compound, err := peer.DecryptRTCP(nil, datagrams[0], nil)
	require.NoError(t, err)
	packets, err := rtcp.Unmarshal(compound)
	require.NoError(t, err)
	require.Equal(t, []uint32{7}, packets[len(packets)-1].DestinationSSRC())

	datagram, err := peer.EncryptRTCP(nil, compound, nil)
	require.NoError(t, err)
	_, err = session.ReceiveRTCP(startTime, datagram, &Plaintext{})
	require.NoError(t, err)
	datagram[len(datagram)-hmacTagBytes-1]++
	_, err = session.ReceiveRTCP(startTime, datagram, &Plaintext{})
	require.ErrorIs(t, err, ErrUnauthenticated)
}

func TestCertificateOutlastsItsProcess(t *testing.T) {
	certificate, err := NewCertificate()
	require.NoError(t, err)
	parsed, err := x509.ParseCertificate(certificate.keyPair.Certificate[0])
	require.NoError(t, err)
	require.Less(t, parsed.NotBefore, time.Now().Add(-time.Hour))
	require.Greater(t, parsed.NotAfter, time.Now().AddDate(10, 0, 0))
}
