package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

const banInterval = 100 * time.Millisecond

// measureFlood times bans in a class, first while it is silent and then while one participant floods it.
func (b *benchmark) measureFlood(ctx context.Context) error {
	c, err := b.startClass(ctx, b.Participants)
	defer c.leaveRoom(ctx)
	if err != nil {
		return err
	}
	if err := c.measureBans(ctx, "ban in a silent class"); err != nil {
		return err
	}
	return c.measureBansInFlood(ctx, "ban beside a flood", sendLargestMessages)
}

// measureBansInFlood times bans while one participant runs sendRequests for each request that it may have pending.
func (c *class) measureBansInFlood(ctx context.Context, label string, sendRequests func(context.Context, *client.Session)) error {
	floodContext, stopFlood := context.WithCancel(ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stopFlood()
	for range protocol.MaxPendingRequests {
		senders.Go(func() { sendRequests(floodContext, c.sessions[0]) })
	}
	return c.measureBans(ctx, label)
}

// sendLargestMessages sends each message as soon as the previous one is accepted or rejected.
func sendLargestMessages(ctx context.Context, session *client.Session) {
	content := protocol.MessageContent{Topic: "chat", Data: strings.Repeat("x", protocol.MaxContentBytes-len("chat"))}
	for ctx.Err() == nil {
		_, _ = session.Send(content).Wait(ctx) // Most are rejected for their rate.
	}
}

func (b *benchmark) newAdminClient() (admin.Client, error) {
	token, err := admin.DeriveToken(b.cluster.Key)
	return admin.Client{URL: b.cluster.Nodes[0].AdminURL, Token: token, HTTP: http.DefaultClient}, err
}

func (c *class) measureBans(ctx context.Context, label string) error {
	api, err := c.newAdminClient()
	if err != nil {
		return err
	}
	describeCPU := c.startCPUMeter()
	var bans latencies
	for end := time.Now().Add(c.Duration); time.Now().Before(end); time.Sleep(banInterval) {
		startedAt := time.Now()
		if _, err := admin.SendCall[any](ctx, api, admin.Call{Method: http.MethodPut, Path: []string{"rooms", c.room, "bans", rand.Text()}}); err != nil {
			return err
		}
		bans.addSample(time.Since(startedAt))
	}
	fmt.Fprintf(c.output, "%s: confirmed %s\n  %s\n", label, bans.takeSummary(), describeCPU())
	return nil
}
