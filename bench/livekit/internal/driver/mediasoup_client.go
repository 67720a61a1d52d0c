package driver

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/synthetic"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	transportCCExtensionID = 5
	readBufferBytes        = 1 << 20
	// firstSSRC avoids 1234, with which mediasoup probes.
	firstSSRC = 10_000
)

// mediasoupClient is a WebRTC client with one UDP socket for both directions. It neither sends nor serves NACKs.
// A packet that it cannot send, decrypt or parse counts as lost.
type mediasoupClient struct {
	Tracks []*mediasoupTrack `json:"tracks"`

	participant *participant
	endpoint    mediasoupEndpoint
	socket      *net.UDPConn

	// sendMutex guards this block, and the counters of Tracks.
	sendMutex               sync.Mutex
	encryptor               *srtp.Context
	transportSequenceNumber uint16
	plaintext, ciphertext   [maxPacketBytes]byte

	// receiveMutex guards this block.
	receiveMutex     sync.Mutex
	decryptor        *srtp.Context
	streams          map[uint32]*receivedStream
	feedbackRecorder *twcc.Recorder
}

type mediasoupTrack struct {
	Name        string             `json:"name"`
	Kind        protocol.TrackKind `json:"kind"`
	SSRC        uint32             `json:"ssrc"`
	PayloadType uint8              `json:"payloadType"`
	IsMuted     bool               `json:"isMuted"`

	source                  *synthetic.Source
	packetCount, octetCount uint32
}

// newMediasoupClient takes an index that is unique among the participants.
func newMediasoupClient(p *participant, index int) *mediasoupClient {
	c := &mediasoupClient{participant: p, streams: map[uint32]*receivedStream{}}
	for kindIndex, kind := range p.plan.Kinds {
		track := &mediasoupTrack{
			Name: fmt.Sprintf("%s.%s", p.plan.Identity, kind), Kind: kind, SSRC: uint32(firstSSRC + index*len(payloadTypes) + kindIndex),
			PayloadType: payloadTypes[kind], IsMuted: kind == protocol.KindAudio && p.plan.IsAudioMuted,
		}
		track.source = p.newSource(kind, track.Name, func(packet *rtp.Packet) error { return c.sendRTP(track, *packet) })
		c.Tracks = append(c.Tracks, track)
	}
	c.feedbackRecorder = twcc.NewRecorder(firstSSRC)
	return c
}

// dtlsConn reads demultiplexed DTLS datagrams from a pipe and writes to the UDP socket.
type dtlsConn struct {
	net.Conn
	socket *net.UDPConn
}

func (c dtlsConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	length, err := c.Read(buffer)
	return length, c.socket.RemoteAddr(), err
}

func (c dtlsConn) WriteTo(datagram []byte, _ net.Addr) (int, error) { return c.socket.Write(datagram) }

func (c *mediasoupClient) connectTransport(endpoint mediasoupEndpoint, certificate tls.Certificate) (err error) {
	c.endpoint = endpoint
	if c.socket, err = net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: endpoint.Port}); err != nil {
		return err
	}
	if err := c.socket.SetReadBuffer(readBufferBytes); err != nil {
		return err
	}
	dtlsReader, dtlsWriter := net.Pipe()
	go c.receiveDatagrams(dtlsWriter)
	// Loopback preserves order, so the server handles this request before the ClientHello.
	c.sendBindingRequest()
	conn, err := dtls.ClientWithOptions(dtlsConn{dtlsReader, c.socket}, c.socket.RemoteAddr(),
		dtls.WithCertificates(certificate), dtls.WithInsecureSkipVerify(true), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("DTLS handshake with port %d: %w", endpoint.Port, err)
	}
	if err := c.installKeys(conn); err != nil {
		return err
	}
	go c.sendControlPackets()
	return nil
}

func (c *mediasoupClient) installKeys(conn *dtls.Conn) error {
	state, _ := conn.ConnectionState()
	config := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	if err := config.ExtractSessionKeysFromDTLS(&state, true); err != nil {
		return err
	}
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	var localError, remoteError error
	c.encryptor, localError = srtp.CreateContext(config.Keys.LocalMasterKey, config.Keys.LocalMasterSalt, config.Profile)
	c.decryptor, remoteError = srtp.CreateContext(config.Keys.RemoteMasterKey, config.Keys.RemoteMasterSalt, config.Profile)
	return errors.Join(localError, remoteError)
}

func (c *mediasoupClient) startMedia() {
	for _, track := range c.Tracks {
		if !track.IsMuted {
			go track.source.Run(context.Background())
		}
	}
}

func (c *mediasoupClient) sendBindingRequest() {
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest,
		stun.NewUsername(c.endpoint.UsernameFragment+":driver"),
		stun.RawAttribute{Type: stun.AttrPriority, Value: binary.BigEndian.AppendUint32(nil, 1)},
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: binary.BigEndian.AppendUint64(nil, 1)},
		stun.RawAttribute{Type: stun.AttrUseCandidate},
		stun.NewShortTermIntegrity(c.endpoint.Password), stun.Fingerprint)
	_, _ = c.socket.Write(request.Raw)
}

func (c *mediasoupClient) sendRTP(track *mediasoupTrack, packet rtp.Packet) error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.transportSequenceNumber++
	track.packetCount++
	track.octetCount += uint32(len(packet.Payload))
	packet.SSRC, packet.PayloadType = track.SSRC, track.PayloadType
	if err := packet.SetExtension(transportCCExtensionID, binary.BigEndian.AppendUint16(nil, c.transportSequenceNumber)); err != nil {
		return err
	}
	length, err := packet.MarshalTo(c.plaintext[:])
	if err != nil {
		return err
	}
	datagram, err := c.encryptor.EncryptRTP(c.ciphertext[:0], c.plaintext[:length], &packet.Header)
	if err == nil {
		_, err = c.socket.Write(datagram)
	}
	return err
}

// receiveDatagrams demultiplexes by RFC 7983 and RFC 5761 until a read fails. It ignores STUN responses.
func (c *mediasoupClient) receiveDatagrams(dtlsWriter net.Conn) {
	buffer := make([]byte, maxPacketBytes)
	var packet rtp.Packet
	for {
		length, err := c.socket.Read(buffer)
		if err != nil {
			return
		}
		switch arrival, datagram := readClock(), buffer[:length]; {
		case length < 2:
		case datagram[0] >= 20 && datagram[0] <= 63:
			_, _ = dtlsWriter.Write(datagram)
		case datagram[0] >= 128 && datagram[0] <= 191:
			c.receiveMutex.Lock()
			switch {
			case c.decryptor == nil:
			case datagram[1] >= 192 && datagram[1] <= 223:
				c.handleRTCP(datagram, arrival)
			default:
				c.handleRTP(datagram, &packet, arrival)
			}
			c.receiveMutex.Unlock()
		}
	}
}

func (c *mediasoupClient) handleRTP(datagram []byte, packet *rtp.Packet, arrival history.Time) {
	plaintext, err := c.decryptor.DecryptRTP(datagram, datagram, &packet.Header)
	if err != nil || packet.Unmarshal(plaintext) != nil {
		return
	}
	if extension := packet.GetExtension(transportCCExtensionID); len(extension) == 2 {
		c.feedbackRecorder.Record(packet.SSRC, binary.BigEndian.Uint16(extension), int64(arrival/time.Microsecond))
	}
	trackName, isSubscribed := c.endpoint.TrackNames[packet.SSRC]
	if !isSubscribed {
		return
	}
	c.recordSequenceNumber(packet)
	if content, err := synthetic.ParsePayload(trackName, packet.Payload); err == nil {
		c.participant.meter.recordReceived(trackName, content, arrival)
	}
}
