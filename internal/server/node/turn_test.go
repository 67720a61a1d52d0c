package node

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTURNCredentialsOutlastTheSession(t *testing.T) {
	var config Config
	config.TURNURLs, config.TURNSecretFile = []string{"turn:turn.example.com"}, filepath.Join(t.TempDir(), "turn.key")
	config.MaxSessionAge = 30 * time.Hour
	require.NoError(t, os.WriteFile(config.TURNSecretFile, []byte("0123456789abcdef"), 0o600))
	sessionEnd := time.Now().Add(config.MaxSessionAge)
	loaded, err := loadCredentials(config)
	require.NoError(t, err)
	expiry, err := strconv.ParseInt(strings.TrimSuffix(loaded.issueICEServers("s1")[0].Username, ":s1"), 10, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, expiry, sessionEnd.Unix())
}
