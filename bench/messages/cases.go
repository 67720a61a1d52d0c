package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/protocol"
)

// A typical lesson has lessonSize participants, who send lessonMessageCount messages in an hour: one a minute each.
const lessonSize, lessonMessageCount = 8, 480

// deliveryTimeout lets the last messages arrive.
const deliveryTimeout = 200 * time.Millisecond

// backendSendInterval keeps the backend within its rate.
const backendSendInterval = 40 * time.Millisecond

// startCPUMeter returns a function that describes the CPU time since this call.
func (b *benchmark) startCPUMeter() (describe func() string) {
	sumCPUTimes := func() (nodes, members time.Duration) {
		for index, node := range b.cluster.Nodes {
			nodes, members = nodes+node.CPUTime(), members+b.cluster.Members[index].CPUTime()
		}
		return nodes, members
	}
	startedAt := time.Now()
	firstNodes, firstMembers := sumCPUTimes()
	return func() string {
		nodes, members := sumCPUTimes()
		elapsed := time.Since(startedAt).Seconds()
		return fmt.Sprintf("nodes %.2f cores, store %.2f cores", (nodes-firstNodes).Seconds()/elapsed, (members-firstMembers).Seconds()/elapsed)
	}
}

func (b *benchmark) measureDurable(ctx context.Context) error {
	c, err := b.startClass(ctx, b.Participants)
	defer c.leaveRoom(ctx)
	if err != nil {
		return err
	}
	count, describeCPU := int(b.Duration.Seconds()*float64(b.DurableRate)), b.startCPUMeter()
	err = c.sendDurable(ctx, count, b.DurableRate, ctx.Done())
	time.Sleep(deliveryTimeout)
	fmt.Fprintf(b.output, "durable: acknowledged %s\n  delivered %s of %d\n  %s\n",
		c.acknowledgements.takeSummary(), c.deliveries.takeSummary(), count*b.Participants, describeCPU())
	return err
}

func (b *benchmark) measureLossy(ctx context.Context) error {
	c, err := b.startClass(ctx, b.Participants)
	defer c.leaveRoom(ctx)
	if err != nil {
		return err
	}
	describeCPU := b.startCPUMeter()
	count, err := c.sendLossy(ctx)
	time.Sleep(deliveryTimeout)
	fmt.Fprintf(b.output, "lossy: delivered %s of %d\n  %s\n", c.deliveries.takeSummary(), count*(b.Participants-1), describeCPU())
	return err
}

// measureHistory lets late joiners read the history, one after another, while the class sends.
func (b *benchmark) measureHistory(ctx context.Context) error {
	c, err := b.startClass(ctx, b.Participants)
	defer c.leaveRoom(ctx)
	if err != nil {
		return err
	}
	if err := c.fillHistory(ctx, b.HistorySize); err != nil {
		return err
	}
	fmt.Fprintf(b.output, "history: filled with acknowledgements at %s\n", c.acknowledgements.takeSummary())
	stop, sendErrors := make(chan struct{}), make(chan error, 1)
	go func() { sendErrors <- c.sendDurable(ctx, math.MaxInt, b.DurableRate, stop) }()
	var reads latencies
	for index := 0; index < b.Repeats && err == nil; index++ {
		err = c.readAsLateJoiner(ctx, &reads)
	}
	close(stop)
	err = errors.Join(err, <-sendErrors)
	fmt.Fprintf(b.output, "  a late joiner read %d or more in %s\n  meanwhile acknowledged %s\n", b.HistorySize, reads.takeSummary(), c.acknowledgements.takeSummary())
	if err != nil {
		return err
	}
	return c.measureBackend(ctx)
}

// measureBackend exports the history and sends messages through the admin API of each node in turn.
func (c *class) measureBackend(ctx context.Context) error {
	token, err := admin.DeriveToken(c.cluster.Key)
	if err != nil {
		return err
	}
	var exports, sends latencies
	for index := range c.Repeats {
		api := admin.Client{URL: c.cluster.Nodes[index%len(c.cluster.Nodes)].AdminURL, Token: token, HTTP: http.DefaultClient}
		path, startedAt := []string{"rooms", c.room, "messages"}, time.Now()
		exported, err := admin.ListMatching[protocol.Message](ctx, api, url.Values{}, path...)
		if err != nil || len(exported) < c.HistorySize {
			return errors.Join(err, fmt.Errorf("export has %d messages, expected at least %d", len(exported), c.HistorySize))
		}
		exports.addSample(time.Since(startedAt))
		for range 10 {
			startedAt = time.Now()
			if _, err := admin.SendCall[any](ctx, api, admin.Call{Method: http.MethodPost, Path: path, Body: c.newContent()}); err != nil {
				return err
			}
			sends.addSample(time.Since(startedAt))
			time.Sleep(backendSendInterval)
		}
	}
	fmt.Fprintf(c.output, "  the backend exported them in %s\n  and sent one in %s\n", exports.takeSummary(), sends.takeSummary())
	return nil
}

func (c *class) readAsLateJoiner(ctx context.Context, reads *latencies) error {
	session, err := c.joinRoom(ctx)
	if err != nil {
		return err
	}
	startedAt, count := time.Now(), 0
	for _, err := range session.ReadHistory(ctx, client.HistoryQuery{}) {
		if count++; err != nil {
			return err
		}
	}
	reads.addSample(time.Since(startedAt))
	if count < c.HistorySize {
		err = fmt.Errorf("history has %d messages, expected at least %d", count, c.HistorySize)
	}
	return errors.Join(err, session.Leave(ctx))
}

// measureTakeover times a message that is sent just after its room's owner was killed, in a room without and one with a history.
func (b *benchmark) measureTakeover(ctx context.Context) error {
	c, err := b.startClass(ctx, lessonSize)
	defer c.leaveRoom(ctx)
	if err != nil {
		return err
	}
	for _, historySize := range []int{0, b.HistorySize} {
		if err := c.fillHistory(ctx, historySize); err != nil {
			return err
		}
		var takeovers latencies
		for range b.Repeats {
			if err := c.killOwner(ctx, &takeovers); err != nil {
				return err
			}
		}
		fmt.Fprintf(b.output, "takeover with %d messages: next acknowledgement %s\n", historySize, takeovers.takeSummary())
	}
	return nil
}

func (c *class) killOwner(ctx context.Context, takeovers *latencies) error {
	// The clients link to a new standby, and confirm their events, which lets the owner trim its log.
	time.Sleep(2 * time.Second)
	if err := c.fillHistory(ctx, 64); err != nil {
		return err
	}
	owner := c.cluster.Nodes[slices.IndexFunc(c.cluster.Nodes, func(node *localcluster.Node) bool { return node.Name == c.ownerName.Load() })]
	killedAt := time.Now()
	owner.Kill()
	_, err := c.sessions[0].Send(c.newContent()).Wait(ctx)
	takeovers.addSample(time.Since(killedAt))
	return errors.Join(err, owner.Start(ctx))
}

// measureStorage reports what the messages of a typical lesson leave in the store.
func (b *benchmark) measureStorage(ctx context.Context) error {
	inspector, err := clientv3.New(clientv3.Config{Endpoints: b.cluster.StoreEndpoints(), Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer inspector.Close()
	keyCount, byteCount := 0, 0
	for range b.Repeats {
		c, err := b.startClass(ctx, lessonSize)
		if err == nil {
			err = c.fillHistory(ctx, lessonMessageCount)
		}
		c.leaveRoom(ctx)
		if err != nil {
			return err
		}
		segments, err := inspector.Get(ctx, "rsfu/messages/"+c.room+"/", clientv3.WithPrefix())
		if err != nil {
			return err
		}
		for _, entry := range segments.Kvs {
			keyCount, byteCount = keyCount+1, byteCount+len(entry.Key)+len(entry.Value)
		}
	}
	fmt.Fprintf(b.output, "storage: a lesson of %d messages has %.1f full segments of %d bytes, and the rest in its snapshot\n",
		lessonMessageCount, float64(keyCount)/float64(b.Repeats), byteCount/max(keyCount, 1))
	return nil
}
