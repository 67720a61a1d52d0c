package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
)

// listCampaigns returns when a member campaigns again whose pre-vote lasts for preVote, and its candidacy for vote.
func listCampaigns(preVote, vote time.Duration, turn int) (offsets []time.Duration) {
	var detector splitVoteDetector
	for offset := time.Duration(0); offset < 2*time.Second; offset += electionPollInterval {
		state := raft.StateFollower
		if offset < preVote {
			state = raft.StatePreCandidate
		} else if offset < preVote+vote {
			state = raft.StateCandidate
		}
		if detector.shouldCampaign(time.Unix(1_800_000_000, 0).Add(offset), state, turn) {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

func TestCandidatesOfASplitVoteCampaignAgainOnceAndInTurn(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	require.Equal(t, []time.Duration{270 * time.Millisecond}, listCampaigns(roundTrip, time.Hour, 0))
	require.Equal(t, []time.Duration{460 * time.Millisecond}, listCampaigns(roundTrip, time.Hour, 1))
}

func TestOtherElectionsAreLeftToRaft(t *testing.T) {
	require.Empty(t, listCampaigns(80*time.Millisecond, 100*time.Millisecond, 0), "the votes arrive")
	require.Empty(t, listCampaigns(time.Hour, 0, 0), "the member is cut off")
	require.Empty(t, listCampaigns(electionPollInterval, time.Hour, 0), "the members are near")
	require.Empty(t, listCampaigns(0, time.Hour, 0), "a transfer of leadership")
}
