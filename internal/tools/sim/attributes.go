package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const recorderIdentity = "recorder"

// RunWithAttributes is RunWithMessages in a finalized cluster, in which clients and the backend also change attributes,
// and hidden recorders keep joining.
func RunWithAttributes(seed uint64, trace io.Writer) Result {
	return runSeed(seed, trace, func(sim *simulation, phase time.Duration) time.Duration {
		sim.messages = &messageOracle{simulation: sim, finalizedAt: -maxFinalizationDelay, sent: map[string]*sentMessage{}}
		sim.messages.attributes = &attributeOracle{simulation: sim, sequenceBySlide: map[string]uint64{}}
		sim.repeatWithClient(300*time.Millisecond, (*client).changeAttributes)
		sim.repeatWithClient(4*time.Second, func(c *client) { sim.startClient(c.claims.Room, recorderIdentity) })
		sim.scheduleMessagesAndFaults(phase)
		return phase
	})
}

// addAttributeClaims changes nothing in any other kind of run.
func (c *client) addAttributeClaims(join *protocol.Join) {
	switch {
	case c.simulation.messages.getAttributeOracle() == nil:
	case c.claims.Identity == recorderIdentity:
		c.claims.Kind, c.claims.Grants = protocol.ParticipantRecorder, protocol.Grants{Subscribe: true}
		join.Tracks, c.trackIDs = nil, nil
	default:
		c.claims.Attributes, c.claims.Record = protocol.Attributes{"role": c.String()}, true
		c.claims.Grants.Attributes = protocol.AttributeGrants{Own: []string{"hand", protocol.NameKey}, Others: []string{"hand"}, Room: []string{"slide"}}
	}
}

// changeAttributes gives each change of the room's slide its own value.
func (c *client) changeAttributes() {
	sim := c.simulation
	if !c.canSendData() {
		return
	}
	own := func(values protocol.Attributes) map[string]protocol.Attributes {
		return map[string]protocol.Attributes{c.claims.Identity: values}
	}
	slide := protocol.Attributes{"slide": fmt.Sprint(sim.random.Uint64())}
	other := drawItem(sim, []string{"student-0", "student-1", "student-2", recorderIdentity})
	change := drawItem(sim, []protocol.AttributeChange{
		{Participants: own(protocol.Attributes{"hand": "up"})},
		{Participants: own(protocol.Attributes{"hand": "", protocol.NameKey: slide["slide"]})},
		{Participants: own(protocol.Attributes{"hand": "up", "role": "tutor"})},
		{Room: slide, Participants: map[string]protocol.Attributes{other: {"hand": "up"}}},
		{Room: slide, Participants: map[string]protocol.Attributes{other: {"hand": ""}}},
	})
	if sim.random.IntN(8) == 0 {
		sim.startModeration(c.claims.Room, room.Moderation{Action: room.ModerationSetAttributes, Attributes: &protocol.AttributeChange{Room: slide}})
	} else {
		c.step(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionSetAttributes, Attributes: &change}})
	}
}
