package forward

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	browserSSRC, browserRTXSSRC = 50, 51
	rtxPayloadType              = 97
	repairedRIDExtensionID      = 11
)

// browserRoom has a publisher at index 0 that sends single-packet frames on a standard SRTP stack, and one subscriber.
type browserRoom struct {
	*steppedRoom
	uplink                             table.Uplink
	publisher, subscriber              *srtp.Context
	rtxSequenceNumber, transportNumber uint16
	// labelsRTX makes RTX packets name their layer.
	labelsRTX bool

	// The publisher has received these.
	nackedNumbers                      []uint16
	keyframeRequestCount, arrivalCount int
	// received has the subscriber's distinct packets.
	received  []rtp.Packet
	datagrams map[uint16][]byte
}

func createBrowserUplink() table.Uplink {
	return table.Uplink{Stream: table.Stream{
		TrackID: camera, Codec: codec.VP8, SSRC: browserSSRC, PayloadType: 96, RTXSSRC: browserRTXSSRC, RTXPayloadType: rtxPayloadType,
		Extensions: table.Extensions{TransportSequence: transportSequenceID, Orientation: 13, ColorSpace: 8},
	}}
}

// newBrowserRoom delivers a keyframe with the sequence number 1000.
func newBrowserRoom(t *testing.T, uplink table.Uplink) *browserRoom {
	return newBrowserRoomWithExtensions(t, uplink, table.Extensions{})
}

// newBrowserRoomWithExtensions gives the subscriber's stream extensions.
func newBrowserRoomWithExtensions(t *testing.T, uplink table.Uplink, extensions table.Extensions) *browserRoom {
	r := &browserRoom{
		steppedRoom: newSteppedRoom(t, 2), uplink: uplink, publisher: createStandardContext(t), subscriber: createStandardContext(t),
		datagrams: map[uint16][]byte{},
	}
	r.entries[0] = table.Transport{Uplinks: []table.Uplink{uplink}}
	r.entries[1] = table.Transport{ID: 1, Downlinks: []table.Stream{{TrackID: camera, Codec: codec.VP8, SSRC: 200, PayloadType: 96, Extensions: extensions}}}
	r.installKeys()
	r.router.activation = table.Activation{Epoch: 1}
	for _, p := range r.router.peers {
		p.path.ReceiveMedia(r.now, p.address, nil)
	}
	r.runFor(10 * time.Millisecond)
	r.sendOriginal(r.buildFrame(1000, true))
	r.runFor(300 * time.Millisecond)
	require.Len(t, r.received, 1)
	r.keyframeRequestCount = 0
	return r
}

func (r *browserRoom) buildFrame(sequenceNumber uint16, isKeyframe bool) rtp.Packet {
	payload := binary.BigEndian.AppendUint16([]byte{0x10, 1}, sequenceNumber)
	if isKeyframe {
		payload[1] = 0
	}
	return rtp.Packet{Header: rtp.Header{SequenceNumber: sequenceNumber, Timestamp: 3000 * uint32(sequenceNumber), Marker: true}, Payload: payload}
}

func (r *browserRoom) sendOriginal(packet rtp.Packet) {
	packet.SSRC, packet.PayloadType = browserSSRC, 96
	r.sendPacket(packet, r.uplink.Extensions.RID)
}

// sendRTX wraps packet. Without a payload, it sends only padding.
func (r *browserRoom) sendRTX(packet rtp.Packet) {
	if packet.Payload == nil {
		packet.Padding, packet.Header.PaddingSize = true, 200
	} else {
		packet.Payload = append(binary.BigEndian.AppendUint16(nil, packet.SequenceNumber), packet.Payload...)
	}
	r.rtxSequenceNumber++
	packet.SSRC, packet.PayloadType, packet.SequenceNumber = browserRTXSSRC, rtxPayloadType, r.rtxSequenceNumber
	if r.labelsRTX {
		r.sendPacket(packet, r.uplink.Extensions.RepairedRID)
	} else {
		r.sendPacket(packet, 0)
	}
}

func (r *browserRoom) sendPacket(packet rtp.Packet, ridID uint8) {
	packet.Version, r.transportNumber = 2, r.transportNumber+1
	require.NoError(r.t, packet.SetExtension(transportSequenceID, binary.BigEndian.AppendUint16(nil, r.transportNumber)))
	if ridID != 0 {
		require.NoError(r.t, packet.SetExtension(midExtensionID, []byte(r.uplink.Label.MID)))
		require.NoError(r.t, packet.SetExtension(ridID, []byte(r.uplink.Label.RID)))
	}
	data, err := packet.Marshal()
	require.NoError(r.t, err)
	data, err = r.publisher.EncryptRTP(nil, data, nil)
	require.NoError(r.t, err)
	r.engine.routeDatagram(newDatagram(r.now, clientAddress{Route: udp.Route{AddrPort: r.participants[0].socket.LocalAddress()}}, data), func(*Room) {})
}

func (r *browserRoom) runFor(duration time.Duration) {
	const step = 10 * time.Millisecond
	for range duration / step {
		for _, p := range r.router.peers {
			p.applyPathUpdate(p.address, transport.PathUpdate[clientAddress]{Accepted: true})
		}
		r.forwardFrames(0)
		r.readDatagrams(r.participants[0], r.receiveFeedback)
		r.readDatagrams(r.participants[1], r.receiveMedia)
		r.now = r.now.Add(step)
	}
}

func (r *browserRoom) receiveFeedback(data []byte) {
	compound, err := r.publisher.DecryptRTCP(nil, data, nil)
	require.NoError(r.t, err)
	packets, err := rtcp.Unmarshal(compound)
	require.NoError(r.t, err)
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerNack:
			for _, pair := range packet.Nacks {
				r.nackedNumbers = append(r.nackedNumbers, pair.PacketList()...)
			}
		case *rtcp.PictureLossIndication:
			r.keyframeRequestCount++
		case *rtcp.TransportLayerCC:
			r.arrivalCount += len(packet.RecvDeltas)
		}
	}
}

// receiveMedia requires that one sequence number has one datagram.
func (r *browserRoom) receiveMedia(data []byte) {
	if transport.Classify(data) != transport.SRTP {
		return
	}
	sequenceNumber := binary.BigEndian.Uint16(data[2:])
	if previous, found := r.datagrams[sequenceNumber]; found {
		require.Equal(r.t, previous, data, "two datagrams have the sequence number %d", sequenceNumber)
		return
	}
	r.datagrams[sequenceNumber] = bytes.Clone(data)
	plaintext, err := r.subscriber.DecryptRTP(nil, data, nil)
	require.NoError(r.t, err)
	var packet rtp.Packet
	require.NoError(r.t, packet.Unmarshal(plaintext))
	r.received = append(r.received, packet)
}

// listSourceNumbers returns the publisher's sequence numbers of the received frames.
func (r *browserRoom) listSourceNumbers() (numbers []uint16) {
	for _, packet := range r.received {
		numbers = append(numbers, binary.BigEndian.Uint16(packet.Payload[2:]))
	}
	return numbers
}

func TestRTXRepairsALoss(t *testing.T) {
	labeled := createBrowserUplink()
	labeled.SSRC, labeled.RTXSSRC, labeled.Label = 0, 0, table.Label{MID: publisherMID, RID: "q"}
	labeled.Extensions.MID, labeled.Extensions.RID, labeled.Extensions.RepairedRID = midExtensionID, ridExtensionID, repairedRIDExtensionID
	for name, uplink := range map[string]table.Uplink{"declared": createBrowserUplink(), "labeled": labeled} {
		t.Run(name, func(t *testing.T) {
			room := newBrowserRoom(t, uplink)
			room.sendOriginal(room.buildFrame(1003, false))
			room.runFor(30 * time.Millisecond)
			require.Equal(t, []uint16{1001, 1002}, room.nackedNumbers)
			for index, number := range room.nackedNumbers {
				room.labelsRTX = index == 0
				room.sendRTX(room.buildFrame(number, false))
			}
			room.runFor(2 * time.Second)
			require.Equal(t, []uint16{1000, 1003, 1001, 1002}, room.listSourceNumbers())
			require.Equal(t, room.received[0].SequenceNumber+1, room.received[2].SequenceNumber)
			require.Len(t, room.nackedNumbers, 2)
			require.Zero(t, room.keyframeRequestCount)
		})
	}
}

func TestRTXCannotGiveAnIndexASecondPayload(t *testing.T) {
	room := newBrowserRoom(t, createBrowserUplink())
	room.sendOriginal(room.buildFrame(1001, false))
	room.sendRTX(room.buildFrame(1002, false))
	room.sendRTX(room.buildFrame(1001, true))
	room.sendRTX(room.buildFrame(1002, true))
	room.sendOriginal(room.buildFrame(1002, true))
	room.runFor(100 * time.Millisecond)
	require.Equal(t, []uint16{1000, 1001, 1002}, room.listSourceNumbers())
	require.EqualValues(t, 3, room.engine.Stats().Drops.Replayed)
}

func TestRTXFarAheadDoesNotMoveTheReplayWindow(t *testing.T) {
	room := newBrowserRoom(t, createBrowserUplink())
	room.sendRTX(room.buildFrame(21_000, false))
	room.sendOriginal(room.buildFrame(1001, false))
	room.runFor(100 * time.Millisecond)
	require.Equal(t, []uint16{1000, 1001}, room.listSourceNumbers())
}

func TestProbesAreConfirmedAndNeitherForwardedNorMeasured(t *testing.T) {
	room := newBrowserRoom(t, createBrowserUplink())
	for range 40 {
		room.sendRTX(rtp.Packet{})
		room.sendRTX(room.buildFrame(1000, true))
		room.runFor(100 * time.Millisecond)
	}
	require.Greater(t, room.arrivalCount, 80-8, "feedback covers all but the last few")
	require.Len(t, room.received, 1)
	require.Zero(t, room.router.peers[peerKey{}].uplinks[browserSSRC].meter.GetBitrate(room.now))
	require.Empty(t, room.nackedNumbers)
}

func TestNACKIsSentOnlyIfItsAnswerReusesNoNonce(t *testing.T) {
	for name, test := range map[string]struct {
		hasTransportNumbers, repeatsDatagrams, expectsNACK bool
	}{
		"transport-wide numbers":    {hasTransportNumbers: true},
		"no transport-wide numbers": {expectsNACK: true},
		"identical retransmissions": {hasTransportNumbers: true, repeatsDatagrams: true, expectsNACK: true},
	} {
		t.Run(name, func(t *testing.T) {
			uplink := createBrowserUplink()
			if uplink.RTXSSRC, uplink.RTXPayloadType = 0, 0; !test.hasTransportNumbers {
				uplink.Extensions.TransportSequence = 0
			}
			room := newBrowserRoom(t, uplink)
			room.router.peers[peerKey{}].session.RepeatsDatagrams = test.repeatsDatagrams
			room.sendOriginal(room.buildFrame(1002, false))
			room.runFor(150 * time.Millisecond)
			require.Equal(t, test.expectsNACK, len(room.nackedNumbers) > 0)
			require.Equal(t, !test.expectsNACK, room.keyframeRequestCount > 0)
		})
	}
}

func TestNeedlessRetransmissionWithANewNumberIsConfirmed(t *testing.T) {
	room := newBrowserRoom(t, createBrowserUplink())
	for number := range uint16(20) {
		room.sendOriginal(room.buildFrame(1001+number, false))
		room.sendOriginal(room.buildFrame(1001+number, false))
		room.runFor(100 * time.Millisecond)
	}
	require.Greater(t, room.arrivalCount, 40-8)
}

func TestPaddingOnTheMediaSSRCIsNeitherForwardedNorMeasured(t *testing.T) {
	room := newBrowserRoom(t, createBrowserUplink())
	for number := range uint16(30) {
		room.sendOriginal(rtp.Packet{Header: rtp.Header{SequenceNumber: 1001 + number, Padding: true, PaddingSize: 200}})
		room.runFor(10 * time.Millisecond)
	}
	require.Zero(t, room.router.peers[peerKey{}].uplinks[browserSSRC].meter.GetBitrate(room.now))
	room.sendOriginal(room.buildFrame(1031, false))
	room.runFor(10 * time.Millisecond)
	require.Len(t, room.received, 2)
	require.Equal(t, room.received[0].SequenceNumber+1, room.received[1].SequenceNumber)
}

func TestContinuedUplinkAcceptsTheOutagesRTXBeforeAnyOriginal(t *testing.T) {
	r := newBrowserRoom(t, createBrowserUplink())
	p := r.router.peers[peerKey{}]
	u := p.uplinks[browserSSRC]
	u.Inbound = p.session.ContinueInbound(r.now, u.Stream(), 1001)
	u.ExpectOutage()
	r.rtxSequenceNumber = 100
	r.publisher.SetROC(browserRTXSSRC, 3)
	rtxWindow := transport.Window{WindowKey: transport.WindowKey{Kind: transport.WindowKindCount - 1, SSRC: browserRTXSSRC}, NextIndex: 3<<16 + 100}
	p.session.ContinueLink(r.now, transport.Link{RoundTripTime: time.Millisecond, Windows: []transport.Window{rtxWindow}})
	for _, sequenceNumber := range []uint16{999, 1200, 1001} {
		r.sendRTX(r.buildFrame(sequenceNumber, false))
	}
	r.runFor(10 * time.Millisecond)
	require.Len(t, r.received, 3, "the packet 999 precedes the checkpoint")
}
