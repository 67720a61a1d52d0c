package promises_test

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/client"
)

// longestOutage is just within the resume window.
const longestOutage = 29 * time.Second

var outageDurations = []time.Duration{0, 2 * time.Second, 10 * time.Second, 25 * time.Second, longestOutage}

var clientFaults = faultSet{
	"client-outage": newClientFault(func(i *injection, p *participant) {
		i.disconnectParticipant(p, drawElement(i.random, outageDurations))
	}),
	"client-switch": newClientFault(func(i *injection, p *participant) {
		i.switchNetwork(p, drawElement(i.random, outageDurations))
	}),
	// The client returns at the end of the window, and at first reaches only one healthy node.
	"client-return-to-one-node": newClientFault(func(i *injection, p *participant) {
		const pinDuration = 8 * time.Second
		i.disconnectParticipant(p, longestOutage)
		if index := i.random.IntN(*nodeCount); i.nodeLocks[index].TryRLock() {
			defer i.nodeLocks[index].RUnlock()
			defer i.pinParticipant(p, index)()
			sleepFor(i.active, pinDuration)
		}
	}),
}

func newClientFault(disruptClient func(*injection, *participant)) func(*injection) {
	return func(i *injection) {
		if p := drawElement(i.random, i.listParticipants()); p.lockIfConnected() {
			defer p.unlockWhenResumed()
			disruptClient(i, p)
		}
	}
}

func (r *run) listParticipants() (participants []*participant) {
	for _, room := range r.rooms {
		participants = append(participants, room.participants...)
	}
	return participants
}

// lockIfConnected and unlockWhenResumed keep two faults from adding up to more than the resume window.
func (p *participant) lockIfConnected() bool {
	session := p.session.Load()
	return session != nil && session.State() == client.StateConnected && p.faultLock.TryLock()
}

func (p *participant) unlockWhenResumed() {
	// The SDK needs up to this long to notice a short fault.
	const detectionDelay = time.Second
	time.Sleep(detectionDelay)
	waitUntil(recoveryTimeout, func() bool {
		session := p.session.Load()
		return session == nil || session.State() != client.StateReconnecting
	})
	p.faultLock.Unlock()
}

func (i *injection) recordClientFault(p *participant, reachableNodeIndexes []int) (endFault func()) {
	fault := i.newFault(reachableNodeIndexes)
	return func() {
		fault.End = i.readClock()
		p.faults = append(p.faults, fault)
	}
}

func (i *injection) disconnectParticipant(p *participant, outage time.Duration) {
	defer i.recordClientFault(p, nil)()
	defer blockGates(&p.link.Gate)()
	sleepFor(i.active, outage)
}

func (i *injection) switchNetwork(p *participant, gap time.Duration) {
	defer i.recordClientFault(p, nil)()
	p.link.Detach(false)
	sleepFor(i.active, gap)
	p.link.Attach()
	if session := p.session.Load(); i.random.IntN(2) == 0 && session != nil {
		session.NotifyNetworkChange()
	}
}

// pinParticipant lets p reach only one node.
func (i *injection) pinParticipant(p *participant, nodeIndex int) (unpinParticipant func()) {
	endFault := i.recordClientFault(p, []int{nodeIndex})
	unblockGates := blockGates(slices.Concat(p.nodeGates[:nodeIndex], p.nodeGates[nodeIndex+1:])...)
	return func() {
		unblockGates()
		endFault()
	}
}
