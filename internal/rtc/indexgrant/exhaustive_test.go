package indexgrant

import (
	"flag"
	"fmt"
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"
)

var usesLargeBounds = flag.Bool("large-bounds", false, "search exhaustively with bounds that take several minutes")

// bounds limit how often each action occurs in a schedule. Deliveries and activations have no limit.
type bounds struct {
	packets, updates, grants, claims, reports, restarts, releases, restores int
}

type action struct {
	name  string
	apply func(*system) error
	// counter selects the bound that the action spends, or is nil.
	counter func(*bounds) *int
}

// search visits every state that a system of one stream can reach within its bounds.
type search struct {
	seed    maphash.Seed
	visited map[uint64]bool
}

func (s *search) visitSystem(sys *system, remaining bounds) error {
	key := hashSystem(s.seed, sys, remaining)
	if s.visited[key] {
		return nil
	}
	s.visited[key] = true
	for _, a := range listActions(sys) {
		next := remaining
		if a.counter != nil {
			if *a.counter(&next)--; *a.counter(&next) < 0 {
				continue
			}
		}
		successor := sys.clone()
		err := a.apply(successor)
		if err == nil && (a.counter == nil || hashSystem(s.seed, successor, remaining) != key) {
			err = s.visitSystem(successor, next)
		}
		if err != nil {
			return fmt.Errorf("%s\n%w", a.name, err)
		}
	}
	return nil
}

func listActions(sys *system) (actions []action) {
	for i, m := range sys.messages {
		actions = append(actions, action{fmt.Sprint("deliver message ", i), func(sys *system) error { return sys.deliverMessage(m) }, nil})
	}
	for address, r := range sys.replicas {
		add := func(name string, counter func(*bounds) *int, apply func(*system)) {
			actions = append(actions, action{fmt.Sprint(address, name), func(sys *system) error { apply(sys); return nil }, counter})
		}
		if r.standby != nil && r.standby.sequence > 0 {
			add(" restarts", func(b *bounds) *int { return &b.restarts }, func(sys *system) { sys.startStandby(address, r.grantorAddress) })
			add(" releases", func(b *bounds) *int { return &b.releases }, func(sys *system) { sys.releaseStandby(address) })
		}
		if r.holder == nil {
			actions = append(actions, action{fmt.Sprint(address, " activates"), func(sys *system) error { return sys.activateStandby(address) }, nil})
			continue
		}
		add(" opens a grant", func(b *bounds) *int { return &b.grants }, func(sys *system) { sys.openGrant(address, len(sys.replicas)) })
		add(" claims", func(b *bounds) *int { return &b.claims }, func(sys *system) { sys.claimRoom(address) })
		add(" restores the store", func(b *bounds) *int { return &b.restores }, func(sys *system) { sys.restoreStore(address) })
		if len(r.holder.streams) == 0 {
			continue
		}
		for _, isPinning := range []bool{true, false} {
			add(fmt.Sprint(" updates with pinning ", isPinning), func(b *bounds) *int { return &b.updates }, func(sys *system) {
				sys.replicas[address].holder.streams[0].SetPinning(isPinning)
				sys.sendUpdate(address)
			})
		}
		if stream := r.holder.streams[0]; stream.reservations != nil {
			add(" is sent a report", func(b *bounds) *int { return &b.reports }, func(sys *system) { sys.sendReport(address, stream.ssrc) })
		}
		actions = appendPacketActions(actions, sys, address)
	}
	return actions
}

// appendPacketActions covers the lowest usable number, the receiver's highest, the next one, and the last of the range or of 4 units.
func appendPacketActions(actions []action, sys *system, address int) []action {
	stream := sys.replicas[address].holder.streams[0]
	farNumber := stream.nextNumber + 4*sys.unit
	if stream.endNumber != unlimited {
		farNumber = stream.endNumber - 1
	}
	for _, mapping := range []int{stream.runMapping, (stream.runMapping + 1) % 3} {
		for _, number := range []uint64{0, sys.audit.receivers[stream.ssrc].highestNumber, stream.nextNumber, farNumber} {
			for _, isDelayed := range []bool{false, true} {
				actions = append(actions, action{
					fmt.Sprintf("%d sends from number %d with mapping %d, delayed %t", address, number, mapping, isDelayed),
					func(sys *system) error {
						_, err := sys.sendPacket(address, sys.replicas[address].holder.streams[0], number, mapping, func() bool { return isDelayed })
						return err
					},
					func(b *bounds) *int { return &b.packets },
				})
			}
		}
	}
	return actions
}

// hashSystem adds the hashes of the parts, so that the order of messages and of map entries has no effect.
func hashSystem(seed maphash.Seed, sys *system, remaining bounds) uint64 {
	sum := hashPair(seed, sys.epoch, remaining) + hashPair(seed, 8, sys.lastBallot) + hashMap(seed, 0, sys.highestOffsets) + hashMap(seed, 1, sys.audit.encrypted) +
		hashMap(seed, 2, sys.audit.accepted) + hashMap(seed, 3, sys.audit.contents) + hashMap(seed, 4, sys.audit.receivers)
	for _, m := range sys.messages {
		sum += maphash.Comparable(seed, m.withoutUpdate())
		if m.update != nil && len(m.update.Checkpoints) > 0 {
			sum += hashPair(seed, m.acknowledgement, m.update.Checkpoints[0])
		}
	}
	for _, r := range sys.replicas {
		part := hashPair(seed, [...]int{r.grantorAddress, r.standbyAddress}, r.epoch) + hashMap(seed, 5, r.deliveredNumbers)
		if s := r.standby; s != nil {
			part += hashPair(seed, Acknowledgement{s.grant, s.sequence}, s.hasEnded) + hashMap(seed, 6, s.checkpoints)
		}
		if r.holder != nil {
			part += hashHolder(seed, r.holder)
		}
		sum += hashPair(seed, r.id, part)
	}
	return sum
}

func hashHolder(seed maphash.Seed, h *Holder[int]) uint64 {
	sum := hashPair(seed, Acknowledgement{h.grant, h.sequence}, h.role) + hashPair(seed, h.hasWonClaim, h.pendingUpdate != nil)
	for _, s := range h.streams {
		sum += hashPair(seed, [...]uint64{s.rolloverOffset, s.firstNumber, s.endNumber, s.nextNumber, s.firstRunNumber, s.steadyEnd, uint64(s.runMapping)},
			[...]bool{s.isPinningDisabled, s.isGranted, s.advanceIndexes != nil}) + hashPair(seed, s.acknowledged, s.proposed)
		for i, r := range s.reservations {
			sum += hashPair(seed, i, r)
		}
	}
	return sum
}

func hashPair[A, B comparable](seed maphash.Seed, first A, second B) uint64 {
	return maphash.Comparable(seed, struct {
		first  A
		second B
	}{first, second})
}

func hashMap[K, V comparable](seed maphash.Seed, tag int, entries map[K]V) (sum uint64) {
	for key, value := range entries {
		sum += hashPair(seed, key, value)
	}
	return hashPair(seed, tag, sum)
}

// newGrantedSystem has 32 sequence numbers, and a pinned stream that has passed a rollover and is granted to replica 1.
func newGrantedSystem(t *testing.T, f defect) *system {
	sys := newSystem(1, 2, f)
	stream, err := sys.replicas[0].holder.OpenStream()
	require.NoError(t, err)
	for number := uint64(0); number < 40; number += 13 {
		_, err := sys.sendPacket(0, stream, number, 1, func() bool { return false })
		require.NoError(t, err)
	}
	require.NoError(t, sys.sendRTCP(0))
	sys.openGrant(0, 1)
	return sys
}

func TestEveryScheduleWithinBoundsPassesTheAudit(t *testing.T) {
	t.Parallel()
	cases := map[string]bounds{
		"two senders":       {packets: 3},
		"a sliding base":    {packets: 2, updates: 1},
		"a claim":           {packets: 2, claims: 1},
		"a second standby":  {packets: 1, updates: 1, grants: 1, claims: 1, reports: 1},
		"two winners":       {packets: 1, claims: 2, restores: 1},
		"a crashed standby": {packets: 2, restarts: 1, releases: 1},
	}
	if *usesLargeBounds {
		cases = map[string]bounds{
			"two senders":       {packets: 5},
			"a sliding base":    {packets: 3, updates: 2},
			"a claim":           {packets: 2, updates: 2, claims: 1, reports: 1},
			"a confirmation":    {packets: 3, claims: 1, reports: 1},
			"a second standby":  {packets: 2, grants: 1, claims: 2, reports: 1},
			"two winners":       {packets: 3, claims: 2, restores: 1},
			"a crashed standby": {packets: 3, grants: 1, restarts: 1, releases: 1},
		}
	}
	for name, b := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := search{seed: maphash.MakeSeed(), visited: map[uint64]bool{}}
			require.NoError(t, s.visitSystem(newGrantedSystem(t, noDefect), b))
			t.Logf("%d states", len(s.visited))
		})
	}
}

func TestExhaustiveSearchDetectsBrokenDesigns(t *testing.T) {
	t.Parallel()
	for f, b := range map[defect]bounds{
		identifiesStandbyByNode:        {packets: 2, restarts: 1},
		changesMappingAfterDelay:       {packets: 2, updates: 1},
		reversesTakeoverWithoutAdvance: {packets: 2, claims: 1},
		grantsUnconfirmedStreams:       {packets: 1, claims: 1, grants: 1},
	} {
		s := search{seed: maphash.MakeSeed(), visited: map[uint64]bool{}}
		require.Error(t, s.visitSystem(newGrantedSystem(t, f), b), f)
	}
}
