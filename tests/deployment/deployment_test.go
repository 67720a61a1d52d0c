package deployment_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestClassSurvivesAKillAndARollingRestart(t *testing.T) {
	c := startCluster(t)
	class := c.startClass()
	owner, firstWelcome := class.waitForAudio(nil), class.welcome.Load()

	require.NoError(t, owner.node.Process.Kill())
	class.waitForAudio(owner)
	assert.Regexp(t, `rsfu_room_claims_total\{reason="(crash|lease_lapsed)"\} [1-9]`, c.fetchMetrics())
	c.startNode(owner)

	for _, h := range c.hosts {
		class.restartNode(h)
	}
	assert.Regexp(t, `rsfu_room_claims_total\{reason="handover"\} [1-9]`, c.fetchMetrics())
	welcome := class.welcome.Load()
	assert.Equal(t, firstWelcome.SessionID, welcome.SessionID)
	require.Len(t, welcome.ICEServers, 1)
	assert.Contains(t, welcome.ICEServers[0].Username, ":"+welcome.SessionID)
}

func TestCredentialsAreEnforcedAndRotateWithoutARestart(t *testing.T) {
	c := startCluster(t)
	c.checkPrivatePagesAreNotPublic(c.hosts[0])
	c.checkHTTPLimits(c.hosts[0])
	c.renewCertificate(c.hosts[0])
	c.rotateTokenKey()
}

func (c *securedCluster) checkPrivatePagesAreNotPublic(h *host) {
	for _, path := range []string{"/metrics", "/debug/pprof/heap"} {
		_, isPrivate := c.fetchPage("http://" + h.adminAddress + path)
		_, isPublic := c.fetchPage("https://" + h.clientAddress + path)
		assert.True(c.t, isPrivate && !isPublic, path)
	}
	key, err := auth.ReadKeyFile(filepath.Join(c.directory, "rsfu-secrets/shared/cluster.key"))
	require.NoError(c.t, err)
	withoutCertificate, err := peer.NewClient(key, "test", "", c.clientTLS)
	require.NoError(c.t, err)
	assert.Error(c.t, withoutCertificate.GetStatus(c.t.Context(), "https://"+h.peerAddress, new(any)))
}

func (c *securedCluster) checkHTTPLimits(h *host) {
	_, succeeded := c.fetchPage("https://" + h.clientAddress + "/livez?" + strings.Repeat("x", 64<<10))
	assert.False(c.t, succeeded, "a 64 KiB header must be refused")

	silent, err := net.Dial("tcp", h.clientAddress)
	require.NoError(c.t, err)
	defer silent.Close()
	require.NoError(c.t, silent.SetDeadline(time.Now().Add(waiter.Timeout)))
	_, err = silent.Read(make([]byte, 1))
	assert.ErrorIs(c.t, err, io.EOF, "a connection without a TLS handshake must be closed")
}

func (c *securedCluster) renewCertificate(h *host) {
	c.removePath("rsfu-secrets/hosts/" + h.name)
	waitUntil(c.t, "both reloads fail", func() bool { return strings.Contains(c.fetchMetrics(), "rsfu_failed_reloads 2") })
	_, isLive := c.fetchPage("https://" + h.clientAddress + "/livez")
	assert.True(c.t, isLive, "the previous certificate must stay in use")

	c.runCommand("keygen " + h.name + ",127.0.0.1")
	c.waitForCertificate(h)
}

func (c *securedCluster) readCertificate(h *host) *tls.Certificate {
	directory := filepath.Join(c.directory, "rsfu-secrets/hosts", h.name)
	pair, err := certificate.ReadPair(filepath.Join(directory, "cert.pem"), filepath.Join(directory, "key.pem"))
	require.NoError(c.t, err)
	return pair
}

// waitForCertificate waits until every port of h serves the certificate in its directory.
func (c *securedCluster) waitForCertificate(h *host) {
	renewed := c.readCertificate(h)
	for _, address := range []string{h.clientAddress, h.peerAddress, h.storeAddress, h.storePeerAddress} {
		waitUntil(c.t, address+" serves the renewed certificate", func() bool {
			connection, err := tls.Dial("tcp", address, c.clientTLS)
			require.NoError(c.t, err)
			defer connection.Close()
			return connection.ConnectionState().PeerCertificates[0].Equal(renewed.Leaf)
		})
	}
}

func (c *securedCluster) rotateTokenKey() {
	isAccepted := func(keyArguments string) bool {
		err := c.joinRoom("student", keyArguments, client.Config{})
		if refusal, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal || refusal.Code != protocol.CodeInvalidToken {
			require.NoError(c.t, err)
		}
		return err == nil
	}
	assert.True(c.t, isAccepted(defaultKeyArguments))
	assert.False(c.t, isAccepted("--key-file rsfu-secrets/shared/cluster.key"))

	const nodeKeyPath, keyArguments = "rsfu-secrets/shared/token-keys/next.key", "--key-id next --key-file backend.key"
	for _, path := range []string{nodeKeyPath, "backend.key"} {
		c.writeFile(path, strings.Repeat("k", auth.MinKeyBytes))
	}
	waitUntil(c.t, "the added key is accepted", func() bool { return isAccepted(keyArguments) })
	c.removePath(nodeKeyPath)
	waitUntil(c.t, "the removed key is refused", func() bool { return !isAccepted(keyArguments) })
}
