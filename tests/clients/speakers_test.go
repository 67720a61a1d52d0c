package clients_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestSpeakersAreReportedThroughAResumeAndACrash(t *testing.T) {
	c := startCluster(t)
	listener := c.newParticipant("listener")
	var speakers []string
	// The sound of a screen is no speech.
	listener.microphone = client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindScreenAudio})
	listener.config.Tracks = []*client.LocalTrack{listener.microphone}
	listener.config.OnSpeakersChange = func(identities []string) { listener.runLocked(func() { speakers = identities }) }
	waitForSpeakers := func(expected ...string) {
		t.Helper()
		waitUntil(t, "the expected speakers are reported", func() (isEqual bool) {
			listener.runLocked(func() { isEqual = slices.Equal(speakers, expected) })
			return isEqual
		})
	}
	ada, bob := c.joinParticipant("ada"), c.joinParticipant("bob")
	listener.joinRoom()
	require.Equal(t, auth.AllGrants(), listener.Grants())
	waitForSpeakers("ada", "bob")
	ada.SetMuted(ada.microphone.ID(), true)
	waitForSpeakers("bob")

	reconnect := listener.disconnect()
	waitForSpeakers()
	reconnect()
	waitForSpeakers("bob")

	c.Nodes[0].Kill()
	listener.waitForMove(c.Nodes[0])
	waitForSpeakers("bob")
	bob.SetMuted(bob.microphone.ID(), true)
	waitForSpeakers()
}
