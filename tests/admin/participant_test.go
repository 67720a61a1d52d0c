package admin_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// participant is an SDK session whose application writes audio all the time.
type participant struct {
	*clustertest.Participant
	t          *testing.T
	token      string
	microphone *client.LocalTrack

	packetCounts sync.Map // from track id to *atomic.Int64
	// nodePacketCounts is indexed by the name of the node that forwarded the packets.
	nodePacketCounts sync.Map
	trackRejected    atomic.Bool
	// isSignalingBlocked discards what the session writes to TCP sockets.
	isSignalingBlocked atomic.Bool
}

func (c *testCluster) attemptJoin(token string) (p *participant, err error) {
	p = &participant{t: c.t, token: token, microphone: client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})}
	p.Participant = clustertest.NewParticipant(c.t, c.Cluster, waiter)
	urls := c.joinURLs
	if urls == nil {
		urls = c.URLs()
	}
	p.Session, err = client.Join(newContext(c.t), client.Config{
		URLs: urls, Token: token, Dial: p.dialNode, Tracks: []*client.LocalTrack{p.microphone},
		OnPacket: func(packet client.Packet) {
			getCounter(&p.packetCounts, packet.TrackID).Add(1)
			getCounter(&p.nodePacketCounts, packet.Node).Add(1)
		},
		OnTrackRejected: func(string, error) { p.trackRejected.Store(true) },
	})
	if err != nil {
		return nil, err
	}
	c.t.Cleanup(p.Close)
	go func() {
		for ; c.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = p.writeAudio()
		}
	}()
	return p, nil
}

func (c *testCluster) joinWithToken(token string) *participant {
	c.t.Helper()
	p, err := c.attemptJoin(token)
	require.NoError(c.t, err)
	p.WaitForState(client.StateConnected)
	return p
}

func (c *testCluster) joinParticipant(identity string) *participant {
	c.t.Helper()
	return c.joinWithToken(c.signToken(identity, time.Now()))
}

func (c *testCluster) requireRefusedJoin(token string, expected protocol.ErrorCode) {
	c.t.Helper()
	_, err := c.attemptJoin(token)
	clustertest.RequireErrorCode(c.t, expected, err)
}

func (p *participant) writeAudio() error {
	return p.microphone.WriteRTP(&rtp.Packet{Payload: []byte{1}})
}

func getCounter(counters *sync.Map, key string) *atomic.Int64 {
	count, _ := counters.LoadOrStore(key, &atomic.Int64{})
	return count.(*atomic.Int64)
}

func (p *participant) countPacketsFrom(publisher *participant) int64 {
	return getCounter(&p.packetCounts, publisher.microphone.ID()).Load()
}

// waitForAudioFrom waits for 25 more packets, which is half a second of audio.
func (p *participant) waitForAudioFrom(publisher *participant) {
	p.t.Helper()
	expected := p.countPacketsFrom(publisher) + 25
	waitUntil(p.t, "audio arrives", func() bool { return p.countPacketsFrom(publisher) >= expected })
}

func (p *participant) setMuted(muted bool) {
	p.t.Helper()
	p.WaitForCall(p.SetMuted(p.microphone.ID(), muted))
}
