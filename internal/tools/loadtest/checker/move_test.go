package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

// moveAll is activateAll and promoteAll for a standby that continues the transports.
func (b *builder) moveAll() {
	for _, m := range b.members {
		m.receiveOnLink(protocol.ServerMessage{Move: &protocol.TransportVersion{TransportID: m.transportID}})
		m.record.RecordMoved(m.standby.generation, m.transportID)
		m.record.RecordActivated(m.transportID, m.standby.node.URL, protocol.Activation{Epoch: b.epoch, Number: 1})
		m.standby.isActive = true
	}
	b.setKeyframeRequests(true)
	b.advance(packetInterval)
	b.changeOwner()
	for _, m := range b.members {
		welcome := m.createLinkWelcome()
		welcome.TransportID, m.generation, m.transportEpoch, m.standby, m.isConnected = m.transportID, m.standby.generation, b.epoch, nil, true
		m.receive(protocol.ServerMessage{Welcome: welcome})
		m.record.RecordAttached(m.generation, b.epoch, *welcome)
		m.deliverEvents()
	}
}

func TestMovedTransportsMustLoseNoVideoInACrash(t *testing.T) {
	for name, test := range map[string]struct {
		outage        time.Duration
		expectedCount int
	}{
		"the camera loses packets": {outage: 200 * time.Millisecond, expectedCount: 1},
		"nothing is lost":          {},
		"a late move":              {outage: 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			b.linkAll()
			b.crashOwner()
			b.advance(test.outage)
			b.moveAll()
			result := b.finishRun()
			require.Equal(t, 2, result.Measurements.MovedTransports)
			require.Len(t, result.Violations, test.expectedCount)
			for _, violation := range result.Violations {
				require.Contains(t, violation.Detail, "although the transports of both ends have moved")
			}
		})
	}
}
