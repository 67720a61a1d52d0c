package turn

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func loadIssuer(t *testing.T, secret string, urls ...string) (*Issuer, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "turn.key")
	require.NoError(t, os.WriteFile(path, []byte(secret), 0o600))
	return LoadIssuer(urls, path)
}

func TestCredentialIsTheHMACOfExpiryAndSession(t *testing.T) {
	urls := []string{"turn:[2001:db8::1]:3478", "turns:turn.example.com:443?transport=tcp"}
	issuer, err := loadIssuer(t, "\uFEFF0123456789abcdef\r\n", urls...)
	require.NoError(t, err)
	// printf 1800021600:s1 | openssl dgst -sha1 -hmac 0123456789abcdef -binary | base64
	expected := protocol.ICEServer{URLs: urls, Username: "1800021600:s1", Credential: "2Kxl/hncc6rZwxyNKm29BqysrGo="}
	assert.Equal(t, expected, issuer.IssueCredentials(time.Unix(1_800_021_600, 0), "s1"))
}

func TestInvalidSettingIsNamed(t *testing.T) {
	_, err := loadIssuer(t, "0123456789abcdef", "turn://turn.example.com")
	assert.ErrorContains(t, err, `URL is "turn://turn.example.com"`)
	_, err = loadIssuer(t, "short", "turn:turn.example.com")
	assert.ErrorContains(t, err, "turn.key has 5 bytes")
}

func TestPortOutOfRangeIsRejected(t *testing.T) {
	for _, url := range []string{"turn:turn.example.com:0", "turns:[2001:db8::1]:65536?transport=tcp"} {
		_, err := loadIssuer(t, "0123456789abcdef", url)
		assert.ErrorContains(t, err, "expected a port from 1 to 65535", url)
	}
	_, err := loadIssuer(t, "0123456789abcdef", "turn:turn.example.com", "turn:turn.example.com:65535")
	assert.NoError(t, err)
}
