package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

// backendCostRate is just below the cost that the backend may spend in a second, and minBackendCost that of its smallest change.
const backendCostRate, minBackendCost = 180, 8

var attributeGrants = protocol.AttributeGrants{Own: []string{"hand"}, Others: []string{"hand"}, Room: []string{"notes"}}

// newText returns text that differs from every earlier one.
func newText(byteCount int) string {
	var text strings.Builder
	for text.Len() < byteCount {
		text.WriteString(rand.Text())
	}
	return text.String()[:byteCount]
}

// buildHandChange sets the hands of the first count participants.
func (c *class) buildHandChange(count, byteCount int) protocol.AttributeChange {
	change := protocol.AttributeChange{Participants: map[string]protocol.Attributes{}}
	for _, identity := range c.identities[:count] {
		change.Participants[identity] = protocol.Attributes{"hand": newText(byteCount)}
	}
	return change
}

func buildLargestRoomChange() protocol.AttributeChange {
	return protocol.AttributeChange{Room: protocol.Attributes{"notes": newText(protocol.MaxRoomAttributeBytes - len("notes"))}}
}

// measureAttributes times changes of three sizes, a join into a room whose attributes are at their limits, and bans beside a flood.
func (b *benchmark) measureAttributes(ctx context.Context) error {
	c, err := b.startClass(ctx, b.Participants)
	defer c.leaveRoom(ctx)
	if err != nil {
		return err
	}
	// A later roster may still have a session of measureJoins.
	for _, participant := range c.sessions[len(c.sessions)-1].Participants() {
		c.identities = append(c.identities, participant.Identity)
	}
	if err := c.measureJoins(ctx, "join without attributes"); err != nil {
		return err
	}
	if err := errors.Join(
		c.measureChanges(ctx, "one hand", func() protocol.AttributeChange { return c.buildHandChange(1, 6) }),
		c.measureChanges(ctx, "every hand", func() protocol.AttributeChange { return c.buildHandChange(len(c.sessions), 6) }),
		c.measureChanges(ctx, "32 KiB of the room", buildLargestRoomChange),
	); err != nil {
		return err
	}
	for _, session := range c.sessions {
		if _, err := session.SetAttributes(protocol.Attributes{"hand": newText(protocol.MaxParticipantAttributeBytes - len("hand"))}).Wait(ctx); err != nil {
			return err
		}
	}
	if err := c.measureJoins(ctx, "join with all attributes at their limits"); err != nil {
		return err
	}
	return c.measureBansInFlood(ctx, "ban beside a flood of attribute changes", sendLargestChanges)
}

// measureChanges sends each change through the Go SDK, and then through the admin API, at the pace that the backend's rate allows.
func (c *class) measureChanges(ctx context.Context, label string, buildChange func() protocol.AttributeChange) error {
	api, err := c.newAdminClient()
	if err != nil {
		return err
	}
	var requests, commands latencies
	interval := time.Duration(max(buildChange().GetCost(), minBackendCost)) * time.Second / backendCostRate
	for index, end := 0, time.Now().Add(c.Duration); time.Now().Before(end); index++ {
		change, startedAt := buildChange(), time.Now()
		if _, err := c.sessions[index%len(c.sessions)].ChangeAttributes(change).Wait(ctx); err != nil {
			return err
		}
		requests.addSample(time.Since(startedAt))
		time.Sleep(interval / 2)
		call := admin.Call{Method: http.MethodPatch, Path: []string{"rooms", c.room, "attributes"}, Body: buildChange()}
		startedAt = time.Now()
		if _, err := admin.SendCall[any](ctx, api, call); err != nil {
			return err
		}
		commands.addSample(time.Since(startedAt))
		time.Sleep(interval / 2)
	}
	fmt.Fprintf(c.output, "attributes, %s: SDK %s\n  admin API %s\n", label, requests.takeSummary(), commands.takeSummary())
	return nil
}

func (c *class) measureJoins(ctx context.Context, label string) error {
	var joins latencies
	for range c.Repeats {
		startedAt := time.Now()
		session, err := c.joinRoom(ctx)
		if err != nil {
			return err
		}
		joins.addSample(time.Since(startedAt))
		if err := session.Leave(ctx); err != nil {
			return err
		}
	}
	fmt.Fprintf(c.output, "%s: %s\n", label, joins.takeSummary())
	return nil
}

// sendLargestChanges sends each change as soon as the previous one is accepted or rejected.
func sendLargestChanges(ctx context.Context, session *client.Session) {
	for change := buildLargestRoomChange(); ctx.Err() == nil; {
		_, _ = session.ChangeAttributes(change).Wait(ctx) // Most are rejected for their rate.
	}
}
