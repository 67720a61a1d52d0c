package main

import (
	"encoding/json"
	"fmt"
	"time"
)

// workUnit is something that a node does, and that the model counts instead of timing it.
type workUnit int

const (
	// The agent's work, on its one goroutine.
	agentStep workUnit = iota
	agentInput
	agentEffect
	agentRecord   // an owner record, node record or lease that it receives from the store
	agentPeerByte // a byte of a peer message that it handles or builds

	// The replicas' work.
	replicaStep
	replicaTransport // a transport of the replica, in every step
	replicaInput
	replicaSend
	replicaSDPByte
	replicaLogByte // a byte of a snapshot or batch that it loads or commits

	// The drivers' work, which the model does not execute.
	clientMessage
	clientAccept // a connection that is accepted, and whose ClientHello is read
	clientHandshake
	dtlsHandshake
	peerCall
	peerHandshake
	relayedPacket // at either end of a media stream
	storeCall
	jsonByte // a byte that is encoded or decoded for a peer or the store

	workUnitCount
)

// unitCosts has the CPU time of each unit on one core of an AMD EPYC. The flag -calibrate measures those of the agent and
// the replicas again. journal/decisions/overload-model.md has the method, and the benchmarks for the drivers' work.
var unitCosts = [workUnitCount]struct {
	name        string
	nanoseconds float64
}{
	agentStep:        {"agent: steps", 35_000},
	agentInput:       {"agent: inputs", 600},
	agentEffect:      {"agent: effects", 6_500},
	agentRecord:      {"agent: store records", 1_700},
	agentPeerByte:    {"agent: peer bytes", 1.5},
	replicaStep:      {"replica: steps", 2_900},
	replicaTransport: {"replica: transports visited", 450},
	replicaInput:     {"replica: inputs", 800},
	replicaSend:      {"replica: messages sent", 1_400},
	replicaSDPByte:   {"replica: SDP bytes", 19},
	replicaLogByte:   {"replica: log bytes", 53},
	clientMessage:    {"driver: client messages", 15_000},
	clientAccept:     {"driver: client connections", 60_000},
	clientHandshake:  {"driver: client TLS handshakes", 750_000},
	dtlsHandshake:    {"driver: DTLS handshakes", 1_000_000},
	peerCall:         {"driver: peer calls", 37_000},
	peerHandshake:    {"driver: peer TLS handshakes", 750_000},
	relayedPacket:    {"driver: relayed packets", 15_000},
	storeCall:        {"driver: store calls", 43_000},
	jsonByte:         {"driver: JSON bytes", 10},
}

// work has a count for each workUnit.
type work [workUnitCount]int

func (u workUnit) getCost(count int) time.Duration {
	return time.Duration(float64(count) * unitCosts[u].nanoseconds)
}

func (w *work) getCost() (cost time.Duration) {
	for unit, count := range w {
		cost += workUnit(unit).getCost(count)
	}
	return cost
}

func (w *work) add(other *work) {
	for unit, count := range other {
		w[unit] += count
	}
}

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// countJSONBytes returns the size of value on the wire.
func countJSONBytes(value any) int {
	var counter byteCounter
	if err := json.NewEncoder(&counter).Encode(value); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return int(counter)
}
