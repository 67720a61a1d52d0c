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
	apply func(*world) error
	// counter selects the bound that the action spends, or is nil.
	counter func(*bounds) *int
}

// search visits every state that a world of one stream can reach within its bounds.
type search struct {
	seed    maphash.Seed
	visited map[uint64]bool
}

func (s *search) visitWorld(w *world, remaining bounds) error {
	key := hashWorld(s.seed, w, remaining)
	if s.visited[key] {
		return nil
	}
	s.visited[key] = true
	for _, a := range listActions(w) {
		next := remaining
		if a.counter != nil {
			if *a.counter(&next)--; *a.counter(&next) < 0 {
				continue
			}
		}
		successor := w.clone()
		err := a.apply(successor)
		if err == nil && (a.counter == nil || hashWorld(s.seed, successor, remaining) != key) {
			err = s.visitWorld(successor, next)
		}
		if err != nil {
			return fmt.Errorf("%s\n%w", a.name, err)
		}
	}
	return nil
}

func listActions(w *world) (actions []action) {
	for i, m := range w.messages {
		actions = append(actions, action{fmt.Sprint("deliver message ", i), func(w *world) error { return w.deliverMessage(m) }, nil})
	}
	for address, r := range w.replicas {
		add := func(name string, counter func(*bounds) *int, apply func(*world)) {
			actions = append(actions, action{fmt.Sprint(address, name), func(w *world) error { apply(w); return nil }, counter})
		}
		if r.standby != nil && r.standby.sequence > 0 {
			add(" restarts", func(b *bounds) *int { return &b.restarts }, func(w *world) { w.startStandby(address, r.grantorAddress) })
			add(" releases", func(b *bounds) *int { return &b.releases }, func(w *world) { w.releaseStandby(address) })
		}
		if r.holder == nil {
			actions = append(actions, action{fmt.Sprint(address, " activates"), func(w *world) error { return w.activateStandby(address) }, nil})
			continue
		}
		add(" opens a grant", func(b *bounds) *int { return &b.grants }, func(w *world) { w.openGrant(address, len(w.replicas)) })
		add(" claims", func(b *bounds) *int { return &b.claims }, func(w *world) { w.claimRoom(address) })
		add(" restores the store", func(b *bounds) *int { return &b.restores }, func(w *world) { w.restoreStore(address) })
		if len(r.holder.streams) == 0 {
			continue
		}
		for _, isPinning := range []bool{true, false} {
			add(fmt.Sprint(" updates with pinning ", isPinning), func(b *bounds) *int { return &b.updates }, func(w *world) {
				w.replicas[address].holder.streams[0].SetPinning(isPinning)
				w.sendUpdate(address)
			})
		}
		if stream := r.holder.streams[0]; stream.reservations != nil {
			add(" is sent a report", func(b *bounds) *int { return &b.reports }, func(w *world) { w.sendReport(address, stream.ssrc) })
		}
		actions = appendPacketActions(actions, w, address)
	}
	return actions
}

// appendPacketActions covers the lowest usable number, the receiver's highest, the next one, and the last of the range or of 4 units.
func appendPacketActions(actions []action, w *world, address int) []action {
	stream := w.replicas[address].holder.streams[0]
	farNumber := stream.nextNumber + 4*w.unit
	if stream.endNumber != unlimited {
		farNumber = stream.endNumber - 1
	}
	for _, mapping := range []int{stream.runMapping, (stream.runMapping + 1) % 3} {
		for _, number := range []uint64{0, w.audit.receivers[stream.ssrc].highestNumber, stream.nextNumber, farNumber} {
			for _, isDelayed := range []bool{false, true} {
				actions = append(actions, action{
					fmt.Sprintf("%d sends from number %d with mapping %d, delayed %t", address, number, mapping, isDelayed),
					func(w *world) error {
						_, err := w.sendPacket(address, w.replicas[address].holder.streams[0], number, mapping, func() bool { return isDelayed })
						return err
					},
					func(b *bounds) *int { return &b.packets },
				})
			}
		}
	}
	return actions
}

// hashWorld adds the hashes of the parts, so that the order of messages and of map entries has no effect.
func hashWorld(seed maphash.Seed, w *world, remaining bounds) uint64 {
	sum := hashPair(seed, w.epoch, remaining) + hashPair(seed, 8, w.lastBallot) + hashMap(seed, 0, w.highestOffsets) + hashMap(seed, 1, w.audit.encrypted) +
		hashMap(seed, 2, w.audit.accepted) + hashMap(seed, 3, w.audit.contents) + hashMap(seed, 4, w.audit.receivers)
	for _, m := range w.messages {
		sum += maphash.Comparable(seed, m.withoutUpdate())
		if m.update != nil && len(m.update.Checkpoints) > 0 {
			sum += hashPair(seed, m.acknowledgement, m.update.Checkpoints[0])
		}
	}
	for _, r := range w.replicas {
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

// newGrantedWorld has 32 sequence numbers, and a pinned stream that has passed a rollover and is granted to replica 1.
func newGrantedWorld(t *testing.T, f flaw) *world {
	w := newWorld(1, 2, f)
	stream, err := w.replicas[0].holder.OpenStream()
	require.NoError(t, err)
	for number := uint64(0); number < 40; number += 13 {
		_, err := w.sendPacket(0, stream, number, 1, func() bool { return false })
		require.NoError(t, err)
	}
	require.NoError(t, w.sendRTCP(0))
	w.openGrant(0, 1)
	return w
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
			require.NoError(t, s.visitWorld(newGrantedWorld(t, noFlaw), b))
			t.Logf("%d states", len(s.visited))
		})
	}
}

func TestExhaustiveSearchDetectsBrokenDesigns(t *testing.T) {
	t.Parallel()
	for f, b := range map[flaw]bounds{
		identifiesStandbyByNode:        {packets: 2, restarts: 1},
		changesMappingAfterDelay:       {packets: 2, updates: 1},
		reversesTakeoverWithoutAdvance: {packets: 2, claims: 1},
		grantsUnconfirmedStreams:       {packets: 1, claims: 1, grants: 1},
	} {
		s := search{seed: maphash.MakeSeed(), visited: map[uint64]bool{}}
		require.Error(t, s.visitWorld(newGrantedWorld(t, f), b), f)
	}
}
