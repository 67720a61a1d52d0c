package certificate

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/reload"
)

func TestHostCertificateNeedsServerAndClientUse(t *testing.T) {
	authority, err := OpenAuthority(filepath.Join(t.TempDir(), "ca"))
	require.NoError(t, err)
	for _, usages := range [][]x509.ExtKeyUsage{
		nil, {x509.ExtKeyUsageServerAuth}, {x509.ExtKeyUsageClientAuth}, {x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	} {
		directory, template := t.TempDir(), newTemplate("host", hostLifetime)
		template.DNSNames, template.ExtKeyUsage = []string{"host"}, usages
		require.NoError(t, createPair(filepath.Join(directory, CertFile), filepath.Join(directory, KeyFile), template, authority.pair))
		require.NoError(t, createPEMFile(filepath.Join(directory, CAFile), "CERTIFICATE", authority.pair.Leaf.Raw))
		_, err := LoadHost(&reload.Group{}, "tls-directory", directory, "host")
		require.Equal(t, len(usages) == 1, err != nil, "usages %v: %v", usages, err)
	}
}

func TestByteOrderMarkHidesNoAppendedAuthority(t *testing.T) {
	expected, content := x509.NewCertPool(), []byte{}
	for range 2 {
		directory := filepath.Join(t.TempDir(), "ca")
		authority, err := OpenAuthority(directory)
		require.NoError(t, err)
		expected.AddCert(authority.pair.Leaf)
		text, err := os.ReadFile(filepath.Join(directory, CAFile))
		require.NoError(t, err)
		content = append(append(content, "\uFEFF"...), text...)
	}
	path := filepath.Join(t.TempDir(), CAFile)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	pool, err := ReadAuthorities(path)
	require.NoError(t, err)
	require.True(t, expected.Equal(pool))
}
