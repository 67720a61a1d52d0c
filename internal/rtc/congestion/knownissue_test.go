package congestion

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Without a limit, and so without lost video, this receiver would stay 5 s behind.
func TestKnownIssueReceiverThatStaysSecondsBehindIsLimited(t *testing.T) {
	require.True(t, limitsLateReader(1))
}
