package forward

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/noncetest"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
	"github.com/wovenleaf/rsfu/internal/rtc/vp8test"
)

const (
	simulatedAudioSSRC, firstLayerSSRC, firstRTXSSRC = 40, 50, 60
	// A simulated subscriber stops repairing a gap that is longer or older than these.
	maxSimulatedGap, maxSimulatedRepairTime = 1000, 1500 * time.Millisecond
	// simulatedEchoDelay is a browser's wait for its next report on a video.
	simulatedEchoDelay = 500 * time.Millisecond
)

// simulatedClient is one end of a transport, on pion's SRTP stack with libwebrtc's replay windows.
type simulatedClient struct {
	simulation       *moveSimulation
	socket           *udp.Socket
	sending, context *srtp.Context
	audit            *noncetest.Audit
	target           *simulatedReplica
	lastBallot       uint32
	receive          func(datagram []byte)
	// isLost, if set, selects the incoming datagrams that the link loses.
	isLost func(datagram []byte) bool
}

func (s *moveSimulation) addClient() *simulatedClient {
	socket, err := udp.Listen(netip.AddrPortFrom(loopbackIP, 0))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { socket.Close() })
	key, salt := make([]byte, 16), make([]byte, 12)
	c := &simulatedClient{simulation: s, socket: socket, sending: createStandardContext(s.t)}
	c.context, err = srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm, srtp.SRTPReplayProtection(1024), srtp.SRTCPReplayProtection(128))
	require.NoError(s.t, err)
	c.audit, err = noncetest.NewAudit(key, salt)
	require.NoError(s.t, err)
	s.clients = append(s.clients, c)
	return c
}

func (c *simulatedClient) getAddress() clientAddress {
	return clientAddress{Route: udp.Route{AddrPort: c.socket.LocalAddress()}}
}

func (c *simulatedClient) sendDatagram(data []byte) {
	s, target := c.simulation, c.target
	s.schedule(simulatedDelay, func() { target.engine.routeDatagram(newDatagram(s.now, c.getAddress(), data), func(*Room) {}) })
}

func (c *simulatedClient) sendRTCP(compound []byte) {
	header, _ := (&rtcp.ReceiverReport{SSRC: 1}).Marshal()
	data, err := c.sending.EncryptRTCP(nil, append(header, compound...), nil)
	require.NoError(c.simulation.t, err)
	c.sendDatagram(data)
}

func (c *simulatedClient) sendPackets(packets ...rtcp.Packet) {
	compound, err := rtcp.Marshal(packets)
	require.NoError(c.simulation.t, err)
	c.sendRTCP(compound)
}

// simulatedPublisher sends audio, and three labeled layers with RTX whose SDP lists the largest first.
type simulatedPublisher struct {
	*simulatedClient
	stepCount int
	// streams has the audio and the layers, by SSRC.
	streams  map[uint32]*publishedStream
	encoders [table.MaxLayers]vp8test.Encoder
	// audioCount numbers the audio payloads. mutedAudio has those that were muted when they reached their replica.
	audioCount           uint32
	mutedAudio           map[uint32]bool
	keyframeRequestCount int
}

type publishedStream struct {
	sequenceNumber, rtxSequenceNumber uint16
	history                           map[uint16]rtp.Packet
	resentAt                          map[uint16]time.Time
	isReported, needsKeyframe         bool
}

func (s *moveSimulation) addPublisher() *simulatedPublisher {
	p := &simulatedPublisher{simulatedClient: s.addClient(), streams: map[uint32]*publishedStream{}, mutedAudio: map[uint32]bool{}}
	for _, ssrc := range []uint32{simulatedAudioSSRC, firstLayerSSRC, firstLayerSSRC + 1, firstLayerSSRC + 2} {
		// The sequence numbers roll over within the first seconds.
		p.streams[ssrc] = &publishedStream{sequenceNumber: 65_450, history: map[uint16]rtp.Packet{}, resentAt: map[uint16]time.Time{}, needsKeyframe: true}
	}
	for layer := range p.encoders {
		p.encoders[layer] = vp8test.Encoder{Height: 180 << layer, PictureID: uint16(9999 * layer), TL0Index: uint8(77 * layer)}
	}
	p.receive = p.receiveFeedback
	return p
}

func (p *simulatedPublisher) listUplinks() []table.Uplink {
	uplinks := []table.Uplink{{Stream: table.Stream{TrackID: microphone, SSRC: simulatedAudioSSRC, PayloadType: 111}}}
	for layer, rid := range layerRIDs {
		uplinks = append(uplinks, table.Uplink{Label: table.Label{MID: publisherMID, RID: rid}, Stream: table.Stream{
			TrackID: camera, Codec: codec.VP8, Layer: uint8(2 - layer), LayerCount: 3, PayloadType: 96, RTXPayloadType: rtxPayloadType,
			Extensions: table.Extensions{MID: midExtensionID, RID: ridExtensionID, RepairedRID: repairedRIDExtensionID},
		}})
	}
	return uplinks
}

// sendMedia sends 50 audio packets and 25 frames a second. The largest layer has 300 packets a second.
func (p *simulatedPublisher) sendMedia() {
	s, target := p.simulation, p.target
	if p.stepCount++; p.stepCount%2 == 0 {
		number := p.audioCount
		p.audioCount++
		p.sendOriginal(simulatedAudioSSRC, rtp.Packet{Header: rtp.Header{PayloadType: 111, Timestamp: 960 * number}, Payload: binary.BigEndian.AppendUint32(nil, number)})
		s.schedule(simulatedDelay, func() { p.mutedAudio[number] = target.table.Transports[0].Uplinks[0].Muted })
	}
	for layer := 0; layer < table.MaxLayers && p.stepCount%4 == 0; layer++ {
		ssrc, timestamp := uint32(firstLayerSSRC+layer), uint32(layer)<<30+uint32(p.stepCount)*900
		for _, packet := range p.encoders[layer].EncodeFrame(timestamp, p.streams[ssrc].needsKeyframe, []int{1, 3, 12}[layer], 100) {
			packet.PayloadType = 96
			p.sendOriginal(ssrc, packet)
		}
		p.streams[ssrc].needsKeyframe = false
	}
}

func (p *simulatedPublisher) sendOriginal(ssrc uint32, packet rtp.Packet) {
	stream := p.streams[ssrc]
	stream.sequenceNumber++
	packet.Version, packet.SSRC, packet.SequenceNumber = 2, ssrc, stream.sequenceNumber
	stream.history[packet.SequenceNumber] = packet
	delete(stream.history, packet.SequenceNumber-1024)
	if ssrc != simulatedAudioSSRC && !stream.isReported {
		p.addLabel(&packet, ridExtensionID, ssrc)
	}
	p.sendRTP(packet)
}

func (p *simulatedPublisher) addLabel(packet *rtp.Packet, ridID uint8, layerSSRC uint32) {
	require.NoError(p.simulation.t, packet.SetExtension(midExtensionID, []byte(publisherMID)))
	require.NoError(p.simulation.t, packet.SetExtension(ridID, []byte(layerRIDs[layerSSRC-firstLayerSSRC])))
}

func (p *simulatedPublisher) sendRTP(packet rtp.Packet) {
	data, _ := packet.Marshal()
	data, _ = p.sending.EncryptRTP(nil, data, nil)
	p.sendDatagram(data)
}

// receiveRTCP returns no packets for a datagram that SRTCP rejects. It echoes a challenge after simulatedEchoDelay.
func (c *simulatedClient) receiveRTCP(datagram []byte) []rtcp.Packet {
	compound, err := c.context.DecryptRTCP(nil, datagram, nil)
	if err != nil {
		return nil
	}
	packets, _ := rtcp.Unmarshal(compound)
	for _, packet := range packets {
		if report, isExtended := packet.(*rtcp.ExtendedReport); isExtended {
			echo := rtcp.DLRRReport{SSRC: report.SenderSSRC, LastRR: uint32(report.Reports[0].(*rtcp.ReceiverReferenceTimeReportBlock).NTPTimestamp >> 16)}
			c.simulation.schedule(simulatedEchoDelay, func() {
				c.sendPackets(&rtcp.ExtendedReport{SenderSSRC: 1, Reports: []rtcp.ReportBlock{&rtcp.DLRRReportBlock{Reports: []rtcp.DLRRReport{echo}}}})
			})
		}
	}
	return packets
}

func (p *simulatedPublisher) receiveFeedback(datagram []byte) {
	for _, packet := range p.receiveRTCP(datagram) {
		switch packet := packet.(type) {
		case *rtcp.PictureLossIndication:
			p.streams[packet.MediaSSRC].needsKeyframe = true
			p.keyframeRequestCount++
		case *rtcp.ReceiverReport:
			for _, report := range packet.Reports {
				p.streams[report.SSRC].isReported = true
			}
		case *rtcp.TransportLayerNack:
			for _, pair := range packet.Nacks {
				for sequenceNumber := range pair.Range {
					p.resendPacket(packet.MediaSSRC, sequenceNumber)
				}
			}
		}
	}
}

func (p *simulatedPublisher) resendPacket(ssrc uint32, sequenceNumber uint16) {
	stream, now := p.streams[ssrc], p.simulation.now
	packet, found := stream.history[sequenceNumber]
	if !found || now.Sub(stream.resentAt[sequenceNumber]) < 2*simulatedDelay {
		return
	}
	if stream.resentAt[sequenceNumber] = now; ssrc != simulatedAudioSSRC {
		stream.rtxSequenceNumber++
		packet.Payload = append(binary.BigEndian.AppendUint16(nil, sequenceNumber), packet.Payload...)
		packet.SSRC, packet.PayloadType, packet.SequenceNumber = ssrc-firstLayerSSRC+firstRTXSSRC, rtxPayloadType, stream.rtxSequenceNumber
		p.addLabel(&packet, repairedRIDExtensionID, ssrc)
	}
	p.sendRTP(packet)
}

// simulatedSubscriber requires one content per sequence number, one sequence number per video packet, and no muted audio.
type simulatedSubscriber struct {
	*simulatedClient
	recorder congestion.Recorder
	streams  map[uint32]*receivedStream
	// audio has the numbers of the payloads that have arrived, and videoNumbers the sequence number of each frame's first packet.
	audio        map[uint32]bool
	videoNumbers map[[2]uint32]uint64
	// frameCount counts the decoded frames, and jumpCount the gaps that a keyframe has ended.
	frameCount, jumpCount int
	height                uint16
}

type receivedStream struct {
	isVideo  bool
	contents map[uint64]rtp.Packet
	// nextNumber is the first packet that has not been played, and highestNumber the highest that has arrived.
	nextNumber, highestNumber          uint64
	playedAt, nextNACKAt, nextReportAt time.Time
	hasNewPacket                       bool
	decoder                            vp8test.Decoder
	lastPlayed                         *rtp.Packet
}

func (s *moveSimulation) addSubscriber() *simulatedSubscriber {
	c := &simulatedSubscriber{simulatedClient: s.addClient(), streams: map[uint32]*receivedStream{}, audio: map[uint32]bool{}, videoNumbers: map[[2]uint32]uint64{}}
	c.receive = c.receiveMedia
	return c
}

func (c *simulatedSubscriber) receiveMedia(datagram []byte) {
	var packet rtp.Packet
	if transport.Classify(datagram) != transport.SRTP {
		c.receiveRTCP(datagram)
		return
	} else if plaintext, err := c.context.DecryptRTP(nil, datagram, nil); err != nil || packet.Unmarshal(plaintext) != nil {
		return
	}
	s, stream := c.simulation, c.streams[packet.SSRC]
	c.recorder.RecordArrival(s.now, binary.BigEndian.Uint16(packet.GetExtension(transportSequenceID)))
	if stream == nil {
		first := 1<<16 + uint64(packet.SequenceNumber)
		stream = &receivedStream{isVideo: packet.PayloadType == 96, contents: map[uint64]rtp.Packet{}, nextNumber: first, highestNumber: first, playedAt: s.now}
		c.streams[packet.SSRC] = stream
	}
	number := stream.highestNumber + uint64(int16(packet.SequenceNumber-uint16(stream.highestNumber)))
	packet.Extension, packet.Extensions = false, nil
	if previous, found := stream.contents[number]; found {
		require.Equal(s.t, previous, packet, "two contents have one sequence number")
		return
	}
	if number+maxSimulatedGap < stream.highestNumber {
		return
	} else if stream.nextNumber > stream.highestNumber {
		stream.playedAt = s.now
	}
	stream.contents[number], stream.highestNumber, stream.hasNewPacket = packet, max(stream.highestNumber, number), true
	c.checkContent(stream, number, &packet)
	c.playPackets(stream)
}

func (c *simulatedSubscriber) checkContent(stream *receivedStream, number uint64, packet *rtp.Packet) {
	s := c.simulation
	if !stream.isVideo {
		audioNumber := binary.BigEndian.Uint32(packet.Payload)
		require.False(s.t, s.publisher.mutedAudio[audioNumber], "the muted audio packet %d has arrived", audioNumber)
		c.audio[audioNumber] = true
	} else if codec.VP8.ParsePayload(packet.Payload).StartsFrame() {
		frame := [2]uint32{uint32(vp8test.ReadHeight(packet.Payload)), binary.BigEndian.Uint32(packet.Payload[16:])}
		require.NotContains(s.t, c.videoNumbers, frame, "one frame has two sequence numbers")
		c.videoNumbers[frame] = number
	}
}

// playPackets decodes in order. It skips a gap that cannot be repaired: audio to its next packet, and video to its next keyframe.
func (c *simulatedSubscriber) playPackets(stream *receivedStream) {
	for stream.nextNumber <= stream.highestNumber {
		packet, found := stream.contents[stream.nextNumber]
		if !found || stream.isVideo && stream.decoder.FrameCount == 0 && !codec.VP8.ParsePayload(packet.Payload).StartsKeyframe() {
			if !c.skipGap(stream) {
				return
			}
			continue
		}
		if stream.nextNumber, stream.playedAt = stream.nextNumber+1, c.simulation.now; stream.isVideo {
			c.frameCount -= stream.decoder.FrameCount
			require.NoError(c.simulation.t, stream.decoder.DecodePacket(&packet))
			c.frameCount, c.height, stream.lastPlayed = c.frameCount+stream.decoder.FrameCount, stream.decoder.Height, &packet
		}
	}
}

func (c *simulatedSubscriber) skipGap(stream *receivedStream) (isSkipped bool) {
	for number := stream.nextNumber + 1; number <= stream.highestNumber; number++ {
		packet, found := stream.contents[number]
		if !found || !stream.isVideo && !c.isBeyondRepair(stream) {
			continue
		}
		if info := codec.VP8.ParsePayload(packet.Payload); !stream.isVideo || info.StartsKeyframe() {
			if previous := stream.lastPlayed; previous != nil && !c.simulation.hasStalePositions {
				numbers := codec.VP8.ParsePayload(previous.Payload).Numbers
				require.Positive(c.simulation.t, int32(packet.Timestamp-previous.Timestamp), "the timestamp must rise")
				require.Positive(c.simulation.t, int16((info.Numbers.PictureID-numbers.PictureID)<<1), "the picture id must rise")
				require.Positive(c.simulation.t, int8(info.Numbers.TL0Index-numbers.TL0Index), "the TL0 index must rise")
			}
			if stream.lastPlayed != nil {
				c.jumpCount++
			}
			stream.nextNumber, stream.decoder = number, vp8test.Decoder{}
			return true
		}
	}
	return false
}

func (c *simulatedSubscriber) isBeyondRepair(stream *receivedStream) bool {
	return stream.highestNumber-stream.nextNumber > maxSimulatedGap || c.simulation.now.Sub(stream.playedAt) > maxSimulatedRepairTime
}

func (c *simulatedSubscriber) sendFeedback() {
	now := c.simulation.now
	if c.recorder.IsFeedbackDue() {
		c.sendRTCP(c.recorder.AppendFeedback(nil, 1, 0))
	} else if c.simulation.publisher.stepCount%100 == 0 {
		c.sendRTCP(nil) // It stands for a connectivity check.
	}
	for _, ssrc := range slices.Sorted(maps.Keys(c.streams)) {
		stream := c.streams[ssrc]
		if stream.hasNewPacket && !now.Before(stream.nextReportAt) {
			if stream.hasNewPacket, stream.nextReportAt = false, now.Add(5*time.Second); stream.isVideo {
				stream.nextReportAt = now.Add(time.Second)
			}
			c.sendPackets(&rtcp.ReceiverReport{SSRC: 1, Reports: []rtcp.ReceptionReport{{SSRC: ssrc, LastSequenceNumber: uint32(stream.highestNumber)}}})
		}
		if stream.nextNumber <= stream.highestNumber && !now.Before(stream.nextNACKAt) {
			stream.nextNACKAt = now.Add(3 * simulatedDelay)
			c.requestRepair(ssrc, stream)
		}
	}
}

func (c *simulatedSubscriber) requestRepair(ssrc uint32, stream *receivedStream) {
	if c.isBeyondRepair(stream) {
		c.sendPackets(&rtcp.PictureLossIndication{SenderSSRC: 1, MediaSSRC: ssrc})
		return
	}
	var missing []uint16
	for number := stream.nextNumber; number < stream.highestNumber; number++ {
		if _, found := stream.contents[number]; !found {
			missing = append(missing, uint16(number))
		}
	}
	if len(missing) > 0 {
		c.sendPackets(&rtcp.TransportLayerNack{SenderSSRC: 1, MediaSSRC: ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(missing)})
	}
}
