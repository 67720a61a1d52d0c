package peer

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A node has one cluster key, so during its replacement a moderation does not reach an owner that has the other.
func TestKnownIssueModerationFailsWhileTheClusterKeyIsReplaced(t *testing.T) {
	handler, err := NewHandler(auth.GenerateKey(), "restarted", "store", nil, nil, nil)
	require.NoError(t, err)
	server := httptest.NewServer(handler)
	defer server.Close()
	_, err = newTestClient(t, clusterKey).SendCommand(t.Context(), store.Node{PeerURL: server.URL}, admin.Command{Moderation: &room.Moderation{}})
	require.ErrorContains(t, err, "401")
}
