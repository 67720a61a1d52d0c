package deployment_test

import (
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

const defaultKeyArguments = "--key-file rsfu-secrets/shared/token-keys/default.key"

// class is a tutor who sends audio to a student.
type class struct {
	*securedCluster
	microphone *client.LocalTrack
	// welcome and forwardingNode are the student's latest.
	welcome        atomic.Pointer[protocol.Welcome]
	forwardingNode atomic.Value
}

// joinRoom joins with a token that `rsfu token` signs with keyArguments. config.URLs defaults to those of all hosts.
func (c *securedCluster) joinRoom(identity, keyArguments string, config client.Config) error {
	config.TLS, config.Token = c.clientTLS, c.runCommand("token --room algebra --identity "+identity+" "+keyArguments)
	if config.URLs == nil {
		for _, h := range c.hosts {
			config.URLs = append(config.URLs, "wss://"+h.clientAddress)
		}
	}
	session, err := client.Join(newContext(c.t), config)
	if err == nil {
		c.t.Cleanup(session.Close)
	}
	return err
}

func (c *securedCluster) startClass() *class {
	started := &class{securedCluster: c, microphone: client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})}
	err := c.joinRoom("tutor", defaultKeyArguments, client.Config{Tracks: []*client.LocalTrack{started.microphone}})
	require.NoError(c.t, err)
	err = c.joinRoom("student", defaultKeyArguments, client.Config{
		OnPacket: func(packet client.Packet) { started.forwardingNode.Store(packet.Node) },
		Trace:    &client.Trace{Attached: func(_ uint64, _ int64, welcome protocol.Welcome) { started.welcome.Store(&welcome) }},
	})
	require.NoError(c.t, err)
	return started
}

func (c *class) restartNode(h *host) {
	require.NoError(c.t, h.node.Process.Signal(syscall.SIGTERM))
	require.NoError(c.t, h.node.Wait())
	c.waitForAudio(h)
	c.startNode(h)
}

// waitForAudio returns the host that forwards the tutor's audio, once it is not excluded.
func (c *class) waitForAudio(excluded *host) *host {
	var index int
	c.forwardingNode.Store("")
	waitUntil(c.t, "the student receives audio", func() bool {
		_ = c.microphone.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: uint32(48 * time.Now().UnixMilli())}, Payload: []byte{0xf8}})
		index = slices.IndexFunc(c.hosts, func(h *host) bool { return h != excluded && h.name == c.forwardingNode.Load() })
		return index >= 0
	})
	return c.hosts[index]
}
