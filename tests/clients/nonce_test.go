package clients_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/noncetest"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

const masterKeyBytes, masterSaltBytes = 16, 12

// mirroredKeysPrefix precedes a node's AES-GCM master key and salt in a mirror message: the field's length and the profile.
var mirroredKeysPrefix = []byte{2 * (2 + 2*(masterKeyBytes+masterSaltBytes)), 0, 7}

// wireCapture has the keys that the nodes have sent each other on loopback, and every SRTP and SRTCP datagram that they have
// sent to the clients, also after those have closed the socket. It is a localcluster.Router.
type wireCapture struct {
	t *testing.T
	// peerGate blocks all calls between nodes.
	peerGate netem.Gate

	mutex     sync.Mutex
	keys      map[string]bool
	datagrams []capturedDatagram
}

type capturedDatagram struct {
	source string
	data   []byte
}

func (w *wireCapture) RouteStore(_ int, memberAddress string) (string, error) {
	return memberAddress, nil
}

func (w *wireCapture) RoutePeer(_ int, peerAddress string) (string, error) {
	proxy, err := netem.StartProxy(netem.ProxyConfig{Target: peerAddress, Gate: &w.peerGate, RelaysDatagrams: true, InterceptData: w.findKeys})
	if err != nil {
		return "", err
	}
	w.t.Cleanup(proxy.Close)
	return proxy.Address(), nil
}

func (w *wireCapture) findKeys(data []byte) (isIntercepted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, rest := range bytes.Split(data, mirroredKeysPrefix)[1:] {
		if len(rest) >= masterKeyBytes+masterSaltBytes {
			w.keys[string(rest[:masterKeyBytes+masterSaltBytes])] = true
		}
	}
	return false
}

// dial connects a UDP socket through a relay that lasts until the test ends.
func (w *wireCapture) dial(ctx context.Context, network, address string) (net.Conn, error) {
	upstream, err := new(net.Dialer).DialContext(ctx, network, address)
	if network != "udp" || err != nil {
		return upstream, err
	}
	relay, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, errors.Join(err, upstream.Close())
	}
	context.AfterFunc(w.t.Context(), func() { upstream.Close(); relay.Close() })
	socket, err := net.DialUDP("udp", nil, relay.LocalAddr().(*net.UDPAddr))
	if err != nil {
		return nil, err
	}
	go relayDatagrams(relay, func(data []byte) { _, _ = upstream.Write(data) })
	go relayDatagrams(upstream, func(data []byte) {
		if protocol := transport.Classify(data); protocol == transport.SRTP || protocol == transport.SRTCP {
			w.mutex.Lock()
			w.datagrams = append(w.datagrams, capturedDatagram{address, bytes.Clone(data)})
			w.mutex.Unlock()
		}
		_, _ = relay.WriteTo(data, socket.LocalAddr())
	})
	return socket, nil
}

func relayDatagrams(source net.Conn, handle func(data []byte)) {
	buffer := make([]byte, 2048)
	for {
		if byteCount, err := source.Read(buffer); err == nil {
			handle(buffer[:byteCount])
		} else if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

// auditNonces returns the most nodes that have sent RTP under one key, and how many sequence numbers two nodes have sent.
func (w *wireCapture) auditNonces() (nodeCount, sharedNumberCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for key := range w.keys {
		audit, err := noncetest.NewAudit([]byte(key[:masterKeyBytes]), []byte(key[masterKeyBytes:]))
		require.NoError(w.t, err)
		nodes, sourceByNumber := map[string]bool{}, map[string]string{}
		for _, datagram := range w.datagrams {
			_, err := audit.AddDatagram(datagram.data)
			if errors.Is(err, noncetest.ErrNotAuthentic) {
				continue // It belongs to another transport.
			}
			require.NoError(w.t, err)
			if transport.Classify(datagram.data) == transport.SRTP {
				number := string(slices.Concat(datagram.data[2:4], datagram.data[8:12]))
				if previous, found := sourceByNumber[number]; found && previous != datagram.source {
					sharedNumberCount++
				}
				nodes[datagram.source], sourceByNumber[number] = true, datagram.source
			}
		}
		nodeCount = max(nodeCount, len(nodes))
	}
	return nodeCount, sharedNumberCount
}

// requireKeysAbsent searches the file or directory at root.
func (w *wireCapture) requireKeysAbsent(root string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	require.NoError(w.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		for key := range w.keys {
			forms := []string{key, hex.EncodeToString([]byte(key))}
			for offset := range 3 {
				forms = append(forms, base64.StdEncoding.EncodeToString([]byte(key[offset:][:24])))
			}
			require.False(w.t, slices.ContainsFunc(forms, func(form string) bool { return bytes.Contains(content, []byte(form)) }), "%s has a key", path)
		}
		return err
	}))
}

func TestPausedAndPartitionedNodesReuseNoNonceOnTheWire(t *testing.T) {
	t.Parallel()
	wire := &wireCapture{t: t, keys: map[string]bool{}}
	c := &testCluster{t: t, Cluster: clustertest.Start(t, localcluster.Config{StoreMemberCount: 1, NodeArguments: []string{"--moving-transport"}, Router: wire})}
	useCapture := func(p *participant) { p.config.Dial = wire.dial }
	l := movingPair{c, c.joinMovingParticipant("tutor", useCapture), c.joinMovingParticipant("student", useCapture)}
	pauseOwner := func() {
		l.waitForStandby()
		owner := l.findNode(func(node *localcluster.Node) bool { return node.Name == l.student.getOwnerName() })
		owner.Pause()
		l.student.waitForMove(owner)
		owner.Resume()
	}

	pauseOwner()
	standby := l.waitForStandby()
	standby.Pause()
	l.waitForStandby()
	standby.Resume()
	pauseOwner()

	// Both replicas run and reach the clients and the store, and neither hears the other.
	l.waitForStandby()
	wire.peerGate.Block()
	for range 10 {
		l.student.waitForMediaFrom(l.tutor.participant)
	}
	wire.peerGate.Unblock()
	pauseOwner()
	l.student.waitForMediaFrom(l.tutor.participant)

	nodeCount, sharedNumberCount := wire.auditNonces()
	t.Logf("%d nodes have sent under one key, and %d sequence numbers came from two nodes", nodeCount, sharedNumberCount)
	require.GreaterOrEqual(t, nodeCount, 2)
	for _, node := range c.Nodes {
		wire.requireKeysAbsent(node.LogPath)
	}
	c.Members[0].Kill()
	wire.requireKeysAbsent(c.Members[0].DataDirectory)
}
