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
	return runSeed(seed, trace, func(w *world, phase time.Duration) time.Duration {
		w.messages = &messageOracle{world: w, finalizedAt: w.drawDuration(0, 2*joinDuration), sent: map[string]*sentMessage{}}
		w.scheduleMessagesAndFaults(phase)
		return phase
	})
}

func (w *world) scheduleMessagesAndFaults(phase time.Duration) {
	w.repeatWithClient(150*time.Millisecond, (*client).useMessages)
	if w.hasBackend {
		w.schedule(w.drawDuration(joinDuration, phase), w.banSender)
	}
	w.scheduleFaults(phase)
	if w.hasBackend {
		w.scheduleModeration()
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
func (w *world) repeatWithClient(maxInterval time.Duration, action func(*client)) {
	w.schedule(w.drawDuration(0, maxInterval), func() {
		if w.quiet {
			return
		}
		if len(w.clients) > 0 {
			action(drawItem(w, w.clients))
		}
		w.repeatWithClient(maxInterval, action)
	})
}

func (c *client) canSendData() bool {
	return c.hasMessagesEnabled && !c.dead && !c.leaving && !c.claims.Kind.IsHidden()
}

func (c *client) useMessages() {
	w := c.world
	if !c.canSendData() {
		return
	}
	switch choice := w.random.IntN(10); {
	case choice == 0:
		c.readHistory(protocol.HistoryQuery{Topic: drawItem(w, []string{"", "chat"}), Before: drawItem(w, []uint64{0, c.joinSequence + 1})})
	case choice == 1:
		w.startModeration(c.claims.Room, room.Moderation{Action: room.ModerationSend, Message: w.createMessage(c.claims.Room, nil, true)})
	case choice < 5:
		c.step(clientstate.SendLossy{Message: *w.createMessage(c.claims.Room, c, false)})
	default:
		c.sendMessages(drawItem(w, []int{1, 1, 1, 2, 40}))
	}
}

func (c *client) sendMessages(count int) {
	for range count {
		c.step(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionSend, Message: c.world.createMessage(c.claims.Room, c, true)}})
	}
}

func (c *client) readHistory(query protocol.HistoryQuery) {
	c.pendingQueryCount++
	c.step(clientstate.ReadHistory{Query: query, Tag: historyRequest{query: query, knownSequence: c.appliedSequence}})
}

// createMessage returns content with unique data. sender is nil for the backend. Some are large, so that rooms have segments.
func (w *world) createMessage(roomName string, sender *client, isDurable bool) *protocol.MessageContent {
	paddingBytes := drawItem(w, []int{0, 0, 0, 1900})
	content := &protocol.MessageContent{
		Topic: drawItem(w, []string{"chat", "board"}), Data: fmt.Sprint(len(w.messages.sent), " ", strings.Repeat("x", paddingBytes)),
	}
	for range drawItem(w, []int{0, 0, 1, 2}) {
		content.To = append(content.To, fmt.Sprint("student-", w.random.IntN(4)))
	}
	w.messages.sent[content.Data] = &sentMessage{content: *content, roomName: roomName, sender: sender, isDurable: isDurable, receivers: map[*client]bool{}}
	return content
}

// banSender bans a client just as it sends.
func (w *world) banSender() {
	if c := drawItem(w, w.clients); !w.quiet && c.canSendData() {
		w.startModeration(c.claims.Room, room.Moderation{Action: room.ModerationBan, Identity: c.claims.Identity})
		c.sendMessages(40)
	}
}

// drawSendGrant makes no draw in a run without messages, so that its seed keeps its meaning.
func (w *world) drawSendGrant() []string {
	if w.messages == nil {
		return nil
	}
	return drawItem(w, [][]string{nil, {"chat"}, {protocol.AnyTopic}})
}

// prependStoreStatus tells the replica of the finalization, as a node does.
func (r *runningRoom) prependStoreStatus(inputs []replica.Input) []replica.Input {
	w := r.node.world
	if w.messages == nil || r.knowsFinalization || w.now < w.messages.finalizedAt+w.drawDuration(0, maxFinalizationDelay) {
		return inputs
	}
	r.knowsFinalization = true
	return append([]replica.Input{replica.StoreStatus{IsFinalized: true}}, inputs...)
}

func (r *runningRoom) startHistoryRead(read replica.HistoryRead) {
	r.node.world.store.call(r.node, func(target store.Store) func() {
		page, err := read.Scan.Run(func(selection store.SegmentRange) ([]store.Segment, error) {
			r.node.world.counts["segments read"]++
			return target.ReadSegments(context.Background(), selection)
		})
		return func() { r.deliver(replica.HistoryResult{Read: read, Page: page, Err: err}) }
	})
}
