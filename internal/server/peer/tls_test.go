package peer

import (
	"crypto/tls"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/platform/reload"
)

// generateHost returns a loopback host of a new authority.
func generateHost(t *testing.T) *certificate.Host {
	t.Helper()
	directory := t.TempDir()
	authority, err := certificate.OpenAuthority(filepath.Join(directory, "ca"))
	require.NoError(t, err)
	require.NoError(t, authority.IssueHost(directory, certificate.Names{"127.0.0.1"}))
	host, err := certificate.LoadHost(&reload.Group{}, "tls-directory", directory, "127.0.0.1")
	require.NoError(t, err)
	return host
}

func TestCertificateErrorIsNotACrash(t *testing.T) {
	host, foreignHost := generateHost(t), generateHost(t)
	handler, err := NewHandler(clusterKey, "current", clusterStoreID, newServices(func(cluster.Input) {}))
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(handler)
	server.Listener = tls.NewListener(server.Listener, EnableHTTP2(host.NewServerConfig()))
	server.Start()
	defer server.Close()
	sendProbe := func(config *tls.Config, incarnation string) cluster.ProbeOutcome {
		return newTLSClient(t, clusterKey, config).SendProbe(t.Context(), newProbe("https://"+server.Listener.Addr().String(), incarnation)).Outcome
	}

	require.Equal(t, cluster.ProbeAlive, sendProbe(host.NewClientConfig(), "current"))
	require.Equal(t, cluster.ProbeCrashed, sendProbe(host.NewClientConfig(), "previous"))
	roots := host.NewClientConfig().RootCAs
	for name, config := range map[string]*tls.Config{
		"no client certificate":      {RootCAs: roots},
		"foreign client certificate": {RootCAs: roots, GetClientCertificate: foreignHost.NewClientConfig().GetClientCertificate},
		"foreign server certificate": foreignHost.NewClientConfig(),
	} {
		require.Equal(t, cluster.ProbeSilent, sendProbe(config, "current"), name)
	}
	server.Close()
	require.Equal(t, cluster.ProbeCrashed, sendProbe(host.NewClientConfig(), "current"))
}
