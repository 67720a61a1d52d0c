package clustertest

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/protocol"
)

// SignToken returns a token with every grant, which places RoomName on node 0.
func SignToken(t *testing.T, cluster *localcluster.Cluster, identity string, issuedAt time.Time, lifetime time.Duration) string {
	token, err := cluster.Key.Sign(auth.Claims{
		Room: RoomName, Identity: identity, Grants: auth.AllGrants(), Node: cluster.Nodes[0].Name, IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(lifetime),
	})
	require.NoError(t, err)
	return token
}

// RequireErrorCode fails the test unless err is a *protocol.Error with the expected code.
func RequireErrorCode(t *testing.T, expected protocol.ErrorCode, err error) {
	t.Helper()
	var refusal *protocol.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code)
}

// Participant is an SDK session behind an emulated link. The test sets Session to one that uses Link.Dial.
type Participant struct {
	*client.Session
	Link *netem.Link
	// MediaGate blocks its media, over UDP and TCP.
	MediaGate netem.Gate

	t              *testing.T
	waiter         Waiter
	signalingGates map[string]*netem.Gate // by node URL
	// mediaGates replace MediaGate for the nodes of SplitMediaGate, by media address.
	mediaGates sync.Map
}

// NewParticipant returns a participant of cluster that has not joined yet.
func NewParticipant(t *testing.T, cluster *localcluster.Cluster, waiter Waiter) *Participant {
	p := &Participant{t: t, waiter: waiter, signalingGates: map[string]*netem.Gate{}}
	for _, url := range cluster.URLs() {
		p.signalingGates[url] = &netem.Gate{}
	}
	p.Link = netem.NewLink(netem.Profile{}, rand.New(rand.NewPCG(1, 1)), func(network, address string) *netem.Gate {
		if gate := p.signalingGates["ws://"+address]; gate != nil && network != "udp" {
			return gate
		}
		if gate, isSplit := p.mediaGates.Load(address); isSplit {
			return gate.(*netem.Gate)
		}
		return &p.MediaGate
	})
	t.Cleanup(p.Link.Close)
	return p
}

// SplitMediaGate returns a gate that replaces MediaGate for the sockets that the participant opens to mediaAddress from now on.
func (p *Participant) SplitMediaGate(mediaAddress string) *netem.Gate {
	gate, _ := p.mediaGates.LoadOrStore(mediaAddress, &netem.Gate{})
	return gate.(*netem.Gate)
}

// BlockSignaling drops the participant's WebSocket traffic to nodes.
func (p *Participant) BlockSignaling(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		p.signalingGates[node.URL].Block()
	}
}

// UnblockSignaling undoes BlockSignaling.
func (p *Participant) UnblockSignaling(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		p.signalingGates[node.URL].Unblock()
	}
}

// WaitForCall fails the test unless call is saved.
func (p *Participant) WaitForCall(call *client.Call) {
	p.t.Helper()
	_, err := call.Wait(p.waiter.NewContext(p.t))
	require.NoError(p.t, err)
}

// WaitForState fails the test unless the session reaches state.
func (p *Participant) WaitForState(state client.State) {
	p.t.Helper()
	p.waiter.WaitUntil(p.t, "the session is "+string(state), func() bool { return p.State() == state })
}

// WaitForEnd fails the test unless the session ends with the expected code.
func (p *Participant) WaitForEnd(expected protocol.ErrorCode) {
	p.t.Helper()
	p.WaitForState(client.StateEnded)
	RequireErrorCode(p.t, expected, p.Err())
}
