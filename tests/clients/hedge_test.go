package clients_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// speech is a track whose payloads count its packets, and what a listener has received of it.
type speech struct {
	tutor, listener *participant
	track           *client.LocalTrack
	// listener.mutex guards packets and nodeNames.
	packets   []*rtp.Packet
	nodeNames []string
}

// startSpeech returns once the listener has received a packet through the standby, for which it stalls the owner.
func startSpeech(c *testCluster) *speech {
	s := &speech{tutor: c.newParticipant("tutor"), listener: c.newParticipant("listener"), track: client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})}
	s.tutor.config.Tracks, s.listener.config.Tracks = []*client.LocalTrack{s.track}, nil
	s.listener.config.OnPacket = func(packet client.Packet) {
		s.listener.countPacket(packet)
		s.listener.runLocked(func() {
			s.packets, s.nodeNames = append(s.packets, packet.RTP.Clone()), append(s.nodeNames, packet.Node)
		})
	}
	s.tutor.joinRoom()
	s.listener.joinRoom()
	go func() {
		for number := uint32(0); c.t.Context().Err() == nil; time.Sleep(frameInterval) {
			if s.track.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: 960 * number}, Payload: binary.BigEndian.AppendUint32(nil, number)}) == nil {
				number++
			}
		}
	}()
	waitUntil(c.t, "the standby has bridged a stall of the owner", func() (isBridged bool) {
		s.listener.waitForPackets(s.track.ID(), s.track.ID(), s.track.ID(), s.track.ID(), s.track.ID())
		c.Nodes[0].Pause()
		time.Sleep(95 * time.Millisecond)
		c.Nodes[0].Resume()
		s.listener.waitForPackets(s.track.ID())
		s.listener.runLocked(func() {
			isBridged = slices.ContainsFunc(s.nodeNames, func(name string) bool { return name != c.Nodes[0].Name })
		})
		return isBridged
	})
	return s
}

// requireEveryPacketOnce returns the timestamps in the order of the sequence numbers.
func (s *speech) requireEveryPacketOnce(t *testing.T) (timestamps []uint32) {
	s.listener.waitForPackets(s.track.ID(), s.track.ID(), s.track.ID())
	var packets []*rtp.Packet
	s.listener.runLocked(func() { packets = slices.Clone(s.packets) })
	slices.SortFunc(packets, func(a, b *rtp.Packet) int { return int(int16(a.SequenceNumber - b.SequenceNumber)) })
	for index, packet := range packets {
		require.Equal(t, packets[0].SSRC, packet.SSRC)
		require.Equal(t, packets[0].SequenceNumber+uint16(index), packet.SequenceNumber)
		timestamps = append(timestamps, packet.Timestamp)
	}
	return timestamps
}

func TestNoAudioIsLostWhenTheOwnerFails(t *testing.T) {
	for name, fail := range map[string]func(c *testCluster){
		"crash": func(c *testCluster) { c.Nodes[0].Kill() },
		"pause": func(c *testCluster) { c.Nodes[0].Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			s := startSpeech(c)
			fail(c)
			s.listener.waitForMove(c.Nodes[0])
			c.Nodes[0].Resume()
			timestamps := s.requireEveryPacketOnce(t)
			for index, timestamp := range timestamps {
				require.Equal(t, timestamps[0]+960*uint32(index), timestamp)
			}
		})
	}
}

// The track's clock stops while it is muted.
func TestAudioTimestampsAdvanceByAMuteOnEveryNode(t *testing.T) {
	const muteDuration = 500 * time.Millisecond
	c := startCluster(t)
	s := startSpeech(c)
	for _, isMuted := range []bool{true, false} {
		_, err := s.tutor.SetMuted(s.track.ID(), isMuted).Wait(newContext(t))
		require.NoError(t, err)
		time.Sleep(muteDuration)
	}
	c.Nodes[0].Kill()
	s.listener.waitForMove(c.Nodes[0])

	timestamps, pauseCount := s.requireEveryPacketOnce(t), 0
	for index := 1; index < len(timestamps); index++ {
		if step := int32(timestamps[index] - timestamps[index-1]); step != 960 {
			require.GreaterOrEqual(t, float64(step), 48_000*muteDuration.Seconds())
			pauseCount++
		}
	}
	require.Equal(t, 1, pauseCount)
}
