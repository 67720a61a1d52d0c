package negotiation

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

var exploreDepth = flag.Int("depth", 4, "intent changes plus connection cuts on each path of TestExploreInterleavings")

// maxCommandsPerDepth bounds the length of a path, and so detects a negotiation that never ends.
const maxCommandsPerDepth = 12

// TestExploreInterleavings runs every sequence of up to -depth intent changes and cuts, interleaved
// in every way with any number of deliveries and resumes. The harness checks each step, and
// convergence whenever nothing is in flight. A failure prints a script for testdata.
func TestExploreInterleavings(t *testing.T) {
	t.Run("new transport", func(t *testing.T) {
		e := exploreFrom(newHarness(t))
		require.Positive(t, e.rollbackCounts[protocol.OfferCollided])
	})
	t.Run("one track below the limit", func(t *testing.T) {
		h := newHarness(t)
		h.setIntent(Polite, generateIDs("fixed", protocol.MaxTracksPerParticipant-1)...)
		h.setIntent(Impolite, "v1")
		h.deliverAll()
		require.Positive(t, exploreFrom(h).rollbackCounts[protocol.OfferRejected])
	})
}

type explorer struct {
	// remainingDepths holds, for each visited state, the greatest depth explored from it.
	remainingDepths map[[sha256.Size]byte]int
	path            []string
	stepCount       int
	rollbackCounts  map[protocol.OfferOutcome]int
}

func exploreFrom(h *harness) *explorer {
	e := &explorer{remainingDepths: map[[sha256.Size]byte]int{}, rollbackCounts: map[protocol.OfferOutcome]int{}}
	defer func() {
		h.t.Logf("%d states, %d steps, rollbacks %v\n%s", len(e.remainingDepths), e.stepCount, e.rollbackCounts, strings.Join(e.path, "\n"))
	}()
	e.visitState(h, *exploreDepth)
	return e
}

func (e *explorer) visitState(h *harness, depth int) {
	key := h.hashState()
	if explored, visited := e.remainingDepths[key]; visited && explored >= depth {
		return
	}
	require.Less(h.t, len(e.path), maxCommandsPerDepth**exploreDepth, "negotiation does not terminate")
	if h.isIdle() {
		h.checkConvergence()
	}
	for _, command := range h.listProgressCommands() {
		e.visitSuccessor(h, command, depth)
	}
	if depth > 0 {
		for _, command := range h.listExternalCommands() {
			e.visitSuccessor(h, command, depth-1)
		}
	}
	// Recorded last, so that a cycle exceeds the path limit instead of being skipped.
	e.remainingDepths[key] = depth
}

func (e *explorer) visitSuccessor(h *harness, command string, depth int) {
	next := &harness{t: h.t, peers: [2]peer{h.peers[0].clone(), h.peers[1].clone()}, disconnected: h.disconnected}
	e.path = append(e.path, command)
	e.stepCount++
	for _, output := range next.runCommand(command) {
		for _, transition := range output.Transitions {
			if transition.Operation == Rollback {
				e.rollbackCounts[transition.Cause]++
			}
		}
	}
	e.visitState(next, depth)
	e.path = e.path[:len(e.path)-1]
}

func (h *harness) listProgressCommands() (commands []string) {
	if h.disconnected {
		return []string{"resume"}
	}
	for role, p := range h.peers {
		if len(p.inbox) > 0 {
			commands = append(commands, "deliver "+roleNames[role])
		}
	}
	return commands
}

// listExternalCommands returns a cut, and the addition or removal of each of two tracks per side.
// A side's tracks have one kind, so that they reuse each other's sections.
func (h *harness) listExternalCommands() (commands []string) {
	for role, variableIDs := range [][]string{Polite: {"a1", "a2"}, Impolite: {"v1", "v2"}} {
		for _, id := range variableIDs {
			ids := slices.Clone(h.peers[role].expectedIDs)
			if index := slices.Index(ids, id); index >= 0 {
				ids = slices.Delete(ids, index, index+1)
			} else {
				ids = append(ids, id)
			}
			commands = append(commands, "intent "+roleNames[role]+" "+strings.Join(ids, " "))
		}
	}
	if !h.disconnected {
		commands = append(commands, "cut")
	}
	return commands
}

// clone copies everything that a Negotiator or the harness modifies in place.
func (p peer) clone() peer {
	p.Negotiator, p.randomSource = new(*p.Negotiator), new(*p.randomSource)
	p.config.Random = rand.New(p.randomSource)
	p.intent.rejected, p.ssrcs, p.replies = maps.Clone(p.intent.rejected), maps.Clone(p.ssrcs), maps.Clone(p.replies)
	p.inbox, p.outcomes, p.rejectedIDs = slices.Clone(p.inbox), slices.Clone(p.outcomes), slices.Clone(p.rejectedIDs)
	return p
}

// hashState covers every field of both peers, with pointers replaced by their targets.
func (h *harness) hashState() [sha256.Size]byte {
	hash := sha256.New()
	for _, p := range h.peers {
		n := *p.Negotiator
		if n.pending != nil {
			fmt.Fprintln(hash, n.pending.message, n.pending.sections)
		}
		for _, message := range p.inbox {
			fmt.Fprintln(hash, message.Reply, message.Offer)
		}
		n.config.Random, n.pending, n.lastReply = nil, nil, nil
		fmt.Fprintln(hash, n, p.lastReply, p.randomSource, p.expectedIDs, p.rejectedIDs, p.outcomes, p.replies, h.disconnected)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}
