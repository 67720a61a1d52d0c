// Package chat is the workload of messages, attribute changes and changes of breakout groups of one simulated user. The session's trace records it for the checker.
package chat

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxInterval keeps the time between two actions finite at a rate of 0.
	maxInterval = 100 * time.Hour
	// readShare is the number of reads of the whole history per durable message.
	readShare = 0.05
)

var topics = []string{"chat", "board"}

// Settings describe what one user sends. The zero value sends nothing.
type Settings struct {
	// These are the rates of four Poisson processes.
	DurablePerMinute, LossyPerMinute, AttributeChangesPerMinute, GroupChangesPerMinute float64
	// PrivateShare is the fraction of the messages that go to one participant.
	PrivateShare float64
	// DataBytes is the size of each message's data, or of its unique prefix if that is longer.
	DataBytes int
}

// User sends the messages of one identity.
type User struct {
	Settings
	Random *rand.Rand
	// RunWithSession calls action if the user has a session.
	RunWithSession func(action func(*client.Session))
	// WatchCall gets the call of each durable message, attribute change and change of group.
	WatchCall func(*client.Call)
}

// Run sends without waiting for outcomes, and reads the history at first and then at times, until ctx ends.
func (u User) Run(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	readsPerMinute := u.DurablePerMinute * readShare
	totalRate := u.DurablePerMinute + u.LossyPerMinute + u.AttributeChangesPerMinute + u.GroupChangesPerMinute + readsPerMinute
	for choice := 0.0; totalRate > 0; choice = u.Random.Float64() * totalRate {
		u.RunWithSession(func(session *client.Session) {
			switch {
			case choice < readsPerMinute:
				query := client.HistoryQuery{Topic: []string{"", topics[0]}[u.Random.IntN(2)], IncludesLive: choice > 0}
				reads.Go(func() { readHistory(ctx, session, query) })
			case choice < readsPerMinute+u.DurablePerMinute:
				u.WatchCall(session.Send(u.drawContent(session)))
			case choice < readsPerMinute+u.DurablePerMinute+u.AttributeChangesPerMinute:
				u.WatchCall(u.changeAttributes(session))
			case choice >= totalRate-u.GroupChangesPerMinute:
				u.WatchCall(u.enterGroup(session))
			default:
				_ = session.SendLossy(u.drawContent(session)) // A refused one is lost like any other.
			}
		})
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(min(u.Random.ExpFloat64()/totalRate, maxInterval.Minutes()) * float64(time.Minute))):
		}
	}
}

// drawContent returns data that no other message has.
func (u User) drawContent(session *client.Session) protocol.MessageContent {
	content := protocol.MessageContent{Topic: topics[u.Random.IntN(len(topics))], Data: fmt.Sprintf("%-*s", u.DataBytes, cryptorand.Text())}
	if participants := session.Participants(); len(participants) > 0 && u.Random.Float64() < u.PrivateShare {
		content.To = []string{participants[u.Random.IntN(len(participants))].Identity}
	} else {
		content.Group = u.drawMessageGroup()
	}
	return content
}

func readHistory(ctx context.Context, session *client.Session, query client.HistoryQuery) {
	for _, err := range session.ReadHistory(ctx, query) {
		if err != nil {
			return
		}
	}
}
