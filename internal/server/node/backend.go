package node

import (
	"context"
	"errors"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/protocol"
)

// executeCommand carries out a write that the admin API of any node has sent to this one.
func (n *node) executeCommand(ctx context.Context, command admin.Command) (result admin.CommandResult) {
	switch {
	case command.Moderation != nil && command.Moderation.Validate() == nil:
		return n.moderateRoom(ctx, command.Room, *command.Moderation)
	case command.Move != nil:
		if err := n.moveRoom(ctx, command.Room, command.Move.Node); errors.Is(err, cluster.ErrNoTarget) {
			result.Error = protocol.Errorf(admin.CodeNoTarget, "%v", err)
		} else if err != nil {
			result.Error = protocol.Errorf(protocol.CodeRetry, "%v", err)
		}
	case command.Draining != nil && *command.Draining:
		n.sendToAgent(cluster.Drain{})
	case command.Draining != nil:
		n.sendToAgent(cluster.Undrain{})
	default:
		result.Error = protocol.Errorf(admin.CodeInvalidRequest, "node %q does not support this command", n.self.Name)
	}
	return result
}

func (n *node) moderateRoom(ctx context.Context, roomName string, moderation room.Moderation) admin.CommandResult {
	results := make(chan room.ModerationResult, 1)
	if value, running := n.roomDrivers.Load(roomName); running {
		driver := value.(*roomDriver)
		driver.deliver(owner.Moderate{Command: moderation, Tag: results})
		select {
		case result := <-results:
			if result.Error != nil {
				return admin.CommandResult{ModerationResult: result}
			}
			return n.confirmModeration(ctx, driver.id, result)
		case <-ctx.Done():
		}
	}
	return admin.NewRetryResult("node %q does not run the room", n.self.Name)
}

// confirmModeration returns saved once no other node can forward the room id, and otherwise asks for a retry.
func (n *node) confirmModeration(ctx context.Context, id cluster.RoomID, saved room.ModerationResult) admin.CommandResult {
	replies := make(chan []string, 1)
	n.sendToAgent(cluster.ConfirmRoom{Room: id, Tag: replies})
	select {
	case nodeNames := <-replies:
		if len(nodeNames) == 0 {
			return admin.CommandResult{ModerationResult: saved}
		}
		result := admin.NewRetryResult("command is saved but unconfirmed: nodes %q may still forward the room", nodeNames)
		result.IsUnconfirmed = true
		return result
	case <-ctx.Done():
		return admin.NewRetryResult("node %q did not confirm the command", n.self.Name)
	}
}

// executeBackendEffects carries out the effects that are addressed to the application's backend.
func (d *roomDriver) executeBackendEffects(effects owner.Effects) {
	for _, reply := range effects.ModerationReplies {
		reply.Tag.(chan room.ModerationResult) <- reply.Result
	}
	if delivery := effects.Delivery; delivery != nil {
		d.node.tasks.Go(func() {
			message := webhook.NewMessage(d.id.Name, delivery.RoomInstance, delivery.Webhook)
			err := d.node.webhooks.Send(d.node.ctx, message)
			d.deliver(owner.DeliveryResult{Err: err, Refused: webhook.IsRefusal(err), RetryAfter: webhook.GetRetryAfter(err)})
		})
	}
}
