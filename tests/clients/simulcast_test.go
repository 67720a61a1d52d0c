package clients_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/rtc/vp8test"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/protocol"
)

// simulcastCamera encodes 180, 360 and 720 rows, as far as they are demanded.
type simulcastCamera struct {
	*client.LocalTrack
	demand        atomic.Int32
	needsKeyframe [protocol.MaxLayers]atomic.Bool
}

func startSimulcastCamera(t *testing.T) *simulcastCamera {
	c := &simulcastCamera{}
	c.demand.Store(protocol.MaxLayers)
	c.LocalTrack = client.NewLocalTrack(client.TrackConfig{
		Kind: protocol.KindVideo, LayerCount: protocol.MaxLayers,
		OnLayerKeyframeRequest: func(layer int) { c.needsKeyframe[layer].Store(true) },
		OnLayerDemand:          func(layerCount int) { c.demand.Store(int32(layerCount)) },
	})
	go func() {
		encoders := []vp8test.Encoder{{Height: 180}, {Height: 360, PictureID: 1000}, {Height: 720, PictureID: 2000}}
		for ; t.Context().Err() == nil; time.Sleep(frameInterval) {
			timestamp := uint32(time.Now().UnixMilli() * 90)
			for layer := range int(c.demand.Load()) {
				for _, packet := range encoders[layer].EncodeFrame(timestamp, c.needsKeyframe[layer].Swap(false), []int{1, 3, 8}[layer], 200+400*layer) {
					_ = c.WriteLayerRTP(layer, &packet)
				}
			}
		}
	}()
	return c
}

// viewer is a subscriber that records the heights of its packets.
type viewer struct {
	*participant
	heights []uint16
	node    string
}

func (c *testCluster) newViewer(identity string, maxHeight uint16) *viewer {
	v := &viewer{participant: c.newParticipant(identity)}
	v.config.Tracks, v.config.VideoPreferences = nil, &protocol.Preferences{Default: protocol.VideoPreference{MaxHeight: maxHeight}}
	v.config.OnPacket = func(packet client.Packet) {
		if len(packet.RTP.Payload) > 0 {
			v.runLocked(func() { v.heights, v.node = append(v.heights, vp8test.ReadHeight(packet.RTP.Payload)), packet.Node })
		}
	}
	return v
}

// waitForHeight waits for 50 consecutive new packets of height from the owner.
func (v *viewer) waitForHeight(height uint16) {
	v.t.Helper()
	var firstIndex int
	v.runLocked(func() { firstIndex = len(v.heights) })
	waitUntil(v.t, fmt.Sprint("video of height ", height, " plays"), func() (isPlaying bool) {
		owner := v.getOwnerName()
		v.runLocked(func() {
			for index := firstIndex; index < len(v.heights); index++ {
				if v.heights[index] != height || v.node != owner {
					firstIndex = index + 1
				}
			}
			isPlaying = len(v.heights)-firstIndex >= 50
		})
		return isPlaying
	})
}

func TestLayersFollowPreferencesThroughAResumeAndAMove(t *testing.T) {
	for name, moveRoom := range map[string]func(c *testCluster){
		"crash":        func(c *testCluster) { c.Nodes[0].Kill() },
		"planned move": func(c *testCluster) { require.NoError(c.t, c.Nodes[0].Terminate(newContext(c.t))) },
	} {
		t.Run(name, func(t *testing.T) {
			c, camera := startCluster(t), startSimulcastCamera(t)
			waitForDemand := func(expected int32) {
				waitUntil(t, fmt.Sprint("the demand is ", expected), func() bool { return camera.demand.Load() == expected })
			}
			tutor := c.newParticipant("tutor")
			tutor.config.Tracks = []*client.LocalTrack{camera.LocalTrack}
			tutor.joinRoom()
			phone, laptop := c.newViewer("phone", 180), c.newViewer("laptop", 0)
			phone.joinRoom()
			laptop.joinRoom()
			phone.waitForHeight(180)
			laptop.waitForHeight(720)

			require.NoError(t, laptop.SetVideoPreferences(protocol.Preferences{Tracks: map[string]protocol.VideoPreference{camera.ID(): {MaxHeight: 300}}}))
			laptop.waitForHeight(360)
			waitForDemand(2)
			laptop.disconnect()()
			laptop.waitForHeight(360)

			moveRoom(c)
			for _, member := range []*participant{tutor, phone.participant, laptop.participant} {
				member.waitForMove(c.Nodes[0])
			}
			phone.waitForHeight(180)
			laptop.waitForHeight(360)
			waitForDemand(2)

			require.NoError(t, laptop.SetVideoPreferences(protocol.Preferences{}))
			laptop.waitForHeight(720)
			phone.runLocked(func() {
				require.NotContains(t, phone.heights, uint16(360))
				require.NotContains(t, phone.heights, uint16(720))
			})
		})
	}
}

func TestVideoOnASlowLinkPlaysOnALowerLayer(t *testing.T) {
	c, camera := startCluster(t), startSimulcastCamera(t)
	tutor := c.newParticipant("tutor")
	tutor.config.Tracks = nil
	tutor.joinRoom().WaitForCall(tutor.Publish(camera.LocalTrack))
	student, profile := c.newViewer("student", 0), netem.Profile{RTT: 60 * time.Millisecond, IsRateVariable: true}
	link := netem.NewLink(profile, rand.New(rand.NewPCG(1, 1)), func(string, string) *netem.Gate { return nil })
	t.Cleanup(link.Close)
	student.config.Dial = link.Dial
	student.joinRoom()
	student.waitForHeight(720)

	// The layers have about 100, 800 and 3,400 kbit/s, so the largest does not fit even at half its frame rate.
	endLimit := link.LimitDownlink(1200)
	student.waitForHeight(360)
	endLimit()
	student.waitForHeight(720)
}
