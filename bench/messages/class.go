package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/protocol"
)

// fillRate is the cost a second at which a history is filled, just below a room's limit, and senderFillRate that of one sender.
const fillRate, senderFillRate = 900, 180

var startTime = time.Now()

// latencies is safe for concurrent use.
type latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencies) addSample(sample time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, sample)
}

// takeSummary describes the samples since its last call.
func (l *latencies) takeSummary() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	summary := distribution.Summarize(l.samples)
	l.samples = nil
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms (%d samples)", summary.P50, summary.P99, summary.Max, summary.Count)
}

// class is one room of sessions without media.
type class struct {
	*benchmark
	room     string
	sessions []*client.Session
	// identities are those of sessions, in any order. Only measureAttributes sets them.
	identities []string
	// acknowledgements has the time from each Send to its outcome, and deliveries that to each callback.
	acknowledgements, deliveries latencies
	ownerName                    atomic.Value
}

// startClass must be followed by leaveRoom, also if it fails.
func (b *benchmark) startClass(ctx context.Context, size int) (*class, error) {
	c := &class{benchmark: b, room: rand.Text()}
	for range size {
		session, err := c.joinRoom(ctx)
		if err != nil {
			return c, err
		}
		c.sessions = append(c.sessions, session)
	}
	// This lets the clients connect their standby links.
	time.Sleep(1500 * time.Millisecond)
	return c, nil
}

// joinRoom gives the session an identity of the length of a UUID, and a name.
func (c *class) joinRoom(ctx context.Context) (*client.Session, error) {
	grants := auth.AllGrants()
	grants.Attributes = attributeGrants
	token, err := c.cluster.Key.Sign(auth.Claims{
		Room: c.room, Identity: "student-0-" + rand.Text(), Name: "Student Name", Grants: grants, ExpiresAt: time.Now().Add(time.Hour),
	})
	if err != nil {
		return nil, err
	}
	return client.Join(ctx, client.Config{
		URLs: c.cluster.URLs(), Token: token, OnMessage: c.recordDelivery, OnLossyMessage: c.recordDelivery,
		Trace: &client.Trace{Attached: func(_ uint64, _ int64, welcome protocol.Welcome) { c.ownerName.Store(welcome.Node.Name) }},
	})
}

func (c *class) leaveRoom(ctx context.Context) {
	for _, session := range c.sessions {
		_ = session.Leave(ctx) // The measurement is over.
	}
}

// newContent returns data that starts with the current time, and is otherwise random.
func (c *class) newContent() protocol.MessageContent {
	var data strings.Builder
	fmt.Fprintf(&data, "%d ", time.Since(startTime))
	for data.Len() < c.DataBytes {
		data.WriteByte(byte('a' + mathrand.IntN(26)))
	}
	return protocol.MessageContent{Topic: "chat", Data: data.String()}
}

func (c *class) recordDelivery(message protocol.Message) {
	text, _, _ := strings.Cut(message.Data, " ")
	sentAt, _ := strconv.ParseInt(text, 10, 64)
	c.deliveries.addSample(time.Since(startTime) - time.Duration(sentAt))
}

// sendDurable sends count messages from the sessions in turn, as a Poisson process that never waits for an outcome.
// It stops early, without an error, if stop is closed.
func (c *class) sendDurable(ctx context.Context, count, rate int, stop <-chan struct{}) error {
	var calls errgroup.Group
	nextAt := time.Now()
	for index := range count {
		nextAt = nextAt.Add(time.Duration(mathrand.ExpFloat64() * float64(time.Second) / float64(rate)))
		select {
		case <-time.After(time.Until(nextAt)):
		case <-stop:
			return calls.Wait()
		}
		sentAt, call := time.Now(), c.sessions[index%len(c.sessions)].Send(c.newContent())
		calls.Go(func() error {
			_, err := call.Wait(ctx)
			c.acknowledgements.addSample(time.Since(sentAt))
			return err
		})
	}
	return calls.Wait()
}

// fillHistory sends count messages about as fast as the limits allow.
func (c *class) fillHistory(ctx context.Context, count int) error {
	rate := max(min(fillRate, senderFillRate*len(c.sessions))/c.newContent().GetCost(), 1)
	return c.sendDurable(ctx, count, rate, ctx.Done())
}

// sendLossy sends LossyRate messages a second from each session, each at its own phase, and returns their number.
func (c *class) sendLossy(ctx context.Context) (int, error) {
	interval := time.Second / time.Duration(c.LossyRate)
	count := int(c.Duration / interval)
	var senders errgroup.Group
	for _, session := range c.sessions {
		senders.Go(func() error {
			firstAt := time.Now().Add(mathrand.N(interval))
			for index := range count {
				time.Sleep(time.Until(firstAt.Add(time.Duration(index) * interval)))
				if err := cmp.Or(ctx.Err(), session.SendLossy(c.newContent())); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return count * len(c.sessions), senders.Wait()
}
