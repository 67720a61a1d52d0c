package simenv

import (
	"encoding/base64"
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

// These equal the timeouts of package mediaclient.
const (
	pathDisconnectTimeout = 2500 * time.Millisecond
	pathFailureTimeout    = pathDisconnectTimeout + 10*time.Second
)

// BuildToken returns an unsigned token, from which a client that cancels its join reads roomName.
func BuildToken(roomName string) string {
	return "." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"room":%q}`, roomName)) + "."
}

// PathMonitor derives the state of a transport from whether its packets arrive, as package mediaclient does.
type PathMonitor struct {
	// IsConnected is the last state that was reported. A clientstate.VerifyTransport clears it.
	IsConnected bool
	// ReceivedAt is the last time at which the path worked, or else when it was configured.
	ReceivedAt time.Duration
}

// Update takes whether the path works now, and returns a state if the client must be told one.
func (m *PathMonitor) Update(now time.Duration, isWorking bool) (state clientstate.PathState, isDue bool) {
	if isWorking {
		m.ReceivedAt = now
	}
	switch silence := now - m.ReceivedAt; {
	case isWorking && !m.IsConnected:
		state = clientstate.PathConnected
	case silence >= pathFailureTimeout:
		state = clientstate.PathFailed
	case silence >= pathDisconnectTimeout && m.IsConnected:
		state = clientstate.PathDisconnected
	default:
		return 0, false
	}
	m.IsConnected = isWorking
	return state, true
}
