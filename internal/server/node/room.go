package node

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/platform/securerand"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// roomDriver is the goroutine that drives one replica.Replica.
type roomDriver struct {
	node  *node
	id    cluster.ReplicaID
	media *forward.Room
	inbox *mailbox.Mailbox[replica.Input]
	// epoch and canMove are those of the replica's last report.
	epoch   int64
	canMove bool
	// storeStatus is the last one that the replica was given.
	storeStatus replica.StoreStatus
	// connections are those that the replica was given, and must be closed if it fails.
	connections  map[replica.ConnectionID]bool
	mirrorTarget mirrorTarget
	// quality is the last replica.Effects.Quality.
	quality atomic.Pointer[replica.MeasuredQuality]
}

func (n *node) startReplica(id cluster.ReplicaID) {
	driver := &roomDriver{
		node: n, id: id, media: n.engine.OpenRoom(), inbox: mailbox.New[replica.Input](), connections: map[replica.ConnectionID]bool{},
	}
	n.roomDrivers.Store(id.Room, driver)
	n.tasks.Go(func() {
		err := driver.runReplica()
		if err != nil {
			n.reportRoomFailure(cluster.RoomID{Name: id.Room, Epoch: driver.epoch}, err)
		}
		if n.ctx.Err() == nil {
			driver.closeConnections()
		}
		n.sendToAgent(cluster.ReplicaStopped{Replica: id, Failed: err != nil})
	})
}

// findRoomDriver returns the driver of the room's last started replica, or nil once the agent knows its end.
func (n *node) findRoomDriver(roomName string) *roomDriver {
	value, _ := n.roomDrivers.Load(roomName)
	driver, _ := value.(*roomDriver)
	return driver
}

func (n *node) removeRoomDriver(id cluster.ReplicaID) {
	if driver := n.findRoomDriver(id.Room); driver != nil && driver.id == id {
		n.roomDrivers.Delete(id.Room)
	}
}

// deliver passes input to the replica. It is safe for concurrent use.
func (d *roomDriver) deliver(input replica.Input) {
	if receive, isReceive := input.(replica.Receive); isReceive && receive.CanWaitForTick() {
		d.inbox.Append(input)
		return
	}
	if attach, isAttach := input.(replica.Attach); d.inbox.Put(input) == 0 && isAttach {
		d.closeConnection(attach.Connection)
	}
}

// runReplica confines a failure to this room: it is claimed or fed again.
func (d *roomDriver) runReplica() (err error) {
	defer func() {
		d.media.Close()
		d.node.metrics.RecordMovability(d.canMove, false)
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	d.media.SetActivityHandler(func(transportID uint64, relayURL string) {
		d.inbox.Append(replica.MediaReceived{TransportID: transportID, RelayURL: relayURL})
	})
	d.media.SetPauseHandler(func(transportID uint64, trackIDs []string) {
		d.deliver(replica.Paused{TransportID: transportID, TrackIDs: trackIDs})
	})
	d.media.SetLimitHandler(func(transportID uint64, bitrate float64) {
		d.deliver(replica.LinkLimit{TransportID: transportID, Bitrate: bitrate})
	})
	d.media.SetSpeakerHandler(func(transportIDs []uint64) { d.deliver(replica.Speakers{TransportIDs: transportIDs}) })
	d.media.SetLongPacketHandler(func(transportIDs []uint64) { d.deliver(replica.LongPackets{TransportIDs: transportIDs}) })
	d.media.SetLoudnessHandler(func(loudness map[uint64]float64) { d.deliver(replica.Loudness{ByTransportID: loudness}) })
	d.media.SetQualityHandler(func(ratings map[uint64]quality.Rating) { d.deliver(replica.Quality{Ratings: ratings}) })
	d.media.SetMeasurementHandler(func(measurements map[uint64]quality.Measurement) {
		d.inbox.Append(replica.Measurements{ByTransportID: measurements})
	})
	d.media.SetDemandHandler(func(transportID uint64, demand protocol.Layers) {
		d.deliver(replica.LayerDemand{TransportID: transportID, Layers: demand})
	})
	d.media.SetInheritanceHandler(func(transports []table.Inheritable) { d.deliver(replica.Inheritables{Transports: transports}) })
	d.media.SetGrantHandler(func(request table.GrantRequest) { d.deliver(replica.GrantRequest(request)) })
	config := d.node.config
	return d.stepUntilStopped(replica.New(replica.Config{
		Room: d.id.Room, Node: d.node.self.Node, ResumeWindow: config.ResumeWindow, Random: securerand.New(), TryGrantRelay: d.node.relay.tryGrantRelay,
		Endpoint:        replica.MediaEndpoint{Fingerprint: d.media.Fingerprint(), Candidates: d.media.Candidates(), SignUfrag: d.node.relay.signUfrag},
		MovesTransports: config.MovingTransport,
		MaxSessionAge:   config.MaxSessionAge, ChangeRate: int(config.ChangeRate), Webhooks: config.WebhookURL != "", WebhookFilter: config.getWebhookFilter(),
	}))
}

func (d *roomDriver) stepUntilStopped(machine *replica.Replica) error {
	timer := time.NewTimer(getTickTimeout())
	defer timer.Stop()
	probe := d.node.config.Media.Watchdog.AddSeparateProbe(func(isFirstReport bool) { d.node.reportStuckReplica(d.id, isFirstReport) })
	defer probe.Close()
	for {
		select {
		case <-d.node.ctx.Done():
			return nil
		case <-d.inbox.Ready():
		case <-timer.C:
			timer.Reset(getTickTimeout())
		}
		d.node.heartbeats.SendIfDue()
		probe.Begin()
		effects := machine.Step(time.Now(), d.prependStoreStatus(d.takeInputs())...)
		if effects.Table != nil {
			d.media.Update(*effects.Table)
		}
		if effects.EndedEpoch != 0 {
			d.media.ReceiveClaim(effects.EndedEpoch)
		}
		d.executeEffects(effects)
		probe.End()
		if effects.Stopped {
			return effects.Failure
		}
		if effects.NeedsStep {
			d.inbox.Wake()
		} else if effects.NextStepDelay > 0 {
			timer.Reset(min(effects.NextStepDelay, getTickTimeout()))
		}
	}
}

// tickOrigin is the phase of every room's ticks, so that their heartbeats share a wakeup.
var tickOrigin = time.Now()

func getTickTimeout() time.Duration {
	return replica.TickInterval - time.Since(tickOrigin)%replica.TickInterval
}

// takeInputs empties the inbox, and binds each new connection before the replica can welcome it.
func (d *roomDriver) takeInputs() []replica.Input {
	inputs := d.inbox.TakeAll()
	for _, input := range inputs {
		switch input := input.(type) {
		case replica.Attach:
			d.connections[input.Connection] = true
			d.node.signaling.Bind(input.Connection, d.deliver)
		case replica.Receive:
			d.node.signaling.ConfirmReceipt(input.Connection)
		case replica.Detach:
			delete(d.connections, input.Connection)
		}
	}
	return inputs
}

// prependStoreStatus adds the store's status to inputs if it has changed.
func (d *roomDriver) prependStoreStatus(inputs []replica.Input) []replica.Input {
	status := replica.StoreStatus{IsFinalized: d.node.store.IsFinalized(), IsNearlyFull: d.node.store.IsNearlyFull()}
	if status == d.storeStatus {
		return inputs
	}
	d.storeStatus = status
	return slices.Insert(inputs, 0, replica.Input(status))
}

func (d *roomDriver) executeEffects(effects replica.Effects) {
	n := d.node
	if effects.Report != nil {
		n.metrics.RecordMovability(d.canMove, effects.Report.CanMove)
		d.epoch, d.canMove = effects.Report.Position.Epoch, effects.Report.CanMove
	}
	for _, input := range cluster.ListReplicaInputs(d.id, effects) {
		n.sendToAgent(input)
	}
	if effects.Commit != nil {
		d.startWrite(func() error { return d.commitBatch(*effects.Commit) })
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
	n.signaling.Send(d.dropUnpermittedLossy(effects.Sends)...)
	for _, read := range effects.HistoryReads {
		d.startHistoryRead(read)
	}
	n.relay.recordPackets(effects.SilentSenders)
	d.executeBackendEffects(effects)
	for _, transition := range effects.Transitions {
		d.reportTransition(d.epoch, transition)
	}
	n.metrics.CountMessages(effects.MessageResults)
}

func (d *roomDriver) commitBatch(commit store.Commit) error {
	err := d.node.store.Commit(d.node.ctx, commit)
	if errors.Is(err, store.ErrFenced) {
		d.reportTransition(commit.Epoch, replica.Transition{Kind: replica.TransitionStaleWriteRefused})
	}
	return err
}

func (d *roomDriver) reportTransition(epoch int64, transition replica.Transition) {
	d.node.metrics.CountTransition(transition)
	attributes := slices.DeleteFunc([]slog.Attr{
		slog.String("room", d.id.Room), slog.Int64("epoch", epoch),
		slog.String("identity", transition.Identity), slog.String("session_id", transition.SessionID),
		slog.String("reason", transition.Reason), slog.String("detail", transition.Detail),
	}, func(attribute slog.Attr) bool { return attribute.Value.String() == "" })
	d.node.logger.LogAttrs(d.node.ctx, slog.LevelInfo, string(transition.Kind), attributes...)
}

func (d *roomDriver) startWrite(write func() error) {
	epoch := d.epoch
	d.node.tasks.Go(func() {
		err := write()
		d.node.checkStoreError(err)
		d.deliver(replica.WriteResult{Epoch: epoch, Err: err})
	})
}

func (d *roomDriver) closeConnections() {
	d.inbox.Close()
	d.takeInputs()
	for id := range d.connections {
		d.closeConnection(id)
	}
}

func (d *roomDriver) closeConnection(id replica.ConnectionID) {
	err := protocol.Errorf(protocol.CodeRetry, "room has stopped on this node")
	d.node.signaling.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Error: err}})
}
