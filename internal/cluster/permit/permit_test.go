package permit_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/permit"
)

func TestDistantStoreDelaysTheVotesButNotTheEndOfAPermit(t *testing.T) {
	verifiedAt := time.Unix(1_800_000_000, 0)
	for roundTrip, voteAge := range map[time.Duration]time.Duration{
		160 * time.Millisecond: 600 * time.Millisecond, 500 * time.Millisecond: 900 * time.Millisecond, 5 * time.Second: time.Second,
	} {
		p := permit.New()
		p.SetStoreRoundTrip(roundTrip)
		p.RecordStoreVerification(verifiedAt)
		require.False(t, p.NeedsVotes(verifiedAt.Add(voteAge-time.Millisecond)))
		require.True(t, p.NeedsVotes(verifiedAt.Add(voteAge)))
		deadline, _ := p.Extend()
		require.Equal(t, verifiedAt.Add(permit.Duration), deadline)
	}
}
