package indexgrant

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const audioMapping = 1

// call is one pinned stream on the wire's layout, whose receiver loses nothing.
type call struct {
	*system
	t      *testing.T
	ssrc   uint32
	number uint64
}

func newCall(t *testing.T) *call {
	t.Parallel()
	c := &call{system: newSystem(wireLayout.slide, libsrtpWindowSize, noDefect), t: t}
	stream, err := c.replicas[0].holder.OpenStream()
	require.NoError(t, err)
	c.ssrc = stream.SSRC()
	c.sendPackets(0, 100)
	return c
}

func (c *call) getStream(address int) *Stream[int] {
	return c.replicas[address].holder.FindStream(c.ssrc)
}

// sendPackets requires that the receiver accepts packetCount further numbers without a gap.
func (c *call) sendPackets(address int, packetCount uint64) {
	for range packetCount {
		_, err := c.sendPacket(address, c.getStream(address), c.number, audioMapping, func() bool { return false })
		if receiver := c.audit.receivers[c.ssrc]; err != nil || receiver.highestNumber != c.number {
			require.FailNow(c.t, "the stream is interrupted", "number %d, receiver %+v, error %v", c.number, receiver, err)
		}
		c.number++
	}
}

func (c *call) deliverMessages() {
	for len(c.messages) > 0 {
		m := c.messages[0]
		c.messages = c.messages[1:]
		require.NoError(c.t, c.deliverMessage(m))
	}
}

// takeRoom makes the replica at address win the claim, and confirms its advance.
func (c *call) takeRoom(address int) {
	c.claimRoom(address)
	c.deliverMessages()
	c.sendPackets(address, 1)
	c.sendReport(address, c.ssrc)
	c.deliverMessages()
	require.Empty(c.t, c.getStream(address).AdvanceIndexes())
}

func TestHealthyCallSendsNoAdvancePacketAndFewUpdates(t *testing.T) {
	c := newCall(t)
	c.openGrant(0, 1)
	for range 1000 {
		c.deliverMessages()
		c.sendPackets(0, 100)
		c.sendUpdate(0)
	}
	require.Len(t, c.audit.encrypted, int(c.number))
	require.EqualValues(t, 1+100_000/2048, c.replicas[0].holder.sequence)
}

func TestDeadStandbysCostNoPacketAndNoSSRC(t *testing.T) {
	c := newCall(t)
	for range 10 {
		c.openGrant(0, 1)
		c.deliverMessages()
		c.sendPackets(0, 16_000)
		c.takeRoom(0)
	}
	c.sendPackets(0, 70_000)
}

func TestSuccessiveTakeoversCostNoPacketAndNoSSRC(t *testing.T) {
	c := newCall(t)
	for i := range 1000 {
		c.openGrant(i%2, 1-i%2)
		c.deliverMessages()
		c.sendPackets(i%2, 50)
		require.NoError(t, c.activateStandby(1-i%2))
		c.sendPackets(1-i%2, 5)
		c.takeRoom(1 - i%2)
	}
}

func TestGrantorReversesATakeover(t *testing.T) {
	c := newCall(t)
	c.openGrant(0, 1)
	c.deliverMessages()
	require.NoError(t, c.activateStandby(1))
	c.sendPackets(1, 25)
	c.takeRoom(0)
	c.sendPackets(0, 25)
}

func TestReleaseNeedsNoClaimAndNoAdvancePacket(t *testing.T) {
	c := newCall(t)
	c.openGrant(0, 1)
	require.ErrorIs(t, c.replicas[0].holder.OpenGrant(Token{9}, 1), ErrNoRemainder)
	c.releaseStandby(1)
	c.deliverMessages()
	require.Nil(t, c.replicas[1].standby.Activate())
	c.sendPackets(0, 20_000)
	require.Len(t, c.audit.encrypted, int(c.number))
}

func TestWithoutStandbyAndStoreOnlyANewSSRCContinues(t *testing.T) {
	c := newCall(t)
	c.openGrant(0, 1)
	c.sendPackets(0, 16_384)
	require.Zero(t, c.getStream(0).CountRemainingNumbers())
	_, isAllowed := c.getStream(0).AssignIndex(c.number, audioMapping)
	require.False(t, isAllowed)

	stream, err := c.replicas[0].holder.OpenStream()
	require.NoError(t, err)
	c.ssrc, c.number = stream.SSRC(), 0
	c.sendUpdate(0)
	c.sendPackets(0, 20_000)
}

func TestMappingChangesWithoutAGapOnlyAfterAnAcknowledgement(t *testing.T) {
	c := newCall(t)
	c.openGrant(0, 1)
	c.deliverMessages()
	stream := c.getStream(0)
	stream.SetPinning(false)
	c.sendUpdate(0)
	number, found := stream.FindUsableNumber(c.number, audioMapping+1)
	require.True(t, found, "a silent standby must not stop the stream")
	require.Equal(t, c.number+8192, number)

	c.deliverMessages()
	number, _ = stream.FindUsableNumber(c.number, audioMapping+1)
	require.Equal(t, c.number, number)
}

func TestClosedStreamLeavesTheGrant(t *testing.T) {
	c := newCall(t)
	c.openGrant(0, 1)
	c.deliverMessages()
	stream := c.getStream(0)
	c.replicas[0].holder.CloseStream(stream)
	c.sendUpdate(0)
	c.deliverMessages()
	require.Nil(t, c.replicas[1].standby.Activate().FindStream(c.ssrc))
	_, found := stream.FindUsableNumber(0, audioMapping)
	require.False(t, found)
}

func TestSSRCsEndInsteadOfWrapping(t *testing.T) {
	t.Parallel()
	holder := NewHolder[int](0)
	for range ssrcBlockSize {
		_, err := holder.AllocateSSRC()
		require.NoError(t, err)
	}
	_, err := holder.OpenStream()
	require.ErrorIs(t, err, ErrExhausted)
	for range maxSerial {
		require.NoError(t, holder.OpenGrant(Token{}, 1))
		holder.ReceiveRelease(Release{})
	}
	require.ErrorIs(t, holder.OpenGrant(Token{}, 1), ErrExhausted)
}

// A grantor does not notice that the receiver rejects its packets, so its next number can be out of the receiver's reach.
func TestReportOfAnOldPacketDoesNotMakeAStreamGrantable(t *testing.T) {
	c := newCall(t)
	c.openGrant(0, 1)
	c.deliverMessages()
	require.NoError(t, c.activateStandby(1))
	c.sendPackets(1, 1)
	_, isAllowed := c.getStream(0).AssignIndex(16_400, audioMapping)
	require.True(t, isAllowed)
	c.takeRoom(0)
	c.openGrant(0, 1)
	require.Empty(t, c.messages[0].update.Checkpoints)
}

func TestSecondWinnerOfAnEpochGetsNoRemainder(t *testing.T) {
	for _, firstAddress := range []int{0, 1} {
		t.Run(fmt.Sprint("replica ", firstAddress, " wins first"), func(t *testing.T) {
			c := newCall(t)
			c.openGrant(0, 1)
			c.deliverMessages()
			require.NoError(t, c.activateStandby(1))
			c.takeRoom(firstAddress)
			c.sendPackets(firstAddress, 70_000)

			second := c.replicas[1-firstAddress].holder
			c.restoreStore(1 - firstAddress)
			c.claimRoom(1 - firstAddress)
			c.deliverMessages()
			require.NotZero(t, second.GetBallot(), "it has won the claim")
			require.ErrorIs(t, second.OpenGrant(Token{9}, 2), ErrNoRemainder)
			for isSent, err := true, error(nil); isSent; require.NoError(t, err) {
				stream := c.getStream(1 - firstAddress)
				isSent, err = c.sendPacket(1-firstAddress, stream, stream.NextNumber(), audioMapping, func() bool { return false })
			}
		})
	}
}

func TestCreationOfARoomAwardsNoRemainder(t *testing.T) {
	t.Parallel()
	holder := NewHolder[int](0)
	require.NoError(t, holder.OpenGrant(Token{1}, 0))
	holder.ReceiveClaim(0)
	require.False(t, holder.ReceiveVote(2))
	require.ErrorIs(t, holder.OpenGrant(Token{2}, 1), ErrNoRemainder)
}
