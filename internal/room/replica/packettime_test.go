package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func (c *connection) listPacketTimes() (milliseconds []int) {
	for _, message := range c.messages {
		if message.PacketTime != nil {
			milliseconds = append(milliseconds, message.PacketTime.Milliseconds)
		}
	}
	return milliseconds
}

func TestPacketTimeIsSentOncePerChangeAndConnectionToClientsThatTakeIt(t *testing.T) {
	f := newFixture(t)
	capabilities := []string{protocol.CapabilityPacketTime}
	hello := protocol.Hello{Join: &protocol.Join{}, Generation: 1, Capabilities: capabilities}
	ada, bob, released := f.openConnection("ada", hello), f.openConnection("bob", hello), f.joinRoom("cy")
	f.stepOwner(replica.LongPackets{TransportIDs: []uint64{uint64(ada.id)}})
	f.stepOwner(replica.LongPackets{TransportIDs: []uint64{uint64(ada.id), uint64(released.id)}})
	require.Equal(t, []int{protocol.LongPacketTimeMS}, ada.listPacketTimes())

	resumed := f.openConnection("ada", protocol.Hello{Resume: &protocol.Resume{TransportID: 1}, Generation: 2, Capabilities: capabilities})
	f.stepOwner(replica.LongPackets{})
	require.Equal(t, []int{protocol.LongPacketTimeMS, 0}, resumed.listPacketTimes())
	require.Empty(t, bob.listPacketTimes())
	require.Empty(t, released.listPacketTimes())
}
