package messages_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestGroupsThroughTheCLIAndTheGoSDK(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	c.runRoomCommand("assign", "red=ada", "red=a=b", "blue=bob")
	ada, bob := c.joinRoom("ada"), c.joinRoom("bob")
	claims := auth.Claims{Room: clustertest.RoomName, Identity: "tutor", Grants: auth.AllGrants(), ExpiresAt: time.Now().Add(time.Hour)}
	claims.Grants.Groups = []string{protocol.AllGroups}
	token, err := c.Key.Sign(claims)
	require.NoError(t, err)
	tutor, err := c.joinWithToken(token)
	require.NoError(t, err)
	require.Equal(t, "red", ada.Group())
	require.JSONEq(t, `{"red": ["a=b", "ada"], "blue": ["bob"]}`, c.runRoomCommand("groups", "--json"))
	require.Regexp(t, `(?m)^bob .* blue$`, c.runRoomCommand("participants"))

	_, err = ada.sendAndWait(newChat("in red"))
	require.NoError(t, err)
	c.runRoomCommand("send", "notice", "for blue", "--group=blue")
	tutor.WaitForCall(tutor.EnterGroup("red"))
	require.Equal(t, []string{"in red"}, listData(tutor.readHistory(client.HistoryQuery{IncludesLive: true})))
	require.Equal(t, []string{"for blue"}, listData(bob.readHistory(client.HistoryQuery{IncludesLive: true})))

	// The message waits in the SDK while the groups end.
	ada.BlockSignaling(c.Nodes...)
	late := ada.Send(newChat("meant for red"))
	c.runRoomCommand("end-groups")
	ada.UnblockSignaling(c.Nodes...)
	_, err = late.Wait(waiter.NewContext(t))
	clustertest.RequireErrorCode(t, protocol.CodeNotInGroup, err)
	sequence, err := ada.sendAndWait(newChat("for all"))
	require.NoError(t, err)
	bob.waitForSequence(sequence)
	require.NotContains(t, copyRecords(bob, &bob.wire), "in red")
	require.Equal(t, []string{"for blue", "for all"}, listData(copyRecords(bob, &bob.messages)))

	for _, body := range []any{nil, []string{"ada"}, protocol.GroupMembers{"red": {"ada"}, "blue": {"ada"}}, protocol.GroupMembers(nil)} {
		clustertest.RequireErrorCode(t, "invalid_request", c.callRoom(http.MethodPut, body, "groups"))
	}
	require.JSONEq(t, `{}`, c.runRoomCommand("groups", "--json"))
}
