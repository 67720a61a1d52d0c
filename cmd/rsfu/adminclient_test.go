package main

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/bearer"
)

func TestAdminCommandVerifiesTheNodeWithTheCAFile(t *testing.T) {
	server := httptest.NewTLSServer(bearer.RequireToken([]string{"token"}, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"items": []}`)
	})))
	defer server.Close()
	tokenPath, caPath := filepath.Join(t.TempDir(), "admin.token"), filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(tokenPath, []byte("\uFEFFtoken\r\n\r\n"), 0o600))
	require.NoError(t, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))

	arguments := []string{"node", "list", "--admin-url", server.URL, "--admin-token-file", tokenPath}
	require.ErrorContains(t, runCommand(arguments), "certificate")
	require.NoError(t, runCommand(append(arguments, "--ca-file", caPath)))
	require.NoError(t, os.WriteFile(tokenPath, []byte("other"), 0o600))
	require.ErrorContains(t, runCommand(append(arguments, "--ca-file", caPath)), "bearer token does not match")
}

func TestAdminURLNeedsTLSOffLoopback(t *testing.T) {
	for _, adminURL := range []string{"http://192.0.2.1:7882", "192.0.2.1:7882", "https://"} {
		_, err := (&adminFlags{AdminURL: adminURL}).newClient()
		require.ErrorContains(t, err, "expected https://HOST:PORT")
	}
}

func TestCellQuotesInvisibleCharacters(t *testing.T) {
	require.Equal(t, "Zoë 李", formatCell("Zoë 李"))
	require.Equal(t, `"a\u202eb"`, formatCell("a\u202eb"))
}
