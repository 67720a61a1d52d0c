package replica_test

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	roomName      = "algebra"
	tokenLifetime = 2 * time.Minute
	tick          = replica.TickInterval
)

var (
	fingerprint = "sha-256 AB" + strings.Repeat(":AB", 31)
	otherNode   = store.Node{Node: protocol.Node{Name: "other", Incarnation: "other", URL: "ws://other"}}
)

// fixture drives one Replica on a virtual clock against an in-memory store.
type fixture struct {
	t     *testing.T
	now   time.Time
	store *memstore.Store
	owner *replica.Replica
	epoch int64
	// tokenIssuedAt is the iat of every join.
	tokenIssuedAt time.Time
	// editClaims, if set, changes the claims of every join.
	editClaims func(*auth.Claims)
	// helloDelay is the age of each connection when its Hello arrives.
	helloDelay time.Duration
	// tunnel and relays are those of every Attach.
	tunnel replica.Relay
	relays []replica.Relay

	// sendsMedia adds a MediaReceived to each ping. It is off by default, because packets alone keep a session present.
	sendsMedia bool
	// takesMessages gives every Hello protocol.CapabilityMessages.
	takesMessages bool
	// keepsLinks gives every Hello protocol.CapabilityLinks.
	keepsLinks       bool
	lastConnectionID replica.ConnectionID
	connections      map[replica.ConnectionID]*connection // the open ones
	// writesBlocked leaves each write in pendingWrite instead of executing it.
	writesBlocked bool
	pendingWrite  func() error

	commits      []store.Commit
	releases     []store.Release
	transitions  []replica.TransitionKind
	table        table.Table
	handover     *store.Node
	report       replica.Report
	committed    replica.Committed
	needsReclaim bool
	isStopped    bool

	// sessionTransitions have the form "kind: reason".
	sessionTransitions []string
	moderationResults  []room.ModerationResult
	historyReads       []replica.HistoryRead
	deliveries         []replica.Delivery
	// archives are those that were saved. Each fails instead while archiveErr is set.
	archives          []replica.Archive
	archiveErr        error
	mediaOnlySessions []room.SecretHash
}

// connection records what one client received. It sends ping on every tick unless it is silent.
type connection struct {
	id       replica.ConnectionID
	identity string
	ping     protocol.Ping
	silent   bool
	// isMediaBlocked withholds the MediaReceived of fixture.sendsMedia.
	isMediaBlocked bool

	messages  []protocol.ServerMessage
	welcome   *protocol.Welcome
	events    []protocol.Event
	outcomes  []protocol.Outcome
	heartbeat protocol.Heartbeat
	errorCode protocol.ErrorCode
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Unix(1_800_000_000, 0), store: memstore.New()}
	f.tokenIssuedAt = f.now
	f.startOwner(replica.Config{})
	return f
}

// claimRoom raises the epoch in the store, which fences the running owner.
func (f *fixture) claimRoom() store.Log {
	result, err := f.store.Claim(f.t.Context(), store.Claim{Room: roomName, PreviousEpoch: f.epoch})
	require.NoError(f.t, err)
	require.True(f.t, result.Claimed)
	f.epoch = result.Ownership.Epoch
	return result.Log
}

// startOwner claims the room and replaces the owner with one restored from the store.
func (f *fixture) startOwner(config replica.Config) {
	log := f.claimRoom()
	f.startReplica(config)
	f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log})
}

func (f *fixture) startReplica(config replica.Config) {
	config.Room, config.ResumeWindow = roomName, 30*time.Second
	config.Endpoint = replica.MediaEndpoint{Fingerprint: fingerprint, Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:5000")}}
	config.Endpoint.SignUfrag = func(ufrag string) string { return ufrag + "/signed" }
	config.Random = rand.New(rand.NewPCG(1, uint64(f.epoch)))
	f.owner, f.connections = replica.New(config), map[replica.ConnectionID]*connection{}
	f.writesBlocked, f.pendingWrite = false, nil
}

func (f *fixture) stepOwner(inputs ...replica.Input) {
	for index, input := range inputs {
		switch input := input.(type) {
		case replica.WriteResult:
			input.Epoch = cmp.Or(input.Epoch, f.report.Position.Epoch)
			inputs[index] = input
		case replica.DeliveryResult:
			input.Epoch = cmp.Or(input.Epoch, f.report.Position.Epoch)
			inputs[index] = input
		}
	}
	effects := f.owner.Step(f.now, inputs...)
	f.needsReclaim = f.needsReclaim || effects.NeedsReclaim
	f.isStopped, f.mediaOnlySessions = effects.Stopped, append(f.mediaOnlySessions, effects.MediaOnlySessions...)
	if effects.Report != nil {
		f.report = *effects.Report
	}
	if effects.Committed != nil {
		f.committed = *effects.Committed
	}
	if effects.Table != nil {
		f.table = *effects.Table
	}
	if effects.Handover != nil && effects.Handover.IsPrepared {
		f.handover = effects.Handover.Target
	}
	for _, transition := range effects.Transitions {
		f.transitions = append(f.transitions, transition.Kind)
		if transition.SessionID != "" {
			f.sessionTransitions = append(f.sessionTransitions, string(transition.Kind)+": "+transition.Reason)
		}
	}
	for _, reply := range effects.ModerationReplies {
		f.moderationResults = append(f.moderationResults, reply.Result)
	}
	f.historyReads = append(f.historyReads, effects.HistoryReads...)
	if effects.Delivery != nil {
		f.deliveries = append(f.deliveries, *effects.Delivery)
	}
	for _, send := range effects.Sends {
		f.deliverMessage(send)
	}
	if effects.Commit != nil {
		f.commits = append(f.commits, *effects.Commit)
		f.pendingWrite = func() error { return f.store.Commit(f.t.Context(), *effects.Commit) }
	}
	if effects.Release != nil {
		f.releases = append(f.releases, *effects.Release)
		f.pendingWrite = func() error { return f.store.ReleaseRoom(f.t.Context(), *effects.Release) }
	}
	if effects.Delete != nil {
		f.pendingWrite = func() error { return f.store.DeleteRoom(f.t.Context(), *effects.Delete) }
	}
	if f.pendingWrite != nil && !f.writesBlocked {
		f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
	} else if effects.NeedsStep {
		f.stepOwner()
	}
	if effects.Archive != nil {
		f.saveArchive(*effects.Archive)
	}
}

func (f *fixture) deliverMessage(send replica.Send) {
	c, message := f.connections[send.Connection], send.Message
	require.NotNil(f.t, c, "message for closed connection %d", send.Connection)
	c.messages, c.events = append(c.messages, message), append(c.events, message.Events...)
	switch {
	case message.Welcome != nil:
		c.welcome = message.Welcome
	case message.Outcome != nil:
		c.outcomes = append(c.outcomes, *message.Outcome)
	case message.Heartbeat != nil:
		c.heartbeat = *message.Heartbeat
	case message.Error != nil:
		c.errorCode = message.Error.Code
	}
	if message.IsLast() {
		delete(f.connections, c.id)
	}
}

// executeWrite applies the pending write to the store without reporting the result to the owner.
func (f *fixture) executeWrite() error {
	write := f.pendingWrite
	require.NotNil(f.t, write, "no write is pending")
	f.pendingWrite = nil
	return write()
}

func (f *fixture) unblockWrites() {
	f.writesBlocked = false
	f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
}

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / tick {
		f.now = f.now.Add(tick)
		var pings []replica.Input
		for _, id := range slices.Sorted(maps.Keys(f.connections)) {
			if c := f.connections[id]; !c.silent && c.welcome != nil {
				pings = append(pings, c.buildPing())
				if f.sendsMedia && !c.isMediaBlocked {
					pings = append(pings, replica.MediaReceived{TransportID: uint64(c.id)})
				}
			}
		}
		f.stepOwner(pings...)
	}
}

// sendHello opens a connection that offers one audio track, whose id is the identity.
func (f *fixture) sendHello(identity string, hello protocol.Hello) *connection {
	negotiator := negotiation.New(negotiation.Config{Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(2, uint64(f.lastConnectionID+1)))})
	negotiator.SetIntent([]negotiation.Track{{ID: identity}})
	hello.Offer = negotiator.Negotiate().Message.Offer
	return f.openConnection(identity, hello)
}

// openConnection sends hello, whose default secret is the identity.
func (f *fixture) openConnection(identity string, hello protocol.Hello) *connection {
	f.lastConnectionID++
	c := &connection{id: f.lastConnectionID, identity: identity}
	f.connections[c.id] = c
	hello.Secret = cmp.Or(hello.Secret, identity)
	if f.keepsLinks {
		hello.Capabilities = []string{protocol.CapabilityLinks}
	}
	if f.takesMessages {
		hello.Capabilities = append(hello.Capabilities, protocol.CapabilityMessages)
	}
	claims := auth.Claims{Room: roomName, Identity: identity, Grants: auth.AllGrants(), IssuedAt: f.tokenIssuedAt, ExpiresAt: f.now.Add(tokenLifetime)}
	if f.editClaims != nil {
		f.editClaims(&claims)
	}
	f.stepOwner(replica.Attach{Connection: c.id, Hello: hello, Claims: claims, AcceptedAt: f.now.Add(-f.helloDelay), Tunnel: f.tunnel, Relays: f.relays})
	return c
}

func (f *fixture) joinRoom(identity string) *connection {
	join := protocol.Join{Tracks: []protocol.Track{{ID: identity, Kind: protocol.KindAudio}}}
	return f.sendHello(identity, protocol.Hello{Join: &join, Generation: 1})
}

func (f *fixture) resumeSession(identity string, generation uint64, resume protocol.Resume) *connection {
	return f.sendHello(identity, protocol.Hello{Resume: &resume, Generation: generation})
}

func (f *fixture) closeSocket(c *connection) {
	delete(f.connections, c.id)
	f.stepOwner(replica.Detach{Connection: c.id})
}

func (f *fixture) readStoredRoom() *room.Restored {
	log, err := f.store.ReadLog(f.t.Context(), roomName)
	require.NoError(f.t, err)
	restored, err := room.Restore(log)
	require.NoError(f.t, err)
	return restored
}

func (c *connection) buildPing() replica.Input {
	return replica.Receive{Connection: c.id, Message: protocol.ClientMessage{Ping: &c.ping}}
}

func (c *connection) buildRequest(request protocol.Request) replica.Input {
	return replica.Receive{Connection: c.id, Message: protocol.ClientMessage{Request: &request}}
}

func (c *connection) buildMute(requestID uint64) replica.Input {
	return c.buildRequest(protocol.Request{ID: requestID, Action: protocol.ActionMute, TrackID: c.identity})
}
