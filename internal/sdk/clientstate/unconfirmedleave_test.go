package clientstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestLeaveWithoutSignalingClosesTheTransport(t *testing.T) {
	f, closed := newFixture(t), clientstate.CloseTransport{TransportID: joinGeneration}
	f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionLeave}})
	f.advanceTime(5*time.Second, buildOwnerHeartbeat())
	require.NotContains(t, f.effects, closed)

	f.advanceTime(3 * time.Second)
	require.Contains(t, f.effects, closed)
	require.Equal(t, protocol.ActionLeave, f.completeDial(ownerURL).Resume.Requests[0].Action)
}
