package node

import (
	"sync"

	"github.com/wovenleaf/rsfu/internal/cluster"
)

// agentInbox is a cluster.Inbox with many senders, which never block, and one receiver.
type agentInbox struct {
	// ready has a value while inputs may be queued.
	ready chan struct{}

	mutex  sync.Mutex
	inputs cluster.Inbox
}

func newAgentInbox() *agentInbox {
	return &agentInbox{ready: make(chan struct{}, 1)}
}

func (i *agentInbox) putInput(input cluster.Input) {
	i.mutex.Lock()
	i.inputs.Put(input)
	i.mutex.Unlock()
	i.wakeReceiver()
}

// takeInputs returns the inputs of one step, and the number that were queued.
func (i *agentInbox) takeInputs() (inputs []cluster.Input, queueLength int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queueLength = i.inputs.Len()
	if inputs = i.inputs.Take(); len(inputs) < queueLength {
		i.wakeReceiver()
	}
	return inputs, queueLength
}

func (i *agentInbox) wakeReceiver() {
	select {
	case i.ready <- struct{}{}:
	default:
	}
}
