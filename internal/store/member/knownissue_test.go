package member

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Member c answers, and its disk keeps it from being elected. The logs of a and b are intact, which neither can know.
func TestKnownIssueHungDiskWithTheLongestLogBlocksARestart(t *testing.T) {
	peer, hung := newStatus("b", PhaseVoter, 10), newStatus("c", PhaseVoter, 11)
	peer.MemberID, hung.MemberID = 2, 3
	v := view{newStatus("a", PhaseVoter, 10), []Status{peer, hung}, 3}
	requiredEntry, err := v.findRequiredEntry()
	require.NoError(t, err)
	require.Equal(t, []Status{hung}, v.selectSafePeers(requiredEntry))
}
