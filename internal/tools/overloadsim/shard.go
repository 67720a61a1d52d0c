package main

import (
	"fmt"
	"math"
	"time"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

const (
	samplesPerSecond = 4
	// A client is without media after mediaTimeout, and has a late change after changeTimeout.
	mediaTimeout  = 500 * time.Millisecond
	changeTimeout = time.Second
	// The clients join between firstJoinTime and lastJoinTime.
	firstJoinTime = 500 * time.Millisecond
	lastJoinTime  = 2500 * time.Millisecond
	// publisherCount is the number of clients per room that have a microphone.
	publisherCount = 2
)

// roomGroups are the 100 rooms and 750 clients of one node.
var roomGroups = []struct{ count, size int }{{31, 2}, {36, 5}, {29, 12}, {4, 40}}

// oneWayLatencies are drawn per room.
var oneWayLatencies = []time.Duration{
	20 * time.Millisecond, 20 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond,
}

// shard runs the clients of the rooms that start on one node.
type shard struct {
	*actor
	homeName string
	region   int
	seedURLs []string
	// rooms has the clients of each room.
	rooms                  [][]*client
	clients, queuedClients []*client
}

func newShard(sim *simulation, home *node) *shard {
	s := &shard{actor: sim.addActor(), homeName: home.self.Name, region: home.region, seedURLs: []string{home.self.URL}}
	for _, index := range s.random.Perm(sim.nodeCount) {
		if index != home.index && len(s.seedURLs) != sim.seedURLCount {
			s.seedURLs = append(s.seedURLs, sim.nodes[index].self.URL)
		}
	}
	for _, group := range roomGroups {
		for range int(math.Round(float64(group.count) * sim.roomScale)) {
			s.addRoom(group.size, firstJoinTime, lastJoinTime)
		}
	}
	return s
}

// addRoom returns size clients that join a new room between minDelay and maxDelay from now.
func (s *shard) addRoom(size int, minDelay, maxDelay time.Duration) (clients []*client) {
	room := fmt.Sprintf("lesson-%016x", s.random.Uint64())
	latencyTicks := toTicks(oneWayLatencies[s.random.IntN(len(oneWayLatencies))])
	for index := range size {
		clients = append(clients, s.addClient(room, index, latencyTicks, minDelay, maxDelay))
	}
	s.rooms = append(s.rooms, clients)
	return clients
}

func (s *shard) addClient(room string, index, latencyTicks int, minDelay, maxDelay time.Duration) *client {
	c := newClient(s, room, index, latencyTicks)
	s.clients = append(s.clients, c)
	s.scheduleCall(toTicks(minDelay)+s.random.IntN(toTicks(maxDelay-minDelay)), c.queueStep)
	return c
}

func (s *shard) runTick() {
	s.runDueCalls()
	for _, c := range s.queuedClients {
		c.runStep()
	}
	s.queuedClients = s.queuedClients[:0]
	if s.simulation.isDue(time.Second/samplesPerSecond, s.actorIndex) {
		s.sampleClients()
	}
}

func (s *shard) sampleClients() {
	tick, events := s.simulation.tick, &s.counts.events
	for _, c := range s.clients {
		if tick < c.firstSampleTick {
			continue
		}
		if tick-max(c.mediaTick, c.firstSampleTick) > toTicks(mediaTimeout) {
			if events[samplesWithoutMedia]++; !c.isAffected {
				events[unaffectedSamplesWithoutMedia]++
			}
		}
		if c.state != clientstate.StateConnected {
			events[samplesReconnecting]++
		}
		if c.changeTick != 0 && tick-c.changeTick > toTicks(changeTimeout) {
			events[samplesWithLateChange]++
		}
	}
}
