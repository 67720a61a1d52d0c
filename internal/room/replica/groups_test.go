package replica_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func buildAssignment(key string, members protocol.GroupMembers) replica.Input {
	return replica.Moderate{Command: room.Moderation{IdempotencyKey: key, Action: room.ModerationReplaceGroups, Groups: members}}
}

func (c *connection) listMessageData() (data []string) {
	for _, event := range c.events {
		if event.Message != nil {
			data = append(data, event.Message.Data)
		}
	}
	return data
}

func (c *connection) getLastSpeakers() (identities []string) {
	for _, message := range c.messages {
		if message.Speakers != nil {
			identities = message.Speakers.Identities
		}
	}
	return identities
}

func TestMessageReachesThoseWhoWereInItsGroupLiveAndOnReplay(t *testing.T) {
	f := newMessageFixture(t)
	ada, bob, cy, recorder := f.joinRoom("ada"), f.joinRoom("bob"), f.joinRoom("cy"), f.joinAsRecorder()
	f.sendChat(ada, newChat("before"))
	f.stepOwner(buildAssignment("first", protocol.GroupMembers{"red": {"ada", "bob"}}))
	f.sendChat(ada, newChat("with bob"))
	f.sendChat(cy, newChat("main"))
	// One batch has both messages and the assignment between them, and the lossy message waits for its commit.
	f.writesBlocked = true
	f.stepOwner(bob.buildMute(1))
	f.stepOwner(ada.buildSend(3, newChat("still with bob")), buildAssignment("second", protocol.GroupMembers{"red": {"ada", "cy"}}),
		ada.buildSend(4, newChat("with cy")), ada.buildLossy(newChat("first stroke")))
	f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
	f.stepOwner(ada.buildLossy(newChat("second stroke")))
	f.unblockWrites()
	f.stepOwner(ada.buildLossy(newChat("third stroke")), ada.buildLossy(newChat("whisper", "bob")))
	f.advanceTime(tick)

	expected := map[*connection][]string{
		bob:      {"before", "with bob", "still with bob"},
		cy:       {"before", "main", "with cy"},
		recorder: {"before", "with bob", "main", "still with bob", "with cy"},
	}
	require.Equal(t, []string{"first stroke", "second stroke"}, bob.listLossy())
	require.Equal(t, []string{"third stroke"}, cy.listLossy())
	require.Equal(t, protocol.CodeNotInGroup, f.sendChat(ada, newChat("whisper", "bob")))
	require.Equal(t, []string{"before", "main"}, f.readHistory(bob))
	require.Equal(t, expected[recorder], f.readHistory(cy), "it reads its current group and its own messages")

	f.startOwner(replica.Config{})
	for c, data := range expected {
		require.Equal(t, data, c.listMessageData(), c.identity)
		resumed := f.resumeSession(c.identity, 2, protocol.Resume{})
		require.Equal(t, data, resumed.listMessageData(), c.identity)
		require.Equal(t, protocol.Groups{"ada": "red", "cy": "red"}, c.replayRoster(t, resumed).Room.Groups)
	}
}

func TestRemovedSessionGetsNoMessageOfTheGroupThatItsIdentityEntersLater(t *testing.T) {
	f := newMessageFixture(t)
	ada, bob := f.joinRoom("ada"), f.joinRoom("bob")
	f.stepOwner(buildAssignment("first", protocol.GroupMembers{"red": {"ada"}}))
	f.stepOwner(ada.buildSend(1, newChat("secret")),
		replica.Moderate{Command: room.Moderation{IdempotencyKey: "remove", Action: room.ModerationRemove, Identity: "bob"}},
		buildAssignment("second", protocol.GroupMembers{"red": {"ada", "bob"}}))
	require.Equal(t, protocol.CodeSessionRemoved, bob.errorCode)
	sent, err := json.Marshal(bob.messages)
	require.NoError(t, err)
	require.NotContains(t, string(sent), "secret")
}

func TestSpeakersAndQualityFollowTheGroupsOnBothReplicas(t *testing.T) {
	owner, capabilities := newMessageFixture(t), []string{protocol.CapabilityLinks, protocol.CapabilitySpeakers, protocol.CapabilityQuality}
	owner.editClaims = func(claims *auth.Claims) { claims.Grants.Groups = []string{protocol.AllGroups} }
	attachAll := func(f *fixture, hello protocol.Hello) (links []*connection) {
		for _, identity := range []string{"ada", "bob", "tutor"} {
			hello.Capabilities = capabilities
			links = append(links, f.openConnection(identity, hello))
		}
		return links
	}
	ownerLinks := attachAll(owner, protocol.Hello{Join: &protocol.Join{}, Generation: 1})
	standby, _ := startStandby(owner)
	standby.keepsLinks = false
	standbyLinks := attachAll(standby, protocol.Hello{Passive: true, Generation: 2, Resume: &protocol.Resume{}})
	standby.stepOwner(replica.Activate{Activation: protocol.Activation{Epoch: owner.epoch, Number: 1}})
	replicas := map[*fixture][]*connection{owner: ownerLinks, standby: standbyLinks}
	for f, links := range replicas {
		f.stepOwner(replica.Speakers{TransportIDs: []uint64{uint64(links[0].id), uint64(links[1].id), uint64(links[2].id)}})
		f.reportSlowPaths(links...)
	}
	requireKnownToAda := func(expected ...string) {
		standby.followLastCommit(owner)
		for f, links := range replicas {
			require.Equal(t, expected, links[0].getLastSpeakers())
			f.advanceTime(time.Second)
			degraded := links[0].listDegraded()
			require.Equal(t, expected, degraded[len(degraded)-1])
		}
	}

	owner.stepOwner(buildAssignment("first", protocol.GroupMembers{"red": {"ada"}}))
	requireKnownToAda("ada")
	owner.stepOwner(ownerLinks[2].buildRequest(protocol.Request{ID: 1, Action: protocol.ActionEnterGroup, Group: protocol.AllGroups}))
	requireKnownToAda("ada", "tutor")
	owner.stepOwner(buildAssignment("end", protocol.GroupMembers{}))
	requireKnownToAda("ada", "bob", "tutor")
}
