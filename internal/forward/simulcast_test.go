package forward

import (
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
	"github.com/wovenleaf/rsfu/internal/rtc/vp8test"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	midExtensionID, ridExtensionID = 4, 10
	publisherMID                   = "1"
)

var layerRIDs = [table.MaxLayers]string{"q", "h", "f"}

// simulcastRoom has a publisher that behaves like a browser, at index 0, and subscribers that check what they receive.
type simulcastRoom struct {
	*steppedRoom
	publisher *srtp.Context
	layers    [table.MaxLayers]browserLayer
	// demand is the last announced count. The publisher sends that many layers, up to maxLayerCount.
	demand, maxLayerCount int
	// omitted are the layers within that count that it does not send.
	omitted     uint8
	subscribers []*layerSubscriber
	// lastDatagram is the publisher's.
	lastDatagram []byte
}

type browserLayer struct {
	encoder             vp8test.Encoder
	ssrc                uint32
	sequenceNumber      uint16
	isSending, hasLabel bool
	needsKeyframe       bool
	requestCount        int
}

type layerSubscriber struct {
	vp8test.Decoder
	context *srtp.Context
	// lastDatagram may be repeated in a later batch, as the tail probe of a stopped layer.
	lastDatagram string
}

func createStandardContext(t testing.TB) *srtp.Context {
	context, err := srtp.CreateContext(make([]byte, 16), make([]byte, 12), srtp.ProtectionProfileAeadAes128Gcm)
	require.NoError(t, err)
	return context
}

// newSimulcastRoom has one subscriber for each of maxHeights.
func newSimulcastRoom(t *testing.T, maxHeights ...uint16) *simulcastRoom {
	return newSimulcastRoomWithOrder(t, [...]uint8{0, 1, 2}, maxHeights...)
}

// newSimulcastRoomWithOrder lists each layer, from the smallest, at its element of sdpIndexes.
func newSimulcastRoomWithOrder(t *testing.T, sdpIndexes [table.MaxLayers]uint8, maxHeights ...uint16) *simulcastRoom {
	r := &simulcastRoom{steppedRoom: newSteppedRoom(t, 1+len(maxHeights)), publisher: createStandardContext(t), demand: 3, maxLayerCount: 3}
	r.SetDemandHandler(func(_ uint64, demand protocol.Layers) {
		r.demand, r.omitted = demand.Counts[camera], demand.Omitted[camera]
	})
	r.entries[0] = table.Transport{}
	for layer, rid := range layerRIDs {
		r.layers[layer] = browserLayer{ssrc: uint32(50 + layer), sequenceNumber: 1000, hasLabel: true}
		r.layers[layer].encoder = vp8test.Encoder{Height: 180 << layer, PictureID: uint16(999 * layer), TL0Index: uint8(77 * layer)}
		r.entries[0].Uplinks = append(r.entries[0].Uplinks, table.Uplink{Label: table.Label{MID: publisherMID, RID: rid}, Stream: table.Stream{
			TrackID: camera, Codec: codec.VP8, Layer: sdpIndexes[layer], LayerCount: 3, PayloadType: 96,
			Extensions: table.Extensions{MID: midExtensionID, RID: ridExtensionID},
		}})
	}
	for index, maxHeight := range maxHeights {
		r.entries[index+1] = table.Transport{ID: uint64(index + 1), Downlinks: []table.Stream{{TrackID: camera, Codec: codec.VP8, SSRC: 200, PayloadType: 96}}}
		r.entries[index+1].Preferences.Default.MaxHeight = maxHeight
		r.subscribers = append(r.subscribers, &layerSubscriber{context: createStandardContext(t)})
	}
	r.installKeys()
	r.sendFrames(time.Second)
	return r
}

func (r *simulcastRoom) applyEntries() {
	r.router.processBatch(r.worker, r.now, &inputBatch{table: &table.Table{Transports: append([]table.Transport{}, r.entries...)}})
}

// setPreference applies to the first subscriber.
func (r *simulcastRoom) setPreference(preference table.Preference) {
	r.entries[1].Preferences = table.Preferences{Tracks: map[string]table.Preference{camera: preference}}
	r.applyEntries()
}

func (r *simulcastRoom) sendFrames(duration time.Duration) {
	for range duration / frameInterval {
		for index := range r.layers {
			layer, wasSending := &r.layers[index], r.layers[index].isSending
			if layer.isSending = index < min(r.demand, r.maxLayerCount) && (r.omitted&(1<<index) == 0 || index == r.maxLayerCount-1); layer.isSending {
				timestamp := uint32(index)<<30 + uint32(r.now.UnixMilli()*90)
				for _, packet := range layer.encoder.EncodeFrame(timestamp, layer.needsKeyframe || !wasSending, 1+index, 400) {
					r.sendPacket(index, packet)
				}
				layer.needsKeyframe = false
			}
		}
		for _, p := range r.router.peers {
			p.applyPathUpdate(p.address, transport.PathUpdate[clientAddress]{Accepted: true})
		}
		r.forwardFrames(0)
		r.receiveDatagrams()
		r.now = r.now.Add(frameInterval)
	}
}

func (r *simulcastRoom) sendPacket(layerIndex int, packet rtp.Packet) {
	layer := &r.layers[layerIndex]
	layer.sequenceNumber++
	packet.Version, packet.PayloadType, packet.SSRC, packet.SequenceNumber = 2, 96, layer.ssrc, layer.sequenceNumber
	if layer.hasLabel {
		require.NoError(r.t, packet.SetExtension(midExtensionID, []byte(publisherMID)))
		require.NoError(r.t, packet.SetExtension(ridExtensionID, []byte(layerRIDs[layerIndex])))
	}
	data, err := packet.Marshal()
	require.NoError(r.t, err)
	data, err = r.publisher.EncryptRTP(nil, data, nil)
	require.NoError(r.t, err)
	r.lastDatagram = data
	r.engine.routeDatagram(newDatagram(r.now, clientAddress{Route: udp.Route{AddrPort: r.participants[0].socket.LocalAddress()}}, data), func(*Room) {})
}

func (r *simulcastRoom) receiveDatagrams() {
	r.readDatagrams(r.participants[0], func(data []byte) {
		compound, err := r.publisher.DecryptRTCP(nil, data, nil)
		require.NoError(r.t, err)
		packets, err := rtcp.Unmarshal(compound)
		require.NoError(r.t, err)
		for _, packet := range packets {
			for index := range r.layers {
				if request, isRequest := packet.(*rtcp.PictureLossIndication); isRequest && request.MediaSSRC == r.layers[index].ssrc {
					r.layers[index].needsKeyframe = true
					r.layers[index].requestCount++
				}
			}
		}
	})
	for index, subscriber := range r.subscribers {
		seen := map[string]bool{subscriber.lastDatagram: true} // A protected frame has duplicates.
		r.readDatagrams(r.participants[index+1], func(data []byte) {
			if transport.Classify(data) != transport.SRTP || seen[string(data)] {
				return
			}
			seen[string(data)], subscriber.lastDatagram = true, string(data)
			plaintext, err := subscriber.context.DecryptRTP(nil, data, nil)
			require.NoError(r.t, err)
			var packet rtp.Packet
			require.NoError(r.t, packet.Unmarshal(plaintext))
			require.NoError(r.t, subscriber.DecodePacket(&packet))
		})
	}
}

func (r *simulcastRoom) listHeights() (heights []uint16) {
	for _, subscriber := range r.subscribers {
		heights = append(heights, subscriber.Height)
	}
	return heights
}

func TestSubscribersGetTheirSizesAndSwitchWithoutLosingAFrame(t *testing.T) {
	room := newSimulcastRoom(t, 100, 360, 0)
	require.Equal(t, []uint16{180, 360, 720}, room.listHeights())
	frameCount, keyframeCount := room.subscribers[0].FrameCount, room.subscribers[1].KeyframeCount
	for _, height := range []uint16{720, 180} {
		room.setPreference(table.Preference{MaxHeight: height})
		room.sendFrames(time.Second)
		require.Equal(t, []uint16{height, 360, 720}, room.listHeights())
	}
	require.GreaterOrEqual(t, room.subscribers[0].FrameCount-frameCount, 30)
	require.Equal(t, keyframeCount, room.subscribers[1].KeyframeCount, "the other layer had no keyframe")
}

func TestUnusedLayersStopAndRestartOnDemandWithoutARequest(t *testing.T) {
	room := newSimulcastRoom(t, 180)
	room.sendFrames(4 * time.Second)
	require.Equal(t, 1, room.demand)
	room.layers[2].requestCount = 0
	room.setPreference(table.Preference{})
	room.sendFrames(time.Second)
	require.Equal(t, []uint16{720}, room.listHeights())
	require.Zero(t, room.layers[2].requestCount)
}

func TestSubscriberLeavesALayerThatThePublisherCannotSend(t *testing.T) {
	room := newSimulcastRoom(t, 0)
	room.maxLayerCount = 2
	room.router.tracks[trackKey{camera, codec.VP8, 2, 0}].requestKeyframe()
	room.sendFrames(time.Second)
	require.Equal(t, []uint16{360}, room.listHeights())
	requestCount := room.layers[2].requestCount
	room.sendFrames(5 * time.Second)
	require.Equal(t, requestCount, room.layers[2].requestCount, "requests for the stopped layer have ended")
	require.Equal(t, 3, room.demand)
	room.maxLayerCount = 3
	room.sendFrames(frameInterval)
	require.Equal(t, []uint16{720}, room.listHeights())
}

func TestHiddenVideoStopsWithoutAPauseAndContinuesItsNumbers(t *testing.T) {
	room := newSimulcastRoom(t, 0)
	room.SetPauseHandler(func(_ uint64, trackIDs []string) { t.Errorf("%v is announced as paused", trackIDs) })
	frameCount := room.subscribers[0].FrameCount
	room.setPreference(table.Preference{Hidden: true})
	room.sendFrames(4 * time.Second)
	require.Equal(t, frameCount, room.subscribers[0].FrameCount)
	require.Equal(t, 1, room.demand)
	room.setPreference(table.Preference{MaxHeight: 360})
	room.sendFrames(time.Second)
	require.Equal(t, []uint16{360}, room.listHeights())
}

func TestBindingOutlivesItsUplinkAndIsNotUndoneByAnOldSSRC(t *testing.T) {
	room := newSimulcastRoom(t, 0)
	for index := range room.layers {
		room.layers[index].hasLabel = false
	}
	uplinks := room.entries[0].Uplinks
	room.entries[0].Uplinks = nil
	room.applyEntries()
	require.Len(t, room.router.tracks, 1)
	room.entries[0].Uplinks = uplinks
	room.applyEntries()
	frameCount := room.subscribers[0].FrameCount
	room.sendFrames(time.Second)
	require.Greater(t, room.subscribers[0].FrameCount, frameCount)
	require.Equal(t, []uint16{720}, room.listHeights())

	top, publisher := &room.layers[2], room.router.peers[peerKey{}]
	for _, top.ssrc = range []uint32{60, 52} {
		top.hasLabel = true
		room.sendFrames(time.Second)
		require.Contains(t, publisher.uplinks, uint32(60))
	}
}

func TestUnauthenticatedLabelBindsNothing(t *testing.T) {
	room := newSimulcastRoom(t, 0)
	var err error
	room.publisher, err = srtp.CreateContext([]byte("0123456789abcdef"), make([]byte, 12), srtp.ProtectionProfileAeadAes128Gcm)
	require.NoError(t, err)
	room.layers[0].ssrc = 60
	room.sendPacket(0, rtp.Packet{Payload: []byte{0x10, 0}})
	room.forwardFrames(0)
	require.Contains(t, room.router.peers[peerKey{}].uplinks, uint32(50))
}

func TestLayersAreOrderedByTheirSize(t *testing.T) {
	for _, sdpIndexes := range [][table.MaxLayers]uint8{{2, 1, 0}, {1, 2, 0}, {2, 0, 1}, {0, 2, 1}, {1, 0, 2}} {
		room := newSimulcastRoomWithOrder(t, sdpIndexes, 100, 360, 0)
		require.Equal(t, []uint16{180, 360, 720}, room.listHeights(), "order %v", sdpIndexes)

		room.entries[0].Uplinks = nil
		room.applyEntries()
		require.Len(t, room.router.tracks[trackKey{camera, codec.VP8, 0, 0}].downlinks, 3, "a single layer would reach every subscriber")
	}
}
