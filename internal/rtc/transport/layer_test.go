package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
	"github.com/wovenleaf/rsfu/internal/rtc/vp8test"
)

var layeredStream = table.Stream{TrackID: "camera", Codec: codec.VP8, SSRC: 9, PayloadType: 96, Extensions: table.Extensions{TransportSequence: 3}}

// layerSource is one spatial layer as a node receives it.
type layerSource struct {
	encoder   vp8test.Encoder
	cache     rtpstream.Cache
	nextIndex uint64
	// delayed has the packets that have not arrived yet, and arrived those that have.
	delayed, arrived []rtpstream.Packet
}

// layerModel forwards one of three layers through a Sender, under random changes of the layer. The Sender gets its
// filter at the first padding or change of the frame rate.
type layerModel struct {
	t       *rapid.T
	session *Session
	sender  *rtpstream.Sender
	sources [table.MaxLayers]layerSource
	current int
	now     time.Time
	// onDatagram takes each encrypted packet.
	onDatagram func(index uint64, datagram []byte)
}

func newLayerModel(t *rapid.T, session *Session) *layerModel {
	m := &layerModel{t: t, session: session, sender: session.OpenSender(layeredStream), now: startTime}
	for layer := range m.sources {
		m.sources[layer].encoder = vp8test.Encoder{
			Height: 180 << layer, PictureID: rapid.Uint16Range(0x7f00, 0x7fff).Draw(t, "picture id"), TL0Index: rapid.Uint8().Draw(t, "TL0 index"),
		}
		m.sources[layer].nextIndex = rapid.Uint64Range(0, 100).Draw(t, "first index")
	}
	return m
}

// drawChance returns true once in about count calls.
func (m *layerModel) drawChance(label string, count int) bool {
	return rapid.IntRange(1, count).Draw(m.t, label) == count/2+1
}

func (m *layerModel) sendPacket(packet rtpstream.Packet, ok bool) {
	if !ok {
		return
	}
	shared := bytes.Clone(packet.Payload)
	if datagram := m.session.EncryptRTP(m.now, make([]byte, 0, udp.MaxDatagramBytes), m.sender, packet); datagram != nil {
		m.onDatagram(packet.Index, datagram)
	}
	require.Equal(m.t, shared, packet.Payload, "other subscribers share the payload")
}

func (m *layerModel) receivePacket(layer int, packet rtpstream.Packet) {
	source := &m.sources[layer]
	if packet.RandomAccess && layer != m.current {
		m.current = layer
		m.sender.SwitchSource(packet.Index, rtpstream.ClockReference{}, rtpstream.ClockReference{})
	}
	if source.arrived = append(source.arrived, packet); layer == m.current {
		m.sendPacket(m.sender.Rewrite(m.now, packet))
	}
	source.cache.Add(m.now, packet)
}

// advanceFrame encodes a frame of every layer. isDelayed selects the packets that do not arrive yet.
func (m *layerModel) advanceFrame(isDelayed func() bool) {
	if m.drawChance("changes the frame rate", 6) {
		m.sender.EnableLayers()
		m.sender.SetTemporalLayer(rapid.Uint8Range(0, codec.MaxTemporalLayer).Draw(m.t, "temporal layer"))
	}
	for layer := range m.sources {
		source := &m.sources[layer]
		isKeyframe := m.now.Equal(startTime) || m.drawChance("is a keyframe", 30)
		timestamp := uint32(layer)<<30 + uint32(m.now.Sub(startTime).Milliseconds()*90)
		packets := source.encoder.EncodeFrame(timestamp, isKeyframe, layer+1, vp8test.MinPayloadBytes)
		for m.drawChance("has padding", 12) {
			packets = append(packets, rtp.Packet{Header: rtp.Header{Timestamp: timestamp}})
		}
		for _, encoded := range packets {
			packet := rtpstream.ParsePacket(codec.VP8, source.nextIndex, &encoded)
			if source.nextIndex++; isDelayed() {
				source.delayed = append(source.delayed, packet)
			} else {
				m.receivePacket(layer, packet)
			}
		}
	}
	m.now = m.now.Add(33 * time.Millisecond)
}

func (m *layerModel) retransmitPacket(index uint64) {
	m.sendPacket(m.sender.Retransmit(m.now, uint16(index), &m.sources[m.current].cache, new(rtpstream.RetransmissionBudget)))
}

func TestOneNonceNeverProtectsTwoDifferentRewrittenPackets(t *testing.T) {
	repeatCount := 0
	rapid.Check(t, func(property *rapid.T) {
		m, sent, highestIndex := newLayerModel(property, newLoopbackSession(t)), map[uint64][]byte{}, uint64(0)
		m.onDatagram = func(index uint64, datagram []byte) {
			if original, isRepeated := sent[index]; isRepeated {
				require.Equal(property, original, datagram, "index %d", index)
				repeatCount++
			}
			sent[index], highestIndex = datagram, max(highestIndex, index)
		}
		for range 100 {
			m.advanceFrame(func() bool { return m.drawChance("is delayed", 4) })
			layer := rapid.IntRange(0, len(m.sources)-1).Draw(property, "layer")
			for source := &m.sources[layer]; len(source.delayed) > 0 && !m.drawChance("stays delayed", 3); {
				index := rapid.IntRange(0, len(source.delayed)-1).Draw(property, "late packet")
				m.receivePacket(layer, source.delayed[index])
				source.delayed = slices.Delete(source.delayed, index, index+1)
			}
			m.retransmitPacket(highestIndex - rapid.Uint64Range(0, 20).Draw(property, "NACK distance"))
			if arrived := m.sources[m.current].arrived; len(arrived) > 0 {
				cached := arrived[len(arrived)-1-rapid.IntRange(0, min(len(arrived)-1, 40)).Draw(property, "backfill distance")]
				if m.drawChance("restarts from the cache", 20) {
					m.sender.Restart(cached.Index)
				}
				m.sendPacket(m.sender.Rewrite(m.now, cached))
			}
			if m.drawChance("reopens", 50) {
				m.session.CloseSender(m.sender)
				m.sender = m.session.OpenSender(layeredStream)
			}
		}
	})
	require.Positive(t, repeatCount)
}

func TestLayerSwitchesLeaveADecodableStreamWithContinuousNumbers(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		m, receiver := newLayerModel(property, newLoopbackSession(t)), newLoopbackSession(t)
		inbound, decoder := receiver.OpenInbound(layeredStream), vp8test.Decoder{}
		m.onDatagram = func(_ uint64, datagram []byte) {
			var plaintext Plaintext
			require.NoError(property, receiver.ReceiveRTP(m.now, datagram, inbound, &plaintext))
			require.NoError(property, decoder.DecodePacket(&plaintext.RTP))
		}
		for range 100 {
			m.advanceFrame(func() bool { return false })
		}
		require.GreaterOrEqual(property, decoder.FrameCount, 25)
	})
}

func TestRepairedSourceLossesLeaveNoGapBetweenDroppedFrames(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		m, sent := newLayerModel(property, newLoopbackSession(t)), map[uint64]bool{}
		m.onDatagram = func(index uint64, _ []byte) { sent[index] = true }
		m.sender.EnableLayers()
		m.sender.SetTemporalLayer(rapid.Uint8Range(0, 1).Draw(property, "temporal layer"))
		source, lost := &m.sources[0], []rtpstream.Packet{}
		for frame := range uint32(33) {
			for _, encoded := range source.encoder.EncodeFrame(3000*frame, frame == 0, 3, vp8test.MinPayloadBytes) {
				packet := rtpstream.ParsePacket(codec.VP8, source.nextIndex, &encoded)
				if source.nextIndex++; frame%32 != 0 && m.drawChance("is lost", 3) {
					lost = append(lost, packet)
				} else {
					m.receivePacket(0, packet)
				}
			}
		}
		for _, packet := range lost {
			m.receivePacket(0, packet)
		}
		packetCount := uint64(len(sent))
		clear(sent)
		for index := range packetCount {
			m.retransmitPacket(index)
			require.True(property, sent[index], "index %d of %d", index, packetCount)
		}
	})
}

// AllocsPerRun also counts the runtime's occasional allocations. One in the code under test shows in every run.
func TestRewritingLayersDoesNotAllocate(t *testing.T) {
	require.Zero(t, min(countRewriteAllocations(t), countRewriteAllocations(t), countRewriteAllocations(t), countRewriteAllocations(t)))
}

func countRewriteAllocations(t *testing.T) float64 {
	session, encoder, now := newLoopbackSession(t), vp8test.Encoder{}, startTime
	sender, buffer := session.OpenSender(layeredStream), make([]byte, 0, udp.MaxDatagramBytes)
	sender.EnableLayers()
	sender.SetTemporalLayer(1)
	var payloads [][]byte
	for frame := range 8 {
		payloads = append(payloads, encoder.EncodeFrame(0, frame == 0, 1, 1000)[0].Payload)
	}
	index, sentCount := uint64(0), 0
	allocationCount := testing.AllocsPerRun(1, func() {
		for range 10_000 {
			source := rtpstream.ParsePacket(codec.VP8, index, &rtp.Packet{Header: rtp.Header{Timestamp: 3000 * uint32(index)}, Payload: payloads[index%8]})
			if packet, ok := sender.Rewrite(now, source); ok && session.EncryptRTP(now, buffer, sender, packet) != nil {
				sentCount++
			}
			index, now = index+1, now.Add(33*time.Millisecond)
		}
	})
	require.Equal(t, 10_000, sentCount)
	return allocationCount
}
