package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// voteByChallenges makes all clients vote as browsers do. It must precede the first claim.
func (s *moveSimulation) voteByChallenges() {
	for index := range s.active.table.Transports {
		s.active.table.Transports[index].ControlsICE = true
	}
	s.active.applyTable()
}

// Without the remainder, the video would stop after 47 s.
func TestBlockedPageKeepsItsMediaAfterANodeIsLost(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*moveSimulation){
		"standby": func(s *moveSimulation) { s.crashReplica(s.standby) },
		"owner":   func(s *moveSimulation) { s.crashAndTakeOver(60 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newMoveSimulation(t, 1, 0)
			s.voteByChallenges()
			s.isPageBlocked = true
			s.requireUninterrupted(func() {
				fault(s)
				s.addStandby()
				s.runFor(60 * time.Second)
			})
			require.Len(t, s.subscribers[0].streams, 2, "no SSRC has been replaced")
		})
	}
}

func TestSecondWinnerOfAClaimGetsNoVoteFromABrowser(t *testing.T) {
	t.Parallel()
	s := newMoveSimulation(t, 1, 0)
	s.voteByChallenges()
	previous := s.takeOver()
	s.runFor(2 * time.Second)
	require.True(t, s.active.router.peers[peerKey{}].mirror.HasRemainder())

	s.moveClients(previous)
	previous.ReceiveClaim(1)
	previous.table.Transports[0].Vote = 2 // A browser's transport takes no vote from the signaling.
	previous.applyTable()
	s.runFor(5 * time.Second)
	mirrored := previous.router.peers[peerKey{}].mirror
	require.EqualValues(t, 2, mirrored.GetBallot())
	probe, _ := mirrored.BuildChallenge()
	require.Less(t, probe.Index, uint32(100), "its fence has been echoed, so it sends probes")
}
