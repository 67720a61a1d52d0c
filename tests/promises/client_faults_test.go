package promises_test

import (
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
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
		if index := drawNodeOfSameCell(i.random, int(p.nodeIndex.Load())); i.nodeLocks[index].TryRLock() {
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

func (i *injection) recordClientFault(p *participant, action string) (endFault func()) {
	i.logFault(p.room.name + "/" + p.identity)
	return p.faults.startFault(action)
}

// clientFaultLog records a participant's fault for its current session, and for each one that it starts meanwhile.
type clientFaultLog struct {
	mutex   sync.Mutex
	current *history.Client
	// action is empty between faults.
	action string
	ends   []func()
}

func (l *clientFaultLog) startFault(action string) (endFault func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.action, l.ends = action, []func(){l.current.StartFault(action)}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		chainFunctions(l.ends...)()
		l.action, l.ends = "", nil
	}
}

func (l *clientFaultLog) setSession(record *history.Client) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current = record; l.action != "" {
		l.ends = append(l.ends, record.StartFault(l.action))
	}
}

func (i *injection) disconnectParticipant(p *participant, outage time.Duration) {
	defer i.recordClientFault(p, history.DisconnectClients)()
	defer blockGates(&p.link.Gate)()
	sleepFor(i.active, outage)
}

func (i *injection) switchNetwork(p *participant, gap time.Duration) {
	defer i.recordClientFault(p, history.SwitchNetwork)()
	p.link.Detach(false)
	sleepFor(i.active, gap)
	p.link.Attach()
	if session := p.session.Load(); i.random.IntN(2) == 0 && session != nil {
		session.NotifyNetworkChange()
	}
}

// pinParticipant lets p reach only one node.
func (i *injection) pinParticipant(p *participant, nodeIndex int) (unpinParticipant func()) {
	endFault := i.recordClientFault(p, history.PartitionClient)
	unblockGates := blockGates(slices.Concat(p.nodeGates[:nodeIndex], p.nodeGates[nodeIndex+1:])...)
	return func() {
		unblockGates()
		endFault()
	}
}
