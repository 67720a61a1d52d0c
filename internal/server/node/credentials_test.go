package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/platform/certificate"
)

func TestRemovedTokenKeyIsRefusedAlthoughAnotherFileIsInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, secret := t.TempDir(), strings.Repeat("k", auth.MinKeyBytes)
		for _, name := range []string{"kept.key", "removed.key"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(secret), 0o600))
		}
		loaded, err := loadCredentials(Config{Security: Security{TokenKeysDirectory: directory}})
		require.NoError(t, err)
		go loaded.files.Run(t.Context(), slog.New(slog.DiscardHandler))
		verifyAfterReload := func(keyID string) error {
			time.Sleep(time.Minute)
			signer, err := auth.NewSigner(keyID, secret)
			require.NoError(t, err)
			token, err := signer.Sign(auth.Claims{Room: "algebra", Identity: "alice", ExpiresAt: time.Now().Add(time.Hour)})
			require.NoError(t, err)
			_, err = loaded.verifyToken(token, time.Now())
			return err
		}

		require.NoError(t, os.WriteFile(filepath.Join(directory, "invalid.pem"), nil, 0o600))
		require.NoError(t, os.Remove(filepath.Join(directory, "removed.key")))
		require.ErrorContains(t, verifyAfterReload("removed"), "no key has the kid")
		require.NoError(t, verifyAfterReload("kept"))
		require.EqualValues(t, 1, loaded.files.FailedCount())

		require.NoError(t, os.RemoveAll(directory))
		require.ErrorContains(t, verifyAfterReload("kept"), "no key has the kid")
	})
}

func TestSignalingCertificateIsNotReplacedByOneThatClientsRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		authority, err := certificate.OpenAuthority(filepath.Join(directory, "ca"))
		require.NoError(t, err)
		require.NoError(t, authority.IssueHost(filepath.Join(directory, "expired"), certificate.Names{"a.example"}))
		time.Sleep(3 * 365 * 24 * time.Hour)
		for name, host := range map[string]string{"current": "a.example", "renewed": "a.example", "other node": "b.example"} {
			require.NoError(t, authority.IssueHost(filepath.Join(directory, name), certificate.Names{host}))
		}
		current := filepath.Join(directory, "current")
		loaded, err := loadCredentials(Config{AdvertisedURL: "wss://a.example:443", Security: Security{
			SignalingCertificateFile: filepath.Join(current, certificate.CertFile), SignalingKeyFile: filepath.Join(current, certificate.KeyFile),
		}})
		require.NoError(t, err)
		go loaded.files.Run(t.Context(), slog.New(slog.DiscardHandler))
		first := loaded.certificates["signaling"]().Leaf

		for _, name := range []string{"expired", "other node", "renewed"} {
			require.NoError(t, os.RemoveAll(current))
			require.NoError(t, os.Rename(filepath.Join(directory, name), current))
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Equal(t, name != "renewed", first.Equal(loaded.certificates["signaling"]().Leaf), name)
			require.Equal(t, name != "renewed", loaded.files.FailedCount() == 1, name)
		}
	})
}
