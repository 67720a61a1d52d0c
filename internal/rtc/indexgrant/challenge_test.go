package indexgrant

import (
	"hash/maphash"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

// srtcpWindowSize is libsrtp's.
const srtcpWindowSize = 128

// challengeWindow accepts an index again, which only adds schedules.
type challengeWindow struct{ highestIndex uint32 }

func (w *challengeWindow) acceptIndex(index uint32) bool {
	w.highestIndex = max(w.highestIndex, index)
	return w.highestIndex-index < srtcpWindowSize
}

func (sys *system) sendChallenge(address int) {
	if challenge, isNeeded := sys.replicas[address].holder.BuildChallenge(); isNeeded {
		sys.sendMessage(message{kind: challengeMessage, address: address, challenge: challenge})
	}
}

// receiveChallenge also sends the echo to the grant's other replica, as a relay or a change of the selected pair does.
func (sys *system) receiveChallenge(m message) error {
	if sys.challengeWindows[m.challenge.SSRC] == nil {
		sys.challengeWindows[m.challenge.SSRC] = &challengeWindow{}
	}
	if sys.challengeWindows[m.challenge.SSRC].acceptIndex(m.challenge.Index) || sys.acceptsEveryBallot {
		for _, address := range []int{m.address, sys.replicas[m.address].grantorAddress, sys.replicas[m.address].standbyAddress} {
			sys.sendMessage(message{kind: echoMessage, address: address, challenge: m.challenge})
		}
	}
	return sys.audit.recordEncryption(datagram{ssrc: m.challenge.SSRC, index: uint64(m.challenge.Index), isRTCP: true})
}

func (sys *system) receiveEcho(m message) {
	holder := sys.replicas[m.address].holder
	vote, needsProbe := holder.ReceiveEcho(m.challenge)
	if needsProbe && sys.defect == takesFenceForVote {
		vote = holder.GetBallot()
	}
	if holder.ReceiveVote(vote); needsProbe {
		sys.sendChallenge(m.address)
	}
}

// contest has the two replicas of a grant, which have both won its claim.
type contest struct {
	holders [2]Holder[int]
	windows [ballotSSRCCount]challengeWindow
	// packets has every challenge that was sent, and is true for those that were accepted.
	packets map[Challenge]bool
}

func newContest(t *testing.T) contest {
	grantorHolder, standby := NewHolder[int](0xFFFF0000), NewStandby[int](Token{1})
	require.NoError(t, grantorHolder.OpenGrant(Token{1}, 1))
	update, _ := grantorHolder.GetUpdate()
	standby.ReceiveUpdate(update)
	c := contest{holders: [2]Holder[int]{*grantorHolder, *standby.Activate()}, packets: map[Challenge]bool{}}
	for index := range c.holders {
		c.holders[index].ReceiveClaim(1)
	}
	return c
}

// listSuccessors lets each replica send up to maxSentCount challenges, and delivers any challenge or echo to anyone.
func (c contest) listSuccessors(maxSentCount uint32) (successors []contest) {
	add := func(apply func(next *contest)) {
		next := c
		next.packets = maps.Clone(c.packets)
		apply(&next)
		successors = append(successors, next)
	}
	for index := range c.holders {
		add(func(next *contest) {
			if challenge, isNeeded := next.holders[index].BuildChallenge(); isNeeded && c.holders[index].challenger.sentCount < maxSentCount {
				next.packets[challenge] = false
			} else {
				next.holders[index] = c.holders[index]
			}
		})
	}
	for packet, isAccepted := range c.packets {
		add(func(next *contest) {
			next.packets[packet] = next.windows[packet.SSRC%ballotSSRCCount].acceptIndex(packet.Index) || isAccepted
		})
		for index := 0; isAccepted && index < len(c.holders); index++ {
			add(func(next *contest) {
				vote, _ := next.holders[index].ReceiveEcho(packet)
				next.holders[index].ReceiveVote(vote)
			})
		}
	}
	return successors
}

// listOutcomes tells, for each state that start can reach, which replicas have the remainder.
func listOutcomes(start contest) map[[2]bool]bool {
	seed, visited, outcomes := maphash.MakeSeed(), map[uint64]bool{}, map[[2]bool]bool{}
	for pending := []contest{start}; len(pending) > 0; {
		c := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		outcome := [2]bool{c.holders[0].HasRemainder(), c.holders[1].HasRemainder()}
		key := hashPair(seed, outcome, c.windows) + hashPair(seed, c.holders[0].challenger, c.holders[1].challenger) + hashMap(seed, 0, c.packets)
		if !visited[key] {
			visited[key], outcomes[outcome] = true, true
			pending = append(pending, c.listSuccessors(4)...)
		}
	}
	return outcomes
}

func TestEveryScheduleOfChallengesHasAtMostOneWinner(t *testing.T) {
	t.Parallel()
	c := newContest(t)
	require.Equal(t, map[[2]bool]bool{{false, false}: true, {true, false}: true, {false, true}: true}, listOutcomes(c))
	c.holders[0].challenger.hasFencedRival = true
	require.Contains(t, listOutcomes(c), [2]bool{true, true}, "a replica that probes before the echo of its fence must be detected")
}

func TestBallotSSRCsHaveNoOtherUse(t *testing.T) {
	t.Parallel()
	c := newContest(t)
	for index := range c.holders {
		fence, _ := c.holders[index].BuildChallenge()
		for _, holder := range c.holders {
			require.Nil(t, holder.OpenStreamAt(fence.SSRC))
			for ssrc, err := holder.AllocateSSRC(); err == nil; ssrc, err = holder.AllocateSSRC() {
				if ssrc == fence.SSRC {
					t.Fatalf("AllocateSSRC has returned the ballot SSRC %d", ssrc)
				}
			}
		}
	}
}
