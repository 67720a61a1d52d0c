package main

import "time"

// counter is an event or an amount that the model reports.
type counter int

const (
	clientDials counter = iota
	// clientConnections are the dials that reach a node.
	clientConnections
	peerDials
	peerCalls
	voteCalls
	peerBytes
	storeCalls
	// storeBytes are the requests and replies, and watchBytes what the store sends on all watches.
	storeBytes
	watchBytes
	stuckAgents
	createdRooms
	// hedgedRooms counts each time that a standby is told to forward copies of audio.
	hedgedRooms
	endedSessions
	// overloadedSamples counts the nodes that shed media, once per capacity.SampleInterval.
	overloadedSamples
	// The next four are sampled samplesPerSecond times a second, among the clients whose own link works.
	samplesWithoutMedia
	unaffectedSamplesWithoutMedia
	samplesReconnecting
	samplesWithLateChange

	counterCount
)

// counts has what happened in a period of time.
type counts struct {
	events [counterCount]int
	work   work
	// longestStep is the highest cost of one step of an agent.
	longestStep time.Duration
}

func (c *counts) add(other *counts) {
	for index, count := range other.events {
		c.events[index] += count
	}
	c.work.add(&other.work)
	c.longestStep = max(c.longestStep, other.longestStep)
}

// takeCounts returns the sum of all actors' counts since the last call.
func (sim *simulation) takeCounts() (sum counts) {
	for _, a := range sim.actors {
		sum.add(&a.counts)
		a.pastCost += a.counts.work.getCost()
		a.counts = counts{}
	}
	return sum
}
