package node

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/protocol"
)

// roomDriver is the goroutine that drives one owner.Owner.
type roomDriver struct {
	node   *node
	id     cluster.RoomID
	logger *slog.Logger
	inbox  *mailbox.Mailbox[owner.Input]
	// connections are those that the owner was given, and must be closed if the owner fails.
	connections map[owner.ConnectionID]bool
}

// startRoom takes over standbyMedia, which may be nil.
func (n *node) startRoom(start cluster.StartRoom, standbyMedia *forward.Room) *roomDriver {
	driver := &roomDriver{
		node: n, id: start.Room, logger: n.logger.With("room", start.Room.Name, "epoch", start.Room.Epoch),
		inbox: mailbox.New[owner.Input](), connections: map[owner.ConnectionID]bool{},
	}
	for _, standby := range start.Standbys {
		driver.connections[standby.Connection] = true
	}
	n.roomDrivers.Store(start.Room.Name, driver)
	n.tasks.Go(func() {
		defer n.roomDrivers.CompareAndDelete(start.Room.Name, driver)
		driver.logger.Info("room claimed", "reason", start.Reason)
		n.metrics.CountClaim(start.Reason)
		err := driver.runOwner(start, standbyMedia)
		if err != nil {
			n.reportRoomFailure(driver.id, err)
		}
		if n.ctx.Err() == nil {
			driver.closeConnections()
		}
		n.sendToAgent(cluster.RoomStopped{Room: driver.id, Failed: err != nil})
	})
	return driver
}

// deliver passes input to the owner. It is safe for concurrent use.
func (d *roomDriver) deliver(input owner.Input) {
	if receive, isReceive := input.(owner.Receive); isReceive && receive.CanWaitForTick() {
		d.inbox.Append(input)
		return
	}
	if attach, isAttach := input.(owner.Attach); d.inbox.Put(input) == 0 && isAttach {
		d.closeConnection(attach.Connection)
	}
}

// runOwner confines a failure to this room: it is claimed again and restored from its log.
func (d *roomDriver) runOwner(start cluster.StartRoom, media *forward.Room) (err error) {
	defer func() {
		if media != nil {
			media.Close()
		}
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	restored, err := room.Restore(start.Log)
	if err != nil {
		return fmt.Errorf("restore the log: %w", err)
	}
	if media == nil {
		media = d.node.engine.OpenRoom()
	}
	media.SetActivityHandler(func(transportID uint64) { d.inbox.Append(owner.MediaReceived{TransportID: transportID}) })
	media.SetPauseHandler(func(transportID uint64, trackIDs []string) {
		d.deliver(owner.Paused{TransportID: transportID, TrackIDs: trackIDs})
	})
	return d.stepUntilStopped(media, owner.New(owner.Config{
		Room: d.id.Name, Epoch: d.id.Epoch, Node: d.node.self.Node, ResumeWindow: d.node.config.ResumeWindow,
		Endpoint: getEndpoint(media), Standbys: start.Standbys, Planned: start.Planned, TicketKey: d.node.ticketKey, Random: securerand.New(),
		MaxSessionAge: d.node.config.MaxSessionAge, ChangeRate: int(d.node.config.ChangeRate), Webhooks: d.node.config.WebhookURL != "",
	}, restored))
}

func getEndpoint(media *forward.Room) owner.MediaEndpoint {
	return owner.MediaEndpoint{Fingerprint: media.Fingerprint(), Candidates: media.Candidates()}
}

func (d *roomDriver) stepUntilStopped(media *forward.Room, machine *owner.Owner) error {
	timer := time.NewTimer(getTickTimeout())
	defer timer.Stop()
	var reportedSize owner.Size
	for {
		select {
		case <-d.node.ctx.Done():
			return nil
		case <-d.inbox.Ready():
		case <-timer.C:
			timer.Reset(getTickTimeout())
		}
		effects := machine.Step(time.Now(), d.takeInputs()...)
		if effects.Table != nil {
			media.Update(*effects.Table)
		}
		d.executeEffects(effects)
		if effects.Stopped {
			return effects.Failure
		}
		if effects.NeedsStep {
			d.inbox.Wake()
		}
		if size := machine.Size(); size != reportedSize {
			reportedSize = size
			d.node.sendToAgent(cluster.RoomSize{Room: d.id, Size: size})
		}
	}
}

// tickOrigin is the phase of every room's ticks, so that their heartbeats share a wakeup.
var tickOrigin = time.Now()

func getTickTimeout() time.Duration {
	return owner.TickInterval - time.Since(tickOrigin)%owner.TickInterval
}

// takeInputs empties the inbox, and binds each new connection before the owner can welcome it.
func (d *roomDriver) takeInputs() []owner.Input {
	inputs := d.inbox.TakeAll()
	for _, input := range inputs {
		switch input := input.(type) {
		case owner.Attach:
			d.connections[input.Connection] = true
			d.node.signaling.Bind(input.Connection, d.deliver)
		case owner.Receive:
			d.node.signaling.ConfirmReceipt(input.Connection)
		case owner.Detach:
			delete(d.connections, input.Connection)
		}
	}
	return inputs
}

func (d *roomDriver) executeEffects(effects owner.Effects) {
	n := d.node
	if effects.Commit != nil {
		d.startWrite(func() error { return n.store.Commit(n.ctx, *effects.Commit) })
	}
	if effects.Release != nil {
		d.startWrite(func() error { return n.store.ReleaseRoom(n.ctx, *effects.Release) })
	}
	if effects.Delete != nil {
		d.startWrite(func() error { return n.store.DeleteRoom(n.ctx, *effects.Delete) })
	}
	for _, send := range effects.Sends {
		if welcome := send.Message.Welcome; welcome != nil {
			welcome.StoreID, welcome.ICEServers = string(n.storeID), n.credentials.issueICEServers(welcome.SessionID)
		}
	}
	n.signaling.Send(effects.Sends...)
	if effects.Handover != nil {
		n.sendToAgent(cluster.RoomPrepared{Room: d.id, Target: *effects.Handover})
	}
	if effects.ForwardingStopped {
		n.sendToAgent(cluster.ForwardingStopped{Room: d.id})
	}
	d.executeBackendEffects(effects)
	for _, transition := range effects.Transitions {
		n.metrics.CountTransition(transition)
		d.logTransition(transition)
	}
}

func (d *roomDriver) logTransition(transition owner.Transition) {
	attributes := slices.DeleteFunc([]slog.Attr{
		slog.String("identity", transition.Identity), slog.String("session_id", transition.SessionID),
		slog.String("reason", transition.Reason), slog.String("detail", transition.Detail),
	}, func(attribute slog.Attr) bool { return attribute.Value.String() == "" })
	d.logger.LogAttrs(d.node.ctx, slog.LevelInfo, string(transition.Kind), attributes...)
}

func (d *roomDriver) startWrite(write func() error) {
	d.node.tasks.Go(func() {
		err := write()
		d.node.checkStoreError(err)
		d.deliver(owner.WriteResult{Err: err})
	})
}

func (d *roomDriver) closeConnections() {
	d.inbox.Close()
	d.takeInputs()
	for id := range d.connections {
		d.closeConnection(id)
	}
}

func (d *roomDriver) closeConnection(id owner.ConnectionID) {
	err := protocol.Errorf(protocol.CodeRetry, "room has stopped on this node")
	d.node.signaling.Send(owner.Send{Connection: id, Message: protocol.ServerMessage{Error: err}})
}
