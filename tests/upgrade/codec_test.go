package upgrade_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestH264TrackIsRejectedUntilTheFinalization(t *testing.T) {
	const roomName = "algebra"
	c := clustertest.Start(t, localcluster.Config{Binary: buildRelease(t, releaseCommit, "rsfu"), StoreMemberCount: 1})
	rejections := make(chan string, 10)
	session, err := joinRoom(t, c, roomName, "publisher", client.Config{OnTrackRejected: func(trackID string, _ error) { rejections <- trackID }})
	require.NoError(t, err)
	publishCamera := func() *client.LocalTrack {
		camera := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindVideo, Codec: protocol.CodecH264})
		_, err := session.Publish(camera).Wait(waiter.NewContext(t))
		require.NoError(t, err)
		return camera
	}
	requireRejection := func(ctx context.Context) {
		camera := publishCamera()
		select {
		case trackID := <-rejections:
			require.Equal(t, camera.ID(), trackID)
		case <-ctx.Done():
			require.Fail(t, "the track was not rejected")
		}
		waiter.WaitUntil(t, "the track is unpublished", func() bool { return len(session.Participants()[0].Tracks) == 0 })
	}

	requireRejection(waiter.NewContext(t))
	for _, node := range c.Nodes {
		require.NoError(t, node.Terminate(waiter.NewContext(t)))
		node.SetBinary(clustertest.BuildBinary(t))
		require.NoError(t, node.Start(t.Context()))
	}
	requireRejection(waiter.NewContext(t))

	requireUpgradeOutput(t, c, "finalize", "true -")
	waiter.WaitUntil(t, "the room is finalized", func() bool {
		message := protocol.MessageContent{Topic: "chat", Data: "hello"}
		_, err := sendAdminCall(t, c, admin.Call{Method: http.MethodPost, Path: []string{"rooms", roomName, "messages"}, Body: message})
		return err == nil
	})
	camera := publishCamera()
	require.Equal(t, []protocol.Track{{ID: camera.ID(), Kind: protocol.KindVideo, Codec: protocol.CodecH264}}, session.Participants()[0].Tracks)
	require.Empty(t, rejections)
}
