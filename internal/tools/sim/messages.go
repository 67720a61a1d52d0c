package sim

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxFinalizationDelay is how long a node may take to learn of the finalization.
const maxFinalizationDelay = 300 * time.Millisecond

// RunWithMessages is Run with an upgrade that is finalized early in the run. Clients and the backend then send messages,
// clients read the history, and the backend bans senders.
func RunWithMessages(seed uint64, trace io.Writer) Result {
	return runSeed(seed, trace, func(sim *simulation, phase time.Duration) time.Duration {
		sim.messages = &messageOracle{simulation: sim, finalizedAt: sim.drawDuration(0, 2*joinDuration), sent: map[string]*sentMessage{}}
		sim.scheduleMessagesAndFaults(phase)
		return phase
	})
}

func (sim *simulation) scheduleMessagesAndFaults(phase time.Duration) {
	sim.repeatWithClient(150*time.Millisecond, (*client).useMessages)
	if sim.hasBackend {
		sim.schedule(sim.drawDuration(joinDuration, phase), sim.banSender)
	}
	sim.scheduleFaults(phase)
	if sim.hasBackend {
		sim.scheduleModeration()
	}
}

// messageUser is the part of a client's application that uses messages.
type messageUser struct {
	hasMessagesEnabled bool
	joinSequence       uint64
	// pendingQueryCount is the number of queries that have no page yet.
	pendingQueryCount int
}

// repeatWithClient calls action with a random client at random intervals, until the quiet period.
func (sim *simulation) repeatWithClient(maxInterval time.Duration, action func(*client)) {
	sim.schedule(sim.drawDuration(0, maxInterval), func() {
		if sim.quiet {
			return
		}
		if len(sim.clients) > 0 {
			action(drawItem(sim, sim.clients))
		}
		sim.repeatWithClient(maxInterval, action)
	})
}

func (c *client) canSendData() bool {
	return c.hasMessagesEnabled && !c.dead && !c.leaving && !c.claims.Kind.IsHidden()
}

func (c *client) useMessages() {
	sim := c.simulation
	if !c.canSendData() {
		return
	}
	switch choice := sim.random.IntN(10); {
	case choice == 0:
		c.readHistory(protocol.HistoryQuery{Topic: drawItem(sim, []string{"", "chat"}), Before: drawItem(sim, []uint64{0, c.joinSequence + 1})})
	case choice == 1:
		sim.startModeration(c.claims.Room, room.Moderation{Action: room.ModerationSend, Message: sim.createMessage(c.claims.Room, nil, true)})
	case choice < 5:
		c.step(clientstate.SendLossy{Message: *sim.createMessage(c.claims.Room, c, false)})
	default:
		c.sendMessages(drawItem(sim, []int{1, 1, 1, 2, 40}))
	}
}

func (c *client) sendMessages(count int) {
	for range count {
		c.step(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionSend, Message: c.simulation.createMessage(c.claims.Room, c, true)}})
	}
}

func (c *client) readHistory(query protocol.HistoryQuery) {
	c.pendingQueryCount++
	c.step(clientstate.ReadHistory{Query: query, Tag: historyRequest{query: query, knownSequence: c.appliedSequence}})
}

// createMessage returns content with unique data. sender is nil for the backend. Some are large, so that rooms have segments.
func (sim *simulation) createMessage(roomName string, sender *client, isDurable bool) *protocol.MessageContent {
	paddingBytes := drawItem(sim, []int{0, 0, 0, 1900})
	content := &protocol.MessageContent{
		Topic: drawItem(sim, []string{"chat", "board"}), Data: fmt.Sprint(len(sim.messages.sent), " ", strings.Repeat("x", paddingBytes)),
	}
	for range drawItem(sim, []int{0, 0, 1, 2}) {
		content.To = append(content.To, fmt.Sprint("student-", sim.random.IntN(4)))
	}
	sim.messages.sent[content.Data] = &sentMessage{content: *content, roomName: roomName, sender: sender, isDurable: isDurable, receivers: map[*client]bool{}}
	return content
}

// banSender bans a client just as it sends.
func (sim *simulation) banSender() {
	if c := drawItem(sim, sim.clients); !sim.quiet && c.canSendData() {
		sim.startModeration(c.claims.Room, room.Moderation{Action: room.ModerationBan, Identity: c.claims.Identity})
		c.sendMessages(40)
	}
}

// drawSendGrant makes no draw in a run without messages, so that its seed keeps its meaning.
func (sim *simulation) drawSendGrant() []string {
	if sim.messages == nil {
		return nil
	}
	return drawItem(sim, [][]string{nil, {"chat"}, {protocol.AnyTopic}})
}

// prependStoreStatus tells the replica of the finalization, as a node does.
func (r *runningRoom) prependStoreStatus(inputs []replica.Input) []replica.Input {
	sim := r.node.simulation
	if sim.messages == nil || r.knowsFinalization || sim.now < sim.messages.finalizedAt+sim.drawDuration(0, maxFinalizationDelay) {
		return inputs
	}
	r.knowsFinalization = true
	return append([]replica.Input{replica.StoreStatus{IsFinalized: true}}, inputs...)
}

func (r *runningRoom) startHistoryRead(read replica.HistoryRead) {
	r.node.simulation.store.call(r.node, func(target store.Store) func() {
		page, err := read.Scan.Run(func(selection store.SegmentRange) ([]store.Segment, error) {
			r.node.simulation.counts["segments read"]++
			return target.ReadSegments(context.Background(), selection)
		})
		return func() { r.deliver(replica.HistoryResult{Read: read, Page: page, Err: err}) }
	})
}
