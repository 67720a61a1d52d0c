package forward

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	slowLinkStep       = 5 * time.Millisecond
	slowLinkDelay      = 35 * time.Millisecond
	slowLinkQueue      = 100 * time.Millisecond
	screenPayloadBytes = 1200
)

// screenRoom is a steppedRoom in which participant 0 shares a screen, and participant 1 receives it through a
// modeled link with a drop-tail queue. Both ends produce their real feedback.
type screenRoom struct {
	*steppedRoom
	screenStream, audioStream table.Stream
	audioSender               *rtpstream.Sender
	inbounds                  map[uint32]*transport.Inbound
	plaintext                 transport.Plaintext

	// The screen sends keyframes on request, and an interframe of two packets every interframeInterval unless that is 0.
	keyframePacketCount int
	interframeInterval  time.Duration
	hasAudio            bool
	bitrate             float64
	// sendDelay is the time from the start of a batch until its packets leave.
	sendDelay time.Duration
	// isLost drops a packet of the screen by its sequence number.
	isLost func(sequenceNumber uint16) bool

	elapsed                       time.Duration
	idleAt                        time.Time
	downstream, upstream          []delayedDatagram
	needsKeyframe                 bool
	keyframeCount                 int
	audioSentCount, audioReceived uint64
	paddingCount                  int
	// received holds the screen's packets by index, without payloads.
	received map[uint64]rtpstream.Packet
	// datagrams holds the first datagram that the node sent for each sequence number of the screen.
	datagrams map[uint16][]byte
}

type delayedDatagram struct {
	arrivesAt time.Time
	data      []byte
}

// datagramSink implements transport.DatagramWriter.
type datagramSink func(datagram []byte)

func (datagramSink) Reserve() []byte                 { return make([]byte, 0, udp.MaxDatagramBytes) }
func (s datagramSink) WriteDatagram(datagram []byte) { s(bytes.Clone(datagram)) }

func newScreenRoom(t *testing.T, bitrate float64, keyframePacketCount int) *screenRoom {
	r := &screenRoom{
		steppedRoom: newSteppedRoom(t, 2), bitrate: bitrate, keyframePacketCount: keyframePacketCount, needsKeyframe: true,
		inbounds: map[uint32]*transport.Inbound{}, received: map[uint64]rtpstream.Packet{}, datagrams: map[uint16][]byte{},
		isLost: func(uint16) bool { return false },
	}
	r.screenStream = r.entries[0].Uplinks[0].Stream
	r.audioStream = table.Stream{TrackID: "microphone", SSRC: 100, PayloadType: 111, Extensions: r.screenStream.Extensions}
	r.audioSender = r.participants[0].session.OpenSender(r.audioStream)
	r.entries[0].Uplinks, r.entries[0].Downlinks = []table.Uplink{{Stream: r.screenStream, Screen: true}, {Stream: r.audioStream}}, nil
	r.entries[1].Uplinks, r.entries[1].Downlinks = nil, []table.Stream{r.screenStream, r.audioStream}
	for _, stream := range r.entries[1].Downlinks {
		r.inbounds[stream.SSRC] = r.participants[1].session.OpenInbound(stream)
	}
	r.installKeys()
	r.router.activation = table.Activation{Epoch: 1} // The publisher sends to this node.
	for key, p := range r.router.peers {
		p.path.ReceiveMedia(r.now, clientAddress{Route: udp.Route{AddrPort: r.getAddress(int(key.transportID))}}, nil)
		p.isActive = true
	}
	return r
}

func (r *screenRoom) getSubscriber() *peer { return r.router.peers[peerKey{transportID: 1}] }

func (r *screenRoom) getAddress(participantIndex int) netip.AddrPort {
	return r.participants[participantIndex].socket.LocalAddress()
}

func (r *screenRoom) sendToNode(participantIndex int, data []byte) {
	r.engine.routeDatagram(newDatagram(r.now, clientAddress{Route: udp.Route{AddrPort: r.getAddress(participantIndex)}}, data), func(*Room) {})
}

func (r *screenRoom) publishPacket(sender *rtpstream.Sender, packet rtpstream.Packet) {
	r.sendToNode(0, r.participants[0].session.EncryptRTP(r.now, make([]byte, 0, udp.MaxDatagramBytes), sender, packet))
}

func (r *screenRoom) publishFrame(isKeyframe bool, packetCount int) {
	publisher := r.participants[0]
	for index := range packetCount {
		payload := make([]byte, screenPayloadBytes)
		if index == 0 {
			if payload[0] = 0x10; !isKeyframe {
				payload[1] = 1
			}
		}
		r.publishPacket(publisher.sender, rtpstream.Packet{
			Index: publisher.nextIndex, Timestamp: uint32(90 * r.elapsed.Milliseconds()), Marker: index == packetCount-1, Payload: payload,
		})
		publisher.nextIndex++
	}
}

func (r *screenRoom) runPublisher() {
	r.readDatagrams(r.participants[0], func(data []byte) {
		if feedback, err := r.participants[0].session.ReceiveRTCP(r.now, data, &r.plaintext); err == nil && len(feedback.KeyframeSSRCs) > 0 {
			r.needsKeyframe = true
		}
	})
	if r.needsKeyframe {
		r.needsKeyframe, r.keyframeCount = false, r.keyframeCount+1
		r.publishFrame(true, r.keyframePacketCount)
	} else if r.interframeInterval > 0 && r.elapsed%r.interframeInterval == 0 {
		r.publishFrame(false, 2)
	}
	if r.hasAudio && r.elapsed%(20*time.Millisecond) == 0 {
		r.publishPacket(r.audioSender, rtpstream.Packet{Index: r.audioSentCount, Payload: make([]byte, 80)})
		r.audioSentCount++
	}
}

// transmitDatagram also checks that a sequence number, and so a nonce, never has two different datagrams.
func (r *screenRoom) transmitDatagram(data []byte) {
	switch protocol := transport.Classify(data); {
	case protocol == transport.STUN:
		r.paddingCount++
	case protocol == transport.SRTP && transport.ReadSSRC(data) == r.screenStream.SSRC:
		sequenceNumber := uint16(data[2])<<8 | uint16(data[3])
		if r.datagrams[sequenceNumber] == nil {
			r.datagrams[sequenceNumber] = bytes.Clone(data)
		}
		if require.Equal(r.t, r.datagrams[sequenceNumber], data); r.isLost(sequenceNumber) {
			return
		}
	}
	if queueDelay := max(r.idleAt.Sub(r.now), 0); queueDelay <= slowLinkQueue {
		r.idleAt = r.now.Add(queueDelay + time.Duration(float64(8*(len(data)+28))/r.bitrate*float64(time.Second)))
		r.downstream = append(r.downstream, delayedDatagram{r.idleAt.Add(slowLinkDelay + r.sendDelay), bytes.Clone(data)})
	}
}

func (r *screenRoom) runSubscriber() {
	session := r.participants[1].session
	sink := datagramSink(func(data []byte) { r.upstream = append(r.upstream, delayedDatagram{r.now.Add(slowLinkDelay), data}) })
	for ; len(r.downstream) > 0 && !r.downstream[0].arrivesAt.After(r.now); r.downstream = r.downstream[1:] {
		arrived := r.downstream[0]
		if transport.Classify(arrived.data) != transport.SRTP {
			continue
		}
		inbound := r.inbounds[transport.ReadSSRC(arrived.data)]
		if session.ReceiveRTP(arrived.arrivesAt, arrived.data, inbound, &r.plaintext) != nil {
			continue
		}
		if packet := r.plaintext.Packet; inbound.Stream().IsVideo() {
			packet.Payload = nil
			r.received[packet.Index] = packet
		} else {
			r.audioReceived++
		}
		require.NoError(r.t, session.SendRTCP(nil, sink))
	}
	for _, stream := range []table.Stream{r.screenStream, r.audioStream} {
		require.NoError(r.t, session.SendRTCP(session.AppendFeedback(nil, r.now, r.inbounds[stream.SSRC]), sink))
	}
}

// runStep runs a batch only if the dispatcher or the room's timer would.
func (r *screenRoom) runStep() {
	r.runPublisher()
	for ; len(r.upstream) > 0 && !r.upstream[0].arrivesAt.After(r.now); r.upstream = r.upstream[1:] {
		r.sendToNode(1, r.upstream[0].data)
	}
	batch := r.takeBatch()
	if len(batch.datagrams) > 0 || batch.table != nil || r.router.needsTimer() && r.elapsed%rtpstream.FeedbackInterval == 0 {
		for _, p := range r.router.peers {
			p.receivedAt = r.now // The clients' checks are not modeled.
		}
		r.router.processBatch(r.worker, r.now, batch)
	}
	batch.reset()
	r.readDatagrams(r.participants[1], r.transmitDatagram)
	r.runSubscriber()
	r.now, r.elapsed = r.now.Add(slowLinkStep), r.elapsed+slowLinkStep
}

func (r *screenRoom) runFor(duration time.Duration) {
	for range duration / slowLinkStep {
		r.runStep()
	}
}

// applyEntries makes the next step apply a copy of r.entries.
func (r *screenRoom) applyEntries() {
	entries := slices.Clone(r.entries)
	for i := range entries {
		entries[i].Uplinks = slices.Clone(entries[i].Uplinks)
	}
	r.next.table = &table.Table{Transports: entries, Activation: r.router.activation}
}

// countPictures returns the number of complete keyframes that the subscriber has.
func (r *screenRoom) countPictures() (pictureCount int) {
	for index, first := range r.received {
		for packet, found := first, first.RandomAccess; found; packet, found = r.received[index] {
			if index++; packet.Marker {
				pictureCount++
				break
			}
		}
	}
	return pictureCount
}

// measurePictureTime returns the time until the subscriber has one more complete keyframe, or 10 s.
func (r *screenRoom) measurePictureTime() (elapsed time.Duration) {
	for pictureCount := r.countPictures(); elapsed < 10*time.Second && r.countPictures() == pictureCount; elapsed += slowLinkStep {
		r.runStep()
	}
	return elapsed
}

func (r *screenRoom) computeTransmissionTime() time.Duration {
	return time.Duration(float64(8*r.keyframePacketCount*screenPayloadBytes) / r.bitrate * float64(time.Second))
}
