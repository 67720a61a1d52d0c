package transport

import (
	"encoding/binary"
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// controllerHarness is a Controller and a browser whose pairs are named by their ports.
type controllerHarness struct {
	t          *testing.T
	controller Controller[netip.AddrPort]
	config     ControllerConfig
	now        time.Time
	// silentPorts do not answer.
	silentPorts map[uint16]bool
	// The following fields describe the checks of the last call of runFor.
	checkCounts map[uint16]int
	nominations map[uint16]uint32
	bestPort    uint16
}

func newControllerHarness(t *testing.T, isPassive bool) *controllerHarness {
	h := &controllerHarness{t: t, now: startTime, silentPorts: map[uint16]bool{}}
	h.config = ControllerConfig{LocalUfrag: "node", Remote: table.Credentials{Ufrag: "browser", Password: "secret"}, IsPassive: isPassive}
	h.controller.Configure(h.now, h.config)
	return h
}

func (h *controllerHarness) deliverCheck(port uint16, route Route, check Check) {
	if check.username == nil {
		check.username = []byte(h.config.LocalUfrag + ":" + h.config.Remote.Ufrag)
	}
	h.controller.ReceiveCheck(h.now, createAddress(port), route, check)
}

// runFor calls the Controller only at the times that it returns.
func (h *controllerHarness) runFor(duration time.Duration) {
	h.checkCounts, h.nominations = map[uint16]int{}, map[uint16]uint32{}
	for end := h.now.Add(duration); h.now.Before(end); {
		responses := map[netip.AddrPort][]byte{}
		var destinations []netip.AddrPort
		nextAt := h.controller.SendChecks(h.now, func(destination netip.AddrPort, request []byte, _ bool) {
			responses[destination], destinations = h.answerCheck(destination, request), append(destinations, destination)
		})
		for _, source := range destinations {
			if !h.silentPorts[source.Port()] {
				_, isBest, err := h.controller.ReceiveResponse(h.now, source, responses[source])
				if require.NoError(h.t, err); isBest {
					h.bestPort = source.Port()
				}
			}
		}
		if h.now = nextAt; nextAt.IsZero() || nextAt.After(end) {
			h.now = end
		}
	}
}

func (h *controllerHarness) answerCheck(destination netip.AddrPort, request []byte) []byte {
	var responder Responder
	_, _, err := responder.ParseRequest(request)
	require.NoError(h.t, err)
	check, response, err := responder.AnswerRequest("secret", destination)
	require.NoError(h.t, err)
	tieBreaker, _ := responder.request.Attributes.Get(stun.AttrICEControlling)
	require.Equal(h.t, uint64(math.MaxUint64), binary.BigEndian.Uint64(tieBreaker.Value))
	require.Equal(h.t, check.nomination != 0, check.isNomination)
	h.checkCounts[destination.Port()]++
	h.nominations[destination.Port()] = check.nomination
	return response
}

func TestControllerRanksRoutesNetworksAndRestarts(t *testing.T) {
	h := newControllerHarness(t, false)
	const relayed, tcp, cellular, wifi, restarted = 1, 2, 3, 4, 5
	h.deliverCheck(relayed, RelayRoute, Check{})
	h.deliverCheck(tcp, TCPRoute, Check{})
	h.deliverCheck(cellular, UDPRoute, Check{networkCost: 900})
	h.deliverCheck(wifi, UDPRoute, Check{networkCost: 10})
	h.runFor(time.Minute)
	require.Equal(t, map[uint16]int{relayed: 1, tcp: 1, cellular: 1, wifi: 1}, h.checkCounts)
	first := h.nominations
	require.IsIncreasing(t, []uint32{0, first[relayed], first[tcp], first[cellular], first[wifi]})
	require.EqualValues(t, wifi, h.bestPort)

	h.config.LocalUfrag, h.config.Remote.Ufrag = "node2", "browser2"
	h.controller.Configure(h.now, h.config)
	h.deliverCheck(6, UDPRoute, Check{username: []byte("node:browser2")})
	h.deliverCheck(restarted, TCPRoute, Check{})
	h.runFor(time.Minute)
	require.Equal(t, map[uint16]int{restarted: 1}, h.checkCounts, "only a pair with the current credentials is nominated")
	require.Greater(t, h.nominations[restarted], first[wifi])
	require.EqualValues(t, restarted, h.bestPort)
}

func TestControllerAnswersARoleConflictWithANomination(t *testing.T) {
	h := newControllerHarness(t, false)
	h.deliverCheck(1, UDPRoute, Check{})
	h.runFor(time.Second)
	h.deliverCheck(1, UDPRoute, Check{})
	h.runFor(time.Second)
	require.Empty(t, h.checkCounts)
	h.deliverCheck(1, UDPRoute, Check{isControlling: true})
	h.runFor(time.Second)
	require.Equal(t, 1, h.checkCounts[1])
}

func TestControllerBoundsTheChecksOfASilentPair(t *testing.T) {
	h := newControllerHarness(t, false)
	h.silentPorts[1] = true
	h.deliverCheck(1, UDPRoute, Check{})
	h.runFor(100 * time.Millisecond)
	require.Equal(t, 4, h.checkCounts[1])
	h.runFor(time.Hour)
	require.Equal(t, 32, h.checkCounts[1])
}

func TestPassiveControllerKeepsTheBestPairAndOutranksThePreviousNode(t *testing.T) {
	const wifi, cellular = 1, 2
	previous, h := newControllerHarness(t, false), newControllerHarness(t, true)
	for i := range maxGeneration + 10 {
		previous.config.LocalUfrag = string(rune('a' + i%2))
		previous.controller.Configure(previous.now, previous.config)
	}
	previous.deliverCheck(wifi, UDPRoute, Check{})
	previous.runFor(time.Second)

	h.deliverCheck(wifi, UDPRoute, Check{})
	h.deliverCheck(cellular, UDPRoute, Check{networkCost: 900})
	h.runFor(time.Second)
	h.runFor(10 * time.Second)
	require.Equal(t, map[uint16]int{wifi: 10}, h.checkCounts)
	require.Zero(t, h.nominations[wifi])
	h.silentPorts[wifi] = true
	h.runFor(4 * time.Second)
	require.EqualValues(t, cellular, h.bestPort)

	h.config.IsPassive, h.config.MoveCount = false, 1
	h.controller.Configure(h.now, h.config)
	h.runFor(time.Millisecond)
	require.Greater(t, h.nominations[cellular], previous.nominations[wifi])
	require.Greater(t, h.nominations[wifi], h.nominations[cellular])
}

func TestControllerNominatesAPairWhoseCheckHasOvertakenTheAnswer(t *testing.T) {
	h := newControllerHarness(t, false)
	h.deliverCheck(1, UDPRoute, Check{})
	h.runFor(time.Second)
	h.config.LocalUfrag = "node2"
	h.controller.Configure(h.now, h.config)
	for port := range uint16(2) {
		h.deliverCheck(2+port, UDPRoute, Check{username: []byte("node2:browser2")})
	}
	h.runFor(time.Second)
	require.Empty(t, h.checkCounts)

	h.config.Remote.Ufrag = "browser2"
	h.controller.Configure(h.now, h.config)
	isNewBestByPort := map[uint16]bool{}
	h.controller.SendChecks(h.now, func(destination netip.AddrPort, _ []byte, isNewBest bool) {
		isNewBestByPort[destination.Port()] = isNewBest
	})
	require.Equal(t, map[uint16]bool{2: true, 3: false}, isNewBestByPort)
}
