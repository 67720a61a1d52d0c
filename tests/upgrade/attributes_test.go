package upgrade_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

// The released SDK ends its session at a gap in the events, or at an event of a participant that it does not know.
func TestAttributesAndRecordersStartAtTheFinalizationBesideTheReleasedSDK(t *testing.T) {
	const roomName = "algebra"
	c := clustertest.Start(t, localcluster.Config{Binary: buildRelease(t, releaseCommit, "rsfu"), NodeCount: 1, StoreMemberCount: 1})
	require.NoError(t, c.Nodes[0].Terminate(waiter.NewContext(t)))
	c.Nodes[0].SetBinary(clustertest.BuildBinary(t))
	require.NoError(t, c.Nodes[0].Start(t.Context()))
	getReleasedStatus := startReleasedParticipant(t, buildRelease(t, releaseCommit, "participant"), signToken(t, c, roomName, "released"), c.URLs())
	waitForCommits := func() {
		before := getReleasedStatus()
		waiter.WaitUntil(t, "the released SDK commits changes", func() bool { return getReleasedStatus().CommitCount > before.CommitCount+1 })
	}
	joinAsRecorder := func() (*client.Session, error) {
		token, err := c.Key.Sign(auth.Claims{
			Room: roomName, Identity: "recorder", Kind: protocol.ParticipantRecorder, Grants: auth.Grants{Subscribe: true}, ExpiresAt: time.Now().Add(time.Hour),
		})
		require.NoError(t, err)
		return client.Join(waiter.NewContext(t), client.Config{URLs: c.URLs(), Token: token})
	}
	rename := func() error {
		change := protocol.AttributeChange{Participants: map[string]protocol.Attributes{"released": {protocol.NameKey: "Ada"}}}
		_, err := sendAdminCall(t, c, admin.Call{Method: http.MethodPatch, Path: []string{"rooms", roomName, "attributes"}, Body: change})
		return err
	}

	waitForCommits()
	_, err := joinAsRecorder()
	for _, err := range []error{err, rename(), callAdmin(t, c, http.MethodPut, "rooms", roomName, "recording")} {
		clustertest.RequireErrorCode(t, protocol.CodeNotFinalized, err)
	}

	requireUpgradeOutput(t, c, "finalize", "true -")
	waiter.WaitUntil(t, "the node has learned of the finalization", func() bool { return rename() == nil })
	recorder, err := joinAsRecorder()
	require.NoError(t, err)
	t.Cleanup(recorder.Close)
	require.Equal(t, "Ada", recorder.Participants()[1].Name)
	waitForCommits()
	require.NoError(t, recorder.Leave(waiter.NewContext(t)))
	waitForCommits()
	require.Zero(t, getReleasedStatus().LeftCount, "it has not seen the recorder leave")
}
