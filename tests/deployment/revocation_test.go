package deployment_test

import (
	"crypto/tls"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

// TestReplacingTheAuthorityRevokesAHostCertificate follows "Revoking a host certificate" in docs/security.md.
func TestReplacingTheAuthorityRevokesAHostCertificate(t *testing.T) {
	c := startCluster(t)
	for _, h := range c.hosts {
		c.runCommand("keygen --directory new-secrets " + h.name + ",127.0.0.1")
	}
	previousAuthority, nextAuthority := c.readFile("rsfu-secrets/ca/ca.pem"), c.readFile("new-secrets/ca/ca.pem")
	require.True(t, c.clientTLS.RootCAs.AppendCertsFromPEM([]byte(nextAuthority)))
	revokedTLS := c.clientTLS.Clone()
	revoked := c.readCertificate(c.hosts[0])
	revokedTLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return revoked, nil }
	class := c.startClass()
	class.waitForAudio(nil)
	sessionID := class.welcome.Load().SessionID

	class.restartWithAuthorities(previousAuthority + nextAuthority)
	for _, h := range c.hosts {
		for _, name := range []string{"/cert.pem", "/key.pem"} {
			c.writeFile("rsfu-secrets/hosts/"+h.name+name, c.readFile("new-secrets/hosts/"+h.name+name))
		}
	}
	for _, h := range c.hosts {
		c.waitForCertificate(h)
	}
	openStore, err := etcdstore.Open(newContext(t), etcdstore.Config{Endpoints: []string{c.hosts[1].storeAddress}, TLS: revokedTLS})
	require.NoError(t, err, "the certificate is valid until its authority is removed")
	defer openStore.Close()
	class.restartWithAuthorities(nextAuthority)

	require.Equal(t, sessionID, class.welcome.Load().SessionID)
	_, err = openStore.ListLeases(t.Context())
	require.Error(t, err)
	for _, h := range c.hosts {
		for _, address := range []string{h.peerAddress, h.storeAddress, h.storePeerAddress} {
			requireRefusedCertificate(t, address, revokedTLS)
		}
	}
}

// restartWithAuthorities replaces the ca.pem of one host after another, and restarts its member and its node.
func (c *class) restartWithAuthorities(authorities string) {
	for _, h := range c.hosts {
		c.writeFile("rsfu-secrets/hosts/"+h.name+"/ca.pem", authorities)
		require.NoError(c.t, h.member.Process.Signal(syscall.SIGTERM))
		require.NoError(c.t, h.member.Wait())
		h.member = c.startProcess(h.memberArguments)
		c.waitForMember(h)
		c.restartNode(h)
	}
}

func requireRefusedCertificate(t *testing.T, address string, config *tls.Config) {
	connection, err := tls.Dial("tcp", address, config)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(waiter.Timeout)))
	// In TLS 1.3, the server's verdict on the client's certificate follows the handshake.
	_, err = connection.Read(make([]byte, 1))
	require.ErrorContains(t, err, "unknown certificate authority", address)
}
