package checker

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// standbyLink is a member's passive link.
type standbyLink struct {
	node       protocol.Node
	generation uint64
	sections   []section
	offerIDs   [sideCount]uint64
	// isActive tells that the member sends on it.
	isActive bool
}

// linkAll gives every member a negotiated link to the next owner, and lets its transport connect.
func (b *builder) linkAll() {
	for _, m := range b.members {
		m.openLink()
		m.negotiateLink(clientSide, true)
		m.negotiateLink(serverSide, true)
	}
	b.advance(2 * time.Second)
}

func (m *member) openLink() {
	link := &standbyLink{node: m.getNextNode(), generation: m.generation + 1}
	m.standby = link
	m.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Link: &protocol.Link{URL: link.node.URL}}})
	m.sendOnLink(protocol.ClientMessage{Hello: &protocol.Hello{Generation: link.generation, Passive: true, Resume: &protocol.Resume{Room: roomName}}})
	m.receiveOnLink(protocol.ServerMessage{Welcome: m.createLinkWelcome()})
}

func (m *member) createLinkWelcome() *protocol.Welcome {
	return &protocol.Welcome{
		Room: roomName, RoomInstance: roomInstance, Identity: m.identity, SessionID: m.sessionID,
		TransportID: m.standby.generation, Node: m.standby.node, Sequence: m.getSequence(),
	}
}

func (m *member) sendOnLink(message protocol.ClientMessage) {
	m.record.RecordSent(m.standby.generation, m.standby.node.URL, message)
}

func (m *member) receiveOnLink(message protocol.ServerMessage) {
	m.record.RecordReceived(m.standby.generation, m.standby.node.URL, message)
}

// negotiateLink offers the intent of offerer on the passive link, for which the SDK reports no transitions.
func (m *member) negotiateLink(offerer side, isAnswered bool) {
	linked := &member{builder: m.builder, identity: m.identity, sections: m.standby.sections, offerIDs: m.standby.offerIDs}
	if !linked.updateSections(offerer) {
		return
	}
	record := func(sender side, message *protocol.Negotiation) {
		if sender == clientSide {
			m.sendOnLink(protocol.ClientMessage{Negotiation: message})
		} else {
			m.receiveOnLink(protocol.ServerMessage{Negotiation: message})
		}
	}
	record(offerer, linked.createOffer(offerer))
	if isAnswered {
		record(offerer.getPeer(), linked.createAnswer(offerer.getPeer()))
	}
	m.standby.sections, m.standby.offerIDs = linked.sections, linked.offerIDs
}

// crashOwner kills the owner, which the SDK does not report as reconnecting.
func (b *builder) crashOwner() {
	b.recorder.StartFault(history.Fault{Action: history.KillNode, Node: b.node.Name})
	for _, m := range b.members {
		m.record.RecordDisconnected(m.generation)
		m.isConnected = false
	}
}

func (b *builder) activateAll() {
	for _, m := range b.members {
		m.record.RecordActivated(m.standby.generation, m.standby.node.URL, protocol.Activation{Epoch: b.epoch, Number: 1})
		m.standby.isActive = true
	}
	b.setKeyframeRequests(true)
}

func (b *builder) promoteAll() {
	b.changeOwner()
	for _, m := range b.members {
		welcome, link := m.createLinkWelcome(), m.standby
		m.generation, m.transportID, m.transportEpoch, m.sections, m.offerIDs = link.generation, link.generation, b.epoch, link.sections, link.offerIDs
		m.standby, m.isConnected = nil, true
		m.receive(protocol.ServerMessage{Welcome: welcome})
		m.record.RecordAttached(m.generation, b.epoch, *welcome)
		m.deliverEvents()
	}
}

// stopStore pauses two of the three members.
func (b *builder) stopStore() (end func()) {
	endFirst, endSecond := b.pauseStoreMember("store-0"), b.pauseStoreMember("store-1")
	return func() {
		endFirst()
		endSecond()
	}
}
