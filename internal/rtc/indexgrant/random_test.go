package indexgrant

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	defaultSeedCount = 1000
	randomStepCount  = 3000
	nodeCount        = 5
	maxMessageCount  = 40
	maxStreamCount   = 3
)

var seedCount = flag.Uint64("seeds", defaultSeedCount, "the number of random runs")

// randomRun chooses a system's actions. A paused node takes no action and gets no message.
type randomRun struct {
	*system
	random   *rand.Rand
	isPaused [nodeCount]bool
	// isPartitioned withholds all updates, while the client and the store still reach every node.
	isPartitioned bool
	// liesInReports makes the client send arbitrary feedback, under which only the nonces are audited.
	liesInReports bool
	// restoresStore lets an epoch be won twice. The client then votes by the rule.
	restoresStore bool
	// recentPackets are the candidates for a retransmission.
	recentPackets                  []datagram
	activationPercent, jumpPercent int
	coverage
}

// coverage counts the rare situations of a run.
type coverage struct {
	takeoverCount, reclaimCount, refusalCount, refusedBallotCount, repeatCount int
	highestSerial                                                              uint32
}

func runRandomSystem(seed uint64, f defect, auditsOnlyNonces bool) (coverage, error) {
	units, windowSizes := []uint64{1, 2, 2048, 2048}, []uint64{2, 1, libsrtpWindowSize, pionWindowSize}
	r := randomRun{system: newSystem(units[seed%4], windowSizes[seed%4], f), random: rand.New(rand.NewPCG(seed, 1))}
	r.liesInReports = f == noDefect && seed%5 == 0
	r.audit.ignoresContents, r.activationPercent = auditsOnlyNonces || r.liesInReports, []int{1, 3, 10}[seed%3]
	r.acceptsEveryBallot, r.restoresStore = r.liesInReports, !r.liesInReports && seed%7 < 3
	if seed%11 < 5 {
		r.challengeWindows = map[uint32]*challengeWindow{}
	}
	r.onSend = func(d datagram) { r.recentPackets = append(r.recentPackets[max(len(r.recentPackets)-20, 0):], d) }
	r.jumpPercent = []int{5, 50}[r.random.IntN(2)]
	for step := range randomStepCount {
		if err := r.takeStep(); err != nil {
			return r.coverage, fmt.Errorf("step %d: %w", step, err)
		}
	}
	return r.coverage, nil
}

func (r *randomRun) hasChance(percent int) bool { return r.random.IntN(100) < percent }

func (r *randomRun) takeStep() error {
	if len(r.messages) > maxMessageCount {
		r.messages = slices.Delete(r.messages, 0, 1)
	}
	address := r.selectAddress()
	switch current := &r.replicas[address]; {
	case r.hasChance(45) && len(r.messages) > 0:
		return r.deliverRandomMessage()
	case r.hasChance(3):
		r.isPartitioned = r.hasChance(30)
	case r.hasChance(2):
		r.isPaused[address] = !r.isPaused[address] && r.hasChance(40)
	case r.isPaused[address]:
	case current.holder != nil:
		return r.stepHolder(address)
	case r.hasChance(r.activationPercent):
		if err := r.activateStandby(address); err != nil || current.holder == nil {
			return err
		}
		r.takeoverCount++
		return r.resendRecentNumbers(address)
	case r.hasChance(1):
		r.releaseStandby(address)
	}
	return nil
}

// resendRecentNumbers covers the numbers that the grantor may have used since the checkpoint, as after a takeover's NACK.
func (r *randomRun) resendRecentNumbers(address int) error {
	for _, stream := range r.replicas[address].holder.streams {
		number, mapping := r.audit.receivers[stream.ssrc].highestNumber, stream.runMapping
		if r.hasChance(30) {
			mapping = r.random.IntN(4)
		}
		for _, distance := range []uint64{2 * r.unit, r.unit, 1, 0} {
			if !r.hasChance(50) {
				continue
			}
			if _, err := r.sendPacket(address, stream, number-min(number, distance), mapping, func() bool { return false }); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectAddress prefers the two replicas of the newest grant.
func (r *randomRun) selectAddress() int {
	newest := slices.IndexFunc(r.replicas, func(other replica) bool { return other.id == r.lastID })
	return []int{newest, newest, r.replicas[newest].grantorAddress, r.replicas[newest].grantorAddress, r.random.IntN(len(r.replicas))}[r.random.IntN(5)]
}

// deliverRandomMessage prefers the newest messages, and keeps some for a later duplicate.
func (r *randomRun) deliverRandomMessage() error {
	i := r.random.IntN(len(r.messages))
	if r.hasChance(70) {
		i = max(i, len(r.messages)-1-r.random.IntN(3))
	}
	m := r.messages[i]
	if r.isPaused[m.address] && m.kind != datagramMessage || r.isPartitioned && m.kind == updateMessage {
		return nil
	}
	if r.hasChance(85) {
		r.messages = slices.Delete(r.messages, i, i+1)
	}
	if r.hasChance(5) {
		return nil
	}
	return r.deliverCountedMessage(m)
}

func (r *randomRun) deliverCountedMessage(m message) error {
	holder := r.replicas[m.address].holder
	wasGrantor := holder != nil && holder.role == grantor
	if m.kind == ballotMessage && m.ballot == r.lastBallot^1 && !r.acceptsEveryBallot {
		r.refusedBallotCount++
	}
	messageCount := len(r.messages)
	err := r.deliverMessage(m)
	if wasGrantor && (m.kind == voteMessage || m.kind == echoMessage) && holder.role == remainderOwner {
		r.reclaimCount++
	}
	if err == nil && len(r.messages) > messageCount && slices.Contains([]messageKind{claimMessage, ballotMessage, challengeMessage, echoMessage}, m.kind) && r.hasChance(90) {
		return r.deliverCountedMessage(r.messages[messageCount])
	}
	return err
}

func (r *randomRun) stepHolder(address int) error {
	current := &r.replicas[address]
	holder := current.holder
	r.highestSerial = max(r.highestSerial, holder.grant.Serial)
	switch {
	case r.hasChance(10):
		r.openGrant(address, r.selectOtherAddress(address))
	case r.hasChance(10) && holder.GetBallot() != 0:
		r.sendBallot(address)
	case r.hasChance(3) && r.restoresStore:
		r.restoreStore(address)
	case r.hasChance(4) && (holder.grant.Epoch == r.epoch || r.hasChance(2)):
		r.claimRoom(address)
		if r.hasChance(95) {
			return r.deliverCountedMessage(r.messages[len(r.messages)-1])
		}
	case r.hasChance(1) && holder.role == activatedStandby && r.hasChance(30):
		r.startStandby(address, current.grantorAddress)
	case r.hasChance(25):
		r.sendUpdate(address)
	case r.hasChance(5):
		return r.sendRTCP(address)
	case len(holder.streams) == 0, r.hasChance(2) && len(holder.streams) < maxStreamCount:
		_, err := holder.OpenStream()
		return err
	default:
		return r.stepStream(address, holder.streams[r.random.IntN(len(holder.streams))])
	}
	return nil
}

// selectOtherAddress may return that of a running replica, which has then crashed.
func (r *randomRun) selectOtherAddress(address int) int {
	if len(r.replicas) < nodeCount {
		return len(r.replicas)
	}
	return (address + 1 + r.random.IntN(nodeCount-1)) % nodeCount
}

func (r *randomRun) stepStream(address int, stream *Stream[int]) error {
	switch {
	case r.hasChance(1):
		r.replicas[address].holder.CloseStream(stream)
	case r.hasChance(15):
		stream.SetPinning(r.hasChance(60))
		r.sendUpdate(address)
	case r.hasChance(20) && r.liesInReports:
		number := stream.nextNumber - min(stream.nextNumber, r.random.Uint64N(2*r.unit))
		stream.ReceiveReport(Report{number + stream.rolloverOffset, number * r.random.Uint64N(3)})
	case r.hasChance(20):
		r.sendReport(address, stream.ssrc)
	case r.hasChance(15) && len(r.recentPackets) > 0:
		return r.repeatPacket(&r.replicas[address], stream, r.recentPackets[r.random.IntN(len(r.recentPackets))])
	default:
		return r.sendRandomPacket(address, stream)
	}
	return nil
}

func (r *randomRun) repeatPacket(sender *replica, stream *Stream[int], original datagram) error {
	index, isAllowed := stream.RepeatNumber(original.number)
	if !isAllowed || original.sender != sender.id || original.ssrc != stream.ssrc {
		return nil
	}
	r.repeatCount++
	return r.sendFlight(sender, stream, index, original.content, false, func() bool { return false })
}

// sendRandomPacket prefers the receiver's highest number, and the multiples of a unit, near which the ranges end.
func (r *randomRun) sendRandomPacket(address int, stream *Stream[int]) error {
	mapping, number := stream.runMapping, stream.nextNumber
	if r.hasChance(15) || stream.isPinningDisabled && r.hasChance(50) {
		mapping = r.random.IntN(4)
	}
	switch {
	case r.hasChance(25):
		number = min(number+4*r.unit, r.audit.receivers[stream.ssrc].highestNumber+r.random.Uint64N(2))
	case r.hasChance(15):
		number -= min(number, 1+r.random.Uint64N(2*r.unit))
	case r.hasChance(r.jumpPercent):
		number = (number/r.unit+1+r.random.Uint64N(3))*r.unit - r.random.Uint64N(2)
	}
	lossPercent := 30 * r.random.IntN(2)
	isSent, err := r.sendPacket(address, stream, number, mapping, func() bool { return r.hasChance(lossPercent) })
	if !isSent {
		r.refusalCount++
	}
	return err
}

func TestRandomSchedulesPassTheAudit(t *testing.T) {
	t.Parallel()
	var total coverage
	for seed := range *seedCount {
		run, err := runRandomSystem(seed, noDefect, false)
		require.NoError(t, err, "seed %d", seed)
		total = coverage{
			total.takeoverCount + run.takeoverCount, total.reclaimCount + run.reclaimCount, total.refusalCount + run.refusalCount,
			total.refusedBallotCount + run.refusedBallotCount, total.repeatCount + run.repeatCount,
			max(total.highestSerial, run.highestSerial),
		}
	}
	t.Logf("%+v", total)
	require.Greater(t, min(total.takeoverCount, total.reclaimCount, total.refusalCount, total.repeatCount), int(*seedCount))
	require.Greater(t, total.refusedBallotCount, int(*seedCount)/10, "both replicas of a grant have won its epoch")
	require.Greater(t, total.highestSerial, uint32(10))
}
