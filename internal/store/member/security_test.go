package member_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/certificate"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// issueCertificate returns a new TLS directory for 127.0.0.1, and its certificate.
func issueCertificate(t *testing.T, authorityDirectory string) (string, *tls.Certificate) {
	authority, err := certificate.OpenAuthority(authorityDirectory)
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "host")
	require.NoError(t, authority.IssueHost(directory, certificate.Names{"127.0.0.1"}))
	pair, err := certificate.ReadPair(filepath.Join(directory, certificate.CertFile), filepath.Join(directory, certificate.KeyFile))
	require.NoError(t, err)
	return directory, pair
}

func dialTLS(t *testing.T, address string, config *tls.Config) *tls.Conn {
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", address, config)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(storetest.Timeout)))
	return conn
}

// addBOMAndCRLF rewrites the file at path as a Windows editor saves it.
func addBOMAndCRLF(t *testing.T, path string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
}

func TestAuthorityThatEtcdWouldSkipIsAnError(t *testing.T) {
	directory, _ := issueCertificate(t, filepath.Join(t.TempDir(), "authority"))
	addBOMAndCRLF(t, filepath.Join(directory, certificate.CAFile))
	_, err := member.LoadSecurity(directory)
	require.ErrorContains(t, err, "byte order mark")
}

func TestMemberRefusesItsCertificateWithoutClientUse(t *testing.T) {
	directory, pair := issueCertificate(t, filepath.Join(t.TempDir(), "authority"))
	pair.Leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, certificate.CertFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, member.Run(ctx, member.Config{
		Name: "a", DataDirectory: t.TempDir(), Members: map[string]string{"a": "127.0.0.1:1", "b": "127.0.0.1:2"}, TLSDirectory: directory,
		ListenAddress: "127.0.0.1:0", AdvertisedAddress: "127.0.0.1:3", PeerListenAddress: "127.0.0.1:0",
		ElectionTimeout: time.Second, HistoryRetention: time.Second,
	}), "both server and client use")
}

func TestMutualTLS(t *testing.T) {
	t.Parallel()
	authorityDirectory := filepath.Join(t.TempDir(), "authority")
	directory, _ := issueCertificate(t, authorityDirectory)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), StoreMemberCount: 3, MemberTLSDirectory: directory,
	})
	require.NoError(t, err)
	defer cluster.Close()
	security, err := member.LoadSecurity(directory)
	require.NoError(t, err)
	first := cluster.Members[0]
	addresses := []string{first.Address, first.PeerAddress}

	t.Run("unauthenticated clients are refused", func(t *testing.T) {
		_, foreign := issueCertificate(t, filepath.Join(t.TempDir(), "authority"))
		for expectedError, pair := range map[string]*tls.Certificate{"certificate required": {}, "unknown certificate authority": foreign} {
			config := security.GetClientConfig()
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return pair, nil }
			for _, address := range addresses {
				// A TLS 1.3 client learns of the refusal at its first read.
				_, err := dialTLS(t, address, config).Read(make([]byte, 1))
				require.ErrorContains(t, err, expectedError)
			}
		}
		_, err := member.FetchStatus(t.Context(), first.PeerAddress)
		require.Error(t, err)
	})
	t.Run("a renewed certificate is served without a restart", func(t *testing.T) {
		renewedDirectory, renewed := issueCertificate(t, authorityDirectory)
		for _, name := range []string{certificate.CertFile, certificate.KeyFile} {
			addBOMAndCRLF(t, filepath.Join(renewedDirectory, name))
			require.NoError(t, os.Rename(filepath.Join(renewedDirectory, name), filepath.Join(directory, name)))
		}
		for _, address := range addresses {
			state := dialTLS(t, address, security.GetClientConfig()).ConnectionState()
			require.Equal(t, renewed.Certificate[0], state.PeerCertificates[0].Raw)
		}
	})
	t.Run("a wiped member rejoins", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*storetest.Timeout)
		defer cancel()
		f := &fixture{t: t, ctx: ctx, tls: security.GetClientConfig()}
		f.store = f.openStore(cluster.StoreEndpoints()...)
		f.fence = storetest.ClaimRoom(t, f.store, "room", 0)
		f.commitBatch()
		require.NoError(t, first.Wipe())
		f.startMembers(first)
		storetest.RequireLog(t, f.openStore(first.Address), "room", store.Log{Batches: f.batches})
	})
	t.Run("a disk created with TLS is refused without it", func(t *testing.T) {
		require.NoError(t, first.Terminate(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
		defer cancel()
		require.ErrorContains(t, member.Run(ctx, member.Config{
			Name: first.Name, DataDirectory: first.DataDirectory, Members: map[string]string{first.Name: first.PeerAddress},
			ListenAddress: first.Address, AdvertisedAddress: first.Address, PeerListenAddress: first.PeerAddress,
			ElectionTimeout: time.Second, HistoryRetention: time.Second,
		}), "was created with TLS set to true")
	})
}
