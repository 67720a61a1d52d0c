package forward

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	simulationStep = 10 * time.Millisecond
	// simulatedDelay is that of every client's link, in each direction.
	simulatedDelay = 30 * time.Millisecond
)

// moveSimulation runs real engines on a virtual clock. It plays their replicas, and clients that behave like browsers:
// one simulcast publisher at index 0, and subscribers. Every datagram of every engine is audited.
type moveSimulation struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	// events is in order of scheduling.
	events []simulatedEvent

	publisher   *simulatedPublisher
	subscribers []*simulatedSubscriber
	clients     []*simulatedClient

	// enginePorts excludes the datagrams that another test sends to a port that it has used before.
	enginePorts map[uint16]bool
	// replicas includes those that are paused or deposed. standby may be nil.
	replicas        []*simulatedReplica
	active, standby *simulatedReplica
	epoch           int64
	// isStoreDown postpones claims, and isPageBlocked the votes and new SSRCs.
	isStoreDown, isPageBlocked bool
	// isSplit tells that a deposed replica has won a vote, as only a restored store allows. The active one has then lost that client.
	isSplit bool
	// hasStalePositions tells that a standby may not know where a stream ended. Its timestamps can then go back at a keyframe.
	hasStalePositions bool
}

type simulatedEvent struct {
	dueAt time.Time
	run   func()
}

type simulatedReplica struct {
	*Room
	worker *worker
	table  table.Table
	// A paused replica keeps its input. A replica that isCutOff exchanges no mirror messages.
	isPaused, isCutOff bool
	inheritable        []table.Inheritable
	allocatedSSRCCount uint32
	// failedCount counts the requests with HasFailed.
	failedCount int
}

// newMoveSimulation has one subscriber for each of maxHeights, and a standby that has their pins.
func newMoveSimulation(t *testing.T, seed uint64, maxHeights ...uint16) *moveSimulation {
	s := &moveSimulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Now().Truncate(time.Second), epoch: 1, enginePorts: map[uint16]bool{}}
	s.active, s.publisher = s.addReplica(), s.addPublisher()
	entries := []table.Transport{{Uplinks: s.publisher.listUplinks()}}
	for _, maxHeight := range maxHeights {
		s.subscribers = append(s.subscribers, s.addSubscriber())
		extensions := table.Extensions{TransportSequence: transportSequenceID}
		entries = append(entries, table.Transport{Preferences: table.Preferences{Default: table.Preference{MaxHeight: maxHeight}}, Downlinks: []table.Stream{
			{TrackID: camera, Codec: codec.VP8, SSRC: 200, PayloadType: 96, Extensions: extensions},
			{TrackID: microphone, SSRC: 201, PayloadType: 111, Extensions: extensions},
		}})
	}
	for index := range entries {
		entries[index].ID, entries[index].Move = uint64(index), table.Move{MayMove: true, FirstSSRC: 100, Signaling: []byte{byte(index)}}
	}
	s.active.table, s.active.allocatedSSRCCount = table.Table{Transports: entries, Activation: table.Activation{Epoch: 1}}, 200
	s.connectClients(s.active, func(p *peer) {
		p.session.SetKeys(createKeys(t))
		p.startGrants()
		p.activate()
	})
	s.moveClients(s.active)
	s.addStandby()
	s.runFor(2 * time.Second)
	return s
}

func (s *moveSimulation) schedule(delay time.Duration, run func()) {
	s.events = append(s.events, simulatedEvent{s.now.Add(delay), run})
}

func (s *moveSimulation) addReplica() *simulatedReplica {
	engine, err := newEngine(Config{BindIPs: []netip.Addr{loopbackIP}, MaxWorkerCount: 1}, udp.Listen)
	require.NoError(s.t, err)
	r := &simulatedReplica{Room: engine.OpenRoom(), worker: newWorker(engine)}
	s.t.Cleanup(func() {
		require.Zero(s.t, engine.Stats().Panics)
		engine.Close()
	})
	s.enginePorts[engine.Addresses()[0].Port()] = true
	r.isScheduled = true // Only the simulation runs the room.
	r.SetInheritanceHandler(func(list []table.Inheritable) { r.inheritable = list })
	r.SetGrantHandler(func(request table.GrantRequest) { s.schedule(2*simulatedDelay, func() { s.serveRequest(r, request) }) })
	s.replicas = append(s.replicas, r)
	return r
}

func (s *moveSimulation) crashReplica(r *simulatedReplica) {
	r.isCutOff, s.replicas = true, slices.DeleteFunc(s.replicas, func(other *simulatedReplica) bool { return other == r })
}

func (r *simulatedReplica) applyTable() { r.Update(cloneTable(r.table)) }

func cloneTable(original table.Table) table.Table {
	original.Transports = slices.Clone(original.Transports)
	for index := range original.Transports {
		entry := &original.Transports[index]
		entry.Uplinks, entry.Downlinks = slices.Clone(entry.Uplinks), slices.Clone(entry.Downlinks)
	}
	return original
}

func (r *simulatedReplica) runBatch(now time.Time) {
	batch := r.takeBatch()
	r.router.processBatch(r.worker, now, batch)
	r.engine.inputBudget.releaseBatch(batch)
	batch.reset()
}

// connectClients applies the table of r, and gives its peers their clients' addresses.
func (s *moveSimulation) connectClients(r *simulatedReplica, prepare func(*peer)) {
	r.applyTable()
	r.queueTask(func() {
		for key, p := range r.router.peers {
			address := s.clients[key.transportID].getAddress()
			p.path.ReceiveMedia(s.now, address, nil)
			p.changeAddress(address, 0)
			p.receivedAt = s.now
			prepare(p)
		}
	})
	r.runBatch(s.now)
}

func (s *moveSimulation) moveClients(r *simulatedReplica) {
	for _, client := range s.clients {
		client.target = r
	}
}

// addStandby replaces the current one, if any.
func (s *moveSimulation) addStandby() {
	s.standby = s.addReplica()
	for _, entry := range s.active.table.Transports {
		s.standby.table.Transports = append(s.standby.table.Transports, table.Transport{ID: entry.ID, Move: table.Move{IsPassive: true}})
	}
	s.connectClients(s.standby, func(*peer) {})
	s.startMirror()
}

func (s *moveSimulation) startMirror() {
	sender, receiver := s.active, s.standby
	sender.SetMirror(&MirrorConfig{Epoch: sender.table.Activation.Epoch, Send: func(call MirrorCall) {
		if sender.isCutOff || receiver.isCutOff {
			s.schedule(500*time.Millisecond, func() { call.Finish(nil) })
			return
		}
		reply, err := receiver.receiveMirrorAt(s.now, call.Message)
		require.NoError(s.t, err)
		s.schedule(simulationStep, func() { call.Finish(reply) })
	}})
}

// canTakeOver is the replica's condition for a move.
func (s *moveSimulation) canTakeOver() bool {
	return s.standby != nil && !s.standby.isCutOff && len(s.standby.inheritable) == len(s.clients) && s.standby.inheritable[0].Epoch == s.epoch
}

// takeOver activates the standby, which claims the room later, and returns the previous replica.
func (s *moveSimulation) takeOver() (previous *simulatedReplica) {
	require.True(s.t, s.canTakeOver())
	previous, next := s.active, s.standby
	next.table = cloneTable(previous.table)
	next.table.Activation.Number = 1
	for _, inheritable := range next.inheritable {
		// A replica would not move a transport without Signaling, but the message that withdraws it may be lost.
		index := slices.IndexFunc(previous.router.mirror.peers, func(m *peerMirror) bool { return m.ID() == inheritable.ID })
		entry := &next.table.Transports[previous.router.mirror.peers[index].peer.entry.ID]
		entry.Inherits, entry.FirstSSRC, entry.Vote = inheritable.ID, inheritable.FirstSSRC, 0
	}
	for _, p := range next.router.peers {
		p.receivedAt = s.now
	}
	next.applyTable()
	s.active, s.standby = next, nil
	s.schedule(simulatedDelay, func() { s.moveClients(next) })
	s.schedule(100*time.Millisecond, func() { s.claimRoom(next, s.epoch) })
	return previous
}

func (s *moveSimulation) claimRoom(r *simulatedReplica, previousEpoch int64) {
	if r != s.active || previousEpoch != s.epoch {
		return
	} else if s.isStoreDown {
		s.schedule(100*time.Millisecond, func() { s.claimRoom(r, previousEpoch) })
		return
	}
	s.epoch++
	r.table.Activation = table.Activation{Epoch: s.epoch}
	r.applyTable()
	if r.ReceiveClaim(previousEpoch); s.standby != nil {
		s.startMirror()
	}
}

func (s *moveSimulation) serveRequest(r *simulatedReplica, request table.GrantRequest) {
	if request.HasFailed {
		require.Zero(s.t, r.table.Activation, "an activated replica has failed to inherit a transport")
		r.failedCount++
		return
	}
	client, entry := s.clients[request.TransportID], &r.table.Transports[request.TransportID]
	if request.NeedsClaim && !s.isStoreDown {
		s.schedule(simulationStep, func() { s.claimRoom(r, r.router.activation.Epoch) })
	}
	if s.isPageBlocked {
		return
	}
	if request.Ballot != 0 && indexgrant.AcceptsBallot(client.lastBallot, request.Ballot) {
		client.lastBallot, entry.Vote = request.Ballot, request.Ballot
		s.isSplit = s.isSplit || r != s.active
	}
	for index := range entry.Downlinks {
		if stream := &entry.Downlinks[index]; slices.Contains(request.SSRCs, stream.SSRC) && r == s.active {
			r.allocatedSSRCCount++
			stream.SSRC = entry.FirstSSRC + r.allocatedSSRCCount
		}
	}
	r.applyTable()
}

// commitEvent changes the active replica's table as an event of the room does.
func (s *moveSimulation) commitEvent(change func(entries []table.Transport)) {
	current := &s.active.table
	change(current.Transports)
	current.Sequence++
	current.ChangedAt = current.Sequence
	s.active.applyTable()
}

func (s *moveSimulation) setMuted(isMuted bool) {
	s.commitEvent(func(entries []table.Transport) {
		for index := range entries[0].Uplinks {
			entries[0].Uplinks[index].Muted = isMuted
		}
	})
}

func (s *moveSimulation) setPreference(subscriberIndex int, preference table.Preference) {
	s.active.table.Transports[1+subscriberIndex].Preferences = table.Preferences{Default: preference}
	s.active.applyTable()
}

func (s *moveSimulation) runFor(duration time.Duration) {
	for range duration / simulationStep {
		s.now = s.now.Add(simulationStep)
		due := slices.DeleteFunc(slices.Clone(s.events), func(event simulatedEvent) bool { return event.dueAt.After(s.now) })
		s.events = slices.DeleteFunc(s.events, func(event simulatedEvent) bool { return !event.dueAt.After(s.now) })
		for _, event := range due {
			event.run()
		}
		s.publisher.sendMedia()
		for _, subscriber := range s.subscribers {
			subscriber.sendFeedback()
		}
		for _, r := range s.replicas {
			if !r.isPaused {
				r.runBatch(s.now)
			}
		}
		for _, client := range s.clients {
			client.readDatagrams()
		}
	}
}

// getCounts returns those of the active replica.
func (s *moveSimulation) getCounts() mirror.Counts { return s.active.engine.GetMirrorCounts() }

func (c *simulatedClient) readDatagrams() {
	s := c.simulation
	for hasMore := true; hasMore; {
		datagrams, more, err := c.socket.ReadBatch()
		require.NoError(s.t, err)
		hasMore = more
		for _, received := range datagrams {
			if data := bytes.Clone(received.Data); s.enginePorts[received.Source.Port()] && data[0] >= 128 {
				if _, err := c.audit.AddDatagram(data); err != nil {
					require.NoError(s.t, err)
				}
				if c.isLost == nil || !c.isLost(data) {
					s.schedule(simulatedDelay, func() { c.receive(data) })
				}
			}
		}
	}
}
