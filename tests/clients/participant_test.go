package clients_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

const frameInterval = 20 * time.Millisecond

// These are a VP8 payload descriptor and the first byte of a frame. Audio is forwarded unparsed.
var (
	keyframePayload   = []byte{0x10, 0x00, 0, 0}
	interframePayload = []byte{0x10, 0x01, 0, 0}
)

// participant is an SDK session with a microphone, and a camera that sends keyframes only on request.
type participant struct {
	*clustertest.Participant
	t                  *testing.T
	config             client.Config
	microphone, camera *client.LocalTrack
	keyframeRequested  atomic.Bool
	// ignoredRequests is how many more keyframe requests the camera ignores.
	ignoredRequests atomic.Int32

	mutex                        sync.Mutex
	events                       []protocol.Event
	welcomes                     []protocol.Welcome
	packetCounts, keyframeCounts map[string]int
}

func (c *testCluster) newParticipant(identity string) *participant {
	p := &participant{t: c.t, packetCounts: map[string]int{}, keyframeCounts: map[string]int{}}
	p.Participant = clustertest.NewParticipant(c.t, c.Cluster, waiter)
	p.microphone = client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})
	p.camera = client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindVideo, OnKeyframeRequest: func() {
		if p.ignoredRequests.Add(-1) < 0 {
			p.keyframeRequested.Store(true)
		}
	}})
	p.config = client.Config{
		URLs: c.URLs(), Token: c.signToken(identity, time.Minute), Dial: p.Link.Dial,
		Tracks:  []*client.LocalTrack{p.microphone, p.camera},
		OnEvent: func(event protocol.Event) { p.runLocked(func() { p.events = append(p.events, event) }) },
		Trace: &client.Trace{Attached: func(_ uint64, _ int64, welcome protocol.Welcome) {
			p.runLocked(func() { p.welcomes = append(p.welcomes, welcome) })
		}},
		OnPacket: p.countPacket,
	}
	return p
}

func (c *testCluster) joinParticipant(identity string) *participant {
	return c.newParticipant(identity).joinRoom()
}

func (p *participant) joinRoom() *participant {
	require.NoError(p.t, p.startSession())
	p.WaitForState(client.StateConnected)
	return p
}

func (p *participant) startSession() (err error) {
	if p.Session, err = client.Join(newContext(p.t), p.config); err == nil {
		p.t.Cleanup(p.Close)
		go p.sendMedia(p.t.Context())
	}
	return err
}

func (p *participant) sendMedia(ctx context.Context) {
	for timestamp := uint32(0); ctx.Err() == nil; timestamp += 960 {
		packet := rtp.Packet{Header: rtp.Header{Timestamp: timestamp, Marker: true}, Payload: interframePayload}
		_ = p.microphone.WriteRTP(&packet)
		if p.keyframeRequested.Swap(false) {
			packet.Payload = keyframePayload
		}
		_ = p.camera.WriteRTP(&packet)
		time.Sleep(frameInterval)
	}
}

func (p *participant) runLocked(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
}

func (p *participant) countPacket(packet client.Packet) {
	p.runLocked(func() {
		p.packetCounts[packet.TrackID]++
		if slices.Equal(packet.RTP.Payload, keyframePayload) {
			p.keyframeCounts[packet.TrackID]++
		}
	})
}

func (p *participant) getCount(counts map[string]int, trackID string) (count int) {
	p.runLocked(func() { count = counts[trackID] })
	return count
}

func (p *participant) getWelcomes() (welcomes []protocol.Welcome) {
	p.runLocked(func() { welcomes = slices.Clone(p.welcomes) })
	return welcomes
}

func (p *participant) getEvents() (events []protocol.Event) {
	p.runLocked(func() { events = slices.Clone(p.events) })
	return events
}

func (p *participant) getOwnerName() string {
	welcomes := p.getWelcomes()
	return welcomes[len(welcomes)-1].Node.Name
}

// listEventTypes returns the types of the applied events of identity, other than presence.
func (p *participant) listEventTypes(identity string) (types []protocol.EventType) {
	for _, event := range p.getEvents() {
		if event.Identity == identity && event.Type != protocol.EventPresence {
			types = append(types, event.Type)
		}
	}
	return types
}

func (p *participant) findParticipant(identity string) protocol.Participant {
	for _, found := range p.Participants() {
		if found.Identity == identity {
			return found
		}
	}
	return protocol.Participant{}
}

func (p *participant) waitForMove(from *localcluster.Node) {
	p.t.Helper()
	waitUntil(p.t, "the session has left "+from.Name, func() bool { return p.getOwnerName() != from.Name })
	p.WaitForState(client.StateConnected)
}

// waitForPackets waits for ten more packets of each track.
func (p *participant) waitForPackets(trackIDs ...string) {
	p.t.Helper()
	for _, trackID := range trackIDs {
		expected := p.getCount(p.packetCounts, trackID) + 10
		waitUntil(p.t, "packets of "+trackID+" arrive", func() bool { return p.getCount(p.packetCounts, trackID) >= expected })
	}
}

func (p *participant) waitForMediaFrom(publisher *participant) {
	p.t.Helper()
	p.waitForPackets(publisher.microphone.ID(), publisher.camera.ID())
}

// disconnect drops all traffic until the returned function is called, and gives the client a new address.
func (p *participant) disconnect() (reconnect func()) {
	p.Link.Detach(false)
	p.WaitForState(client.StateReconnecting)
	return func() {
		p.Link.Attach()
		p.WaitForState(client.StateConnected)
	}
}
