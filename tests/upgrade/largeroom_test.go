package upgrade_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestRoomExceedsTheReleasesSizeAtTheFinalizationBesideTheReleasedSDK(t *testing.T) {
	const roomName = "lecture"
	c := clustertest.Start(t, localcluster.Config{Binary: buildRelease(t, releaseCommit, "rsfu"), NodeCount: 1, StoreMemberCount: 1})
	require.NoError(t, c.Nodes[0].Terminate(waiter.NewContext(t)))
	c.Nodes[0].SetBinary(clustertest.BuildBinary(t))
	require.NoError(t, c.Nodes[0].Start(t.Context()))
	joinStudent := func(identity string) (*client.Session, *client.LocalTrack, error) {
		microphone := client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio, Muted: true})
		session, err := joinRoom(t, c, roomName, identity, client.Config{Tracks: []*client.LocalTrack{microphone}, ManualSubscribe: true})
		return session, microphone, err
	}
	for index := range protocol.MaxBaseParticipants - 1 {
		_, _, err := joinStudent(fmt.Sprint("student", index))
		require.NoError(t, err)
	}
	getReleasedStatus := startReleasedParticipant(t, buildRelease(t, releaseCommit, "participant"), signToken(t, c, roomName, "released"), c.URLs())
	waiter.WaitUntil(t, "the released SDK has joined", func() bool { return getReleasedStatus().CommitCount > 0 })
	_, _, err := joinStudent("late")
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	require.True(t, isRefusal, err)
	require.Equal(t, protocol.CodeRoomFull, refusal.Code)
	require.Contains(t, refusal.Message, "rsfu upgrade finalize")

	requireUpgradeOutput(t, c, "finalize", "true -")
	var late *client.Session
	var microphone *client.LocalTrack
	waiter.WaitUntil(t, "the room admits one more", func() bool {
		late, microphone, err = joinStudent("late")
		return err == nil
	})
	_, err = late.SetMuted(microphone.ID(), false).Wait(waiter.NewContext(t))
	require.NoError(t, err)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = microphone.WriteRTP(&rtp.Packet{Payload: []byte{1}})
		}
	}()
	waiter.WaitUntil(t, "the released SDK hears that student", func() bool { return getReleasedStatus().PacketCount > 25 })
	require.Zero(t, getReleasedStatus().LeftCount)
}
