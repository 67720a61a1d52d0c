package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
	"github.com/wovenleaf/rsfu/protocol"
)

// client does what package client does for one session.
type client struct {
	*process
	claims       auth.Claims
	secretHash   room.SecretHash
	index        int
	machine      *clientstate.Client
	state        clientstate.State
	timerAt      time.Duration
	hasNoStandby bool

	latency    time.Duration
	outages    faultCount
	partitions map[*host]*faultCount
	// mediaPartitions has the hosts that the client reaches by signaling only.
	mediaPartitions []*host
	connections     []*connection // indexed by generation - 1
	paths           []*mediaPath
	selection       clientstate.SelectTransports
	previousSendID  uint64
	// trackTransportIDs has the transport that carries each track until that of selection can.
	trackTransportIDs map[string]uint64

	application
	observations
}

func (sim *simulation) startClient(roomName, identity string) {
	c := &client{
		process: newProcess(sim), index: len(sim.clients), partitions: map[*host]*faultCount{}, trackTransportIDs: map[string]uint64{},
		latency: drawItem(sim, []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond}),
		claims: auth.Claims{
			Room: roomName, Identity: identity, Region: sim.regions.formatRegion(getRoomRegion(roomName)), Grants: auth.AllGrants(), ExpiresAt: wallClockStart.Add(sim.now + tokenLifetime),
		},
		application:  application{trackKinds: map[string]protocol.TrackKind{}},
		observations: observations{requests: map[uint64]*observedRequest{}},
	}
	config := clientstate.Config{
		Secret: fmt.Sprint("secret-", c.index), Fingerprint: simenv.Fingerprint, Random: sim.forkRandom(),
		Join: protocol.Join{Token: simenv.BuildToken(roomName), AutoSubscribe: sim.random.IntN(4) > 0}, NoStandby: sim.random.IntN(5) == 0,
	}
	config.MovesTransport = sim.moving.includesClient(c.index)
	if c.hasH264() {
		config.Codecs = []protocol.Codec{protocol.CodecH264}
	}
	for range sim.random.IntN(3) {
		config.Join.Tracks = append(config.Join.Tracks, c.createTrack())
	}
	c.addAttributeClaims(&config.Join)
	for _, host := range sim.hosts {
		config.URLs, c.partitions[host] = append(config.URLs, host.url), new(faultCount)
	}
	c.hasNoStandby = config.NoStandby
	c.secretHash, c.machine = room.HashSecret(config.Secret), clientstate.New(config)
	sim.clients = append(sim.clients, c)
	c.step()
	c.scheduleChanges()
	c.observeReachability()
}

func (c *client) String() string {
	return fmt.Sprintf("%s/%s.%d", c.claims.Room, c.claims.Identity, c.index)
}

func (c *client) canReach(target *host) bool {
	return c.outages+*c.partitions[target]+target.clientPartitions == 0
}

func (c *client) canSignal(target *host) bool {
	return c.canReach(target) && target.signalingPartitions == 0
}

// blackholeSockets makes every socket go silent without closing.
func (c *client) blackholeSockets() {
	for _, conn := range c.connections {
		conn.up.isBlackholed, conn.down.isBlackholed = true, true
	}
}

func (c *client) step(inputs ...clientstate.Input) {
	c.execute(func() {
		for _, effect := range c.machine.Step(c.readClock(), c.appendPathChanges(inputs)...) {
			c.simulation.oracle.checkClientEffect(c, effect)
			c.executeEffect(effect)
		}
		c.scheduleTimer()
	})
}

func (c *client) scheduleTimer() {
	sim := c.simulation
	at := sim.now + time.Duration(float64(c.machine.NextTimeout())/c.clockRate) + time.Microsecond
	if c.dead || c.timerAt > sim.now && c.timerAt <= at {
		return
	}
	c.timerAt = at
	sim.schedule(at-sim.now, func() {
		if c.timerAt == at {
			c.step()
		}
	})
}

func (c *client) executeEffect(effect clientstate.Effect) {
	c.executeMoveEffect(effect)
	switch effect := effect.(type) {
	case clientstate.Dial:
		c.connections = append(c.connections, c.dialHost(effect.Generation, c.simulation.findHost(effect.URL)))
	case clientstate.Send:
		c.connections[effect.Generation-1].sendToServer(effect.Message)
	case clientstate.Close:
		c.connections[effect.Generation-1].closeAtClient()
	case clientstate.ConfigureTransport:
		c.configurePath(effect)
	case clientstate.VerifyTransport:
		if path := c.findPath(effect.TransportID); path != nil {
			path.IsConnected = false
		}
	case clientstate.CloseTransport:
		c.paths = slices.DeleteFunc(c.paths, func(path *mediaPath) bool { return path.TransportID == effect.TransportID })
	case clientstate.SelectTransports:
		if effect.SendID != c.selection.SendID {
			c.simulation.logf("%s sends to %s", c, effect.URL)
			c.previousSendID = c.selection.SendID
		}
		c.selection = effect
	case clientstate.StateChanged:
		c.simulation.logf("%s is %s", c, effect.State)
		c.state = effect.State
	case clientstate.Ended:
		c.dead = true
		reason, isRefusal := errors.AsType[*protocol.Error](effect.Err)
		if !isRefusal {
			failf("%s ended with %v", c, effect.Err)
		}
		c.simulation.oracle.checkEndReason(c, reason)
	}
}
