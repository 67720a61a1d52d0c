package main

import (
	"fmt"
	"math"
	"slices"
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

// shard runs the clients of the rooms that are pinned to one node.
type shard struct {
	*actor
	clients, queuedClients []*client
}

func newShard(w *world, home *node) *shard {
	s := &shard{actor: w.addActor()}
	urls := []string{home.self.URL}
	for _, index := range s.random.Perm(w.nodeCount) {
		if index != home.index && len(urls) != w.seedURLCount {
			urls = append(urls, w.nodes[index].self.URL)
		}
	}
	for _, group := range roomGroups {
		for range int(math.Round(float64(group.count) * w.roomScale)) {
			room := fmt.Sprintf("lesson-%016x-%d", s.random.Uint64(), len(w.rooms))
			latencyTicks := toTicks(oneWayLatencies[s.random.IntN(len(oneWayLatencies))])
			for index := range group.size {
				c := newClient(s, room, index, home, slices.Clip(urls))
				c.latencyTicks = latencyTicks
				s.clients, w.rooms[room] = append(s.clients, c), append(w.rooms[room], c)
				s.scheduleCall(toTicks(firstJoinTime)+s.random.IntN(toTicks(lastJoinTime-firstJoinTime)), c.queueStep)
			}
		}
	}
	return s
}

func (s *shard) runTick() {
	s.runDueCalls()
	for _, c := range s.queuedClients {
		c.runStep()
	}
	s.queuedClients = s.queuedClients[:0]
	if s.world.isDue(time.Second/samplesPerSecond, s.actorIndex) {
		s.sampleClients()
	}
}

func (s *shard) sampleClients() {
	tick, events := s.world.tick, &s.counts.events
	for _, c := range s.clients {
		if tick < c.linkFault.endTick {
			continue
		}
		if tick-c.mediaTick > toTicks(mediaTimeout) {
			events[samplesWithoutMedia]++
		}
		if c.state != clientstate.StateConnected {
			events[samplesReconnecting]++
		}
		if c.changeTick != 0 && tick-c.changeTick > toTicks(changeTimeout) {
			events[samplesWithLateChange]++
		}
	}
}
