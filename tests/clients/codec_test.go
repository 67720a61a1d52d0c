package clients_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// These are an SPS and a slice of an interframe.
var h264Keyframe, h264Interframe = []byte{0x67, 0x42, 0xc0, 0x1e}, []byte{0x41, 0xe0, 0, 0}

func startH264Camera(t *testing.T) *client.LocalTrack {
	var needsKeyframe atomic.Bool
	camera := client.NewLocalTrack(client.TrackConfig{
		Kind: protocol.KindVideo, Codec: protocol.CodecH264, OnKeyframeRequest: func() { needsKeyframe.Store(true) },
	})
	go func() {
		for timestamp := uint32(0); t.Context().Err() == nil; timestamp += 1800 {
			packet := rtp.Packet{Header: rtp.Header{Timestamp: timestamp, Marker: true}, Payload: h264Interframe}
			if needsKeyframe.Swap(false) {
				packet.Payload = h264Keyframe
			}
			_ = camera.WriteRTP(&packet)
			time.Sleep(frameInterval)
		}
	}()
	return camera
}

func TestH264ReachesOnlyTheSubscriberThatListsItAcrossACrash(t *testing.T) {
	c := startCluster(t)
	publisher, camera := c.newParticipant("publisher"), startH264Camera(t)
	publisher.config.Tracks = append(publisher.config.Tracks, camera)
	publisher.joinRoom()

	capable, incapable := c.newParticipant("capable"), c.newParticipant("incapable")
	capable.config.VideoCodecs = []protocol.Codec{protocol.CodecH264}
	expectedCodecs := map[string]protocol.Codec{
		camera.ID(): protocol.CodecH264, publisher.camera.ID(): protocol.CodecVP8, publisher.microphone.ID(): protocol.CodecOpus,
	}
	var wrongPacketCount atomic.Int32
	capable.config.OnPacket = func(packet client.Packet) {
		isFirst := packet.TrackID == camera.ID() && capable.getCount(capable.packetCounts, camera.ID()) == 0
		if packet.Codec != expectedCodecs[packet.TrackID] || isFirst && !slices.Equal(packet.RTP.Payload, h264Keyframe) {
			wrongPacketCount.Add(1)
		}
		capable.countPacket(packet)
	}
	undecodableIDs := make(chan string, 10)
	for _, subscriber := range []*participant{capable, incapable} {
		subscriber.config.Tracks = nil
		subscriber.config.OnUndecodableTrack = func(track protocol.Track) { undecodableIDs <- track.ID }
		subscriber.joinRoom()
	}
	capable.waitForPackets(camera.ID())
	c.Nodes[0].Kill()
	for _, subscriber := range []*participant{capable, incapable} {
		subscriber.waitForMove(c.Nodes[0])
		subscriber.waitForMediaFrom(publisher)
	}
	capable.waitForPackets(camera.ID())

	require.Zero(t, wrongPacketCount.Load())
	require.Zero(t, incapable.getCount(incapable.packetCounts, camera.ID()))
	require.Len(t, undecodableIDs, 1)
	require.Equal(t, camera.ID(), <-undecodableIDs)
}
