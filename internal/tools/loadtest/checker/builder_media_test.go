package checker

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// source generates the packets of one track. Each frame is one packet.
type source struct {
	number        uint64
	lastSent      history.Time
	needsKeyframe bool
	// height is that of the simulcast layer that the subscribers get, or 0.
	height int
	// editPacket, if set, changes each packet before it is recorded.
	editPacket func(*history.Packet)
}

// section is one media section of a member's transport.
type section struct {
	sender   side
	trackID  string
	isActive bool
}

// advance moves the clock while every unmuted track sends one packet per packetInterval.
func (b *builder) advance(duration time.Duration) {
	for range duration / packetInterval {
		b.now += packetInterval
		for _, publisher := range b.members {
			if participant := b.state[publisher.identity]; participant != nil && !publisher.hasEnded {
				for _, track := range participant.Tracks {
					publisher.sendPacket(track)
				}
			}
		}
	}
}

func (b *builder) setKeyframeRequests(needsKeyframe bool) {
	for _, source := range b.sources {
		source.needsKeyframe = needsKeyframe
	}
}

func (m *member) sendPacket(track protocol.Track) {
	if track.Muted {
		return
	}
	if m.sources[track.ID] == nil {
		m.sources[track.ID] = &source{needsKeyframe: true}
	}
	source := m.sources[track.ID]
	packet := history.Packet{Number: source.number, Sent: m.now, Keyframe: source.needsKeyframe && track.Kind != protocol.KindAudio, Count: 1}
	source.number, source.lastSent, source.needsKeyframe = source.number+1, packet.Sent, false
	if source.editPacket != nil {
		edited := packet // keeps packet off the heap
		source.editPacket(&edited)
		packet = edited
	}
	m.record.RecordPacketSent(track.ID, packet)
	for _, subscriber := range m.members {
		participant := m.state[subscriber.identity]
		node, isReachable := m.node, m.isConnected && subscriber.isConnected
		if m.standby != nil && m.standby.isActive {
			node, isReachable = m.standby.node, subscriber.standby != nil
		}
		if isReachable && subscriber.droppedTrackID != track.ID && !subscriber.selection.Excludes(track) &&
			participant != nil && isSubscribed(participant, m.state[m.identity], track.ID) && m.groups.receivesMedia(subscriber.identity, m.identity) {
			packet.Height = source.height
			subscriber.record.RecordPacketReceived(track.ID, node.Name, packet, m.now+subscriber.queueDelay)
		}
	}
}

// receiveNextPacket advances by one packet and delivers that of the track, subscribed or not.
func (m *member) receiveNextPacket(trackID string) {
	m.advance(packetInterval)
	m.record.RecordPacketReceived(trackID, m.node.Name, history.Packet{Number: m.sources[trackID].number - 1, Sent: m.now}, m.now)
}

func (b *builder) negotiateAll() {
	for _, m := range b.members {
		if m.isConnected && m.updateSections(clientSide) {
			m.sendOffer()
			m.receiveAnswer()
		}
		if m.isConnected && m.updateSections(serverSide) {
			m.receiveOffer()
			m.sendAnswer()
		}
	}
}

// updateSections applies the intent of sender and reports whether it needs an offer.
func (m *member) updateSections(sender side) bool {
	intent, previous := m.state.listTracks(m.identity, m.groups)[sender], slices.Clone(m.sections)
	intent = slices.DeleteFunc(intent, func(trackID string) bool {
		_, track := m.state.findTrack(trackID)
		return sender == serverSide && m.selection.Excludes(*track)
	})
	for i, existing := range m.sections {
		if existing.sender == sender {
			m.sections[i].isActive = slices.Contains(intent, existing.trackID)
		}
	}
	for _, trackID := range intent {
		if added := (section{sender, trackID, true}); !slices.Contains(m.sections, added) {
			m.sections = append(m.sections, added)
		}
	}
	return !slices.Equal(previous, m.sections)
}

func (m *member) formatSDP(author side) (sdp string, tracks map[string]string) {
	lines, tracks := []string{"v=0"}, map[string]string{}
	for mid, section := range m.sections {
		direction := history.Inactive
		if section.isActive && section.sender == author {
			direction, tracks[strconv.Itoa(mid)] = history.SendOnly, section.trackID
		} else if section.isActive {
			direction = history.ReceiveOnly
		}
		lines = append(lines, "m=audio 9 UDP/TLS/RTP/SAVPF 111", fmt.Sprint("a=mid:", mid), "a="+direction)
	}
	return strings.Join(lines, "\r\n"), tracks
}

func (m *member) createOffer(author side) *protocol.Negotiation {
	m.offerIDs[author]++
	offer := &protocol.Offer{ID: m.offerIDs[author]}
	offer.SDP, offer.Tracks = m.formatSDP(author)
	return &protocol.Negotiation{Offer: offer}
}

func (m *member) createAnswer(author side) *protocol.Negotiation {
	sdp, _ := m.formatSDP(author)
	return &protocol.Negotiation{Reply: &protocol.OfferReply{OfferID: m.offerIDs[author.getPeer()], Outcome: protocol.OfferAnswered, SDP: sdp}}
}

func (m *member) recordTransition(from, operation, to string) {
	transition := history.Transition{TransportID: m.transportID, From: from, Operation: operation, To: to, OfferID: m.offerIDs[clientSide]}
	if operation == operationRollback {
		transition.Cause = protocol.OfferCollided
	}
	m.record.RecordTransition(transition)
}

func (m *member) recordAnswer(from, operation string, isSettled bool) {
	m.record.RecordTransition(history.Transition{TransportID: m.transportID, From: from, Operation: operation, To: "stable", Settled: isSettled})
}

func (m *member) sendOffer() {
	m.recordTransition("stable", "local-offer", "have-local-offer")
	m.send(protocol.ClientMessage{Negotiation: m.createOffer(clientSide)})
}

func (m *member) receiveAnswer() {
	m.receive(protocol.ServerMessage{Negotiation: m.createAnswer(serverSide)})
	m.recordAnswer("have-local-offer", "remote-answer", true)
}

func (m *member) receiveAnswerAndOfferAgain() {
	m.receive(protocol.ServerMessage{Negotiation: m.createAnswer(serverSide)})
	m.recordAnswer("have-local-offer", "remote-answer", false)
	m.sendOffer()
}

func (m *member) receiveOffer() {
	m.receive(protocol.ServerMessage{Negotiation: m.createOffer(serverSide)})
}

// sendAnswer carries the client's next offer if its intent has changed.
func (m *member) sendAnswer() {
	m.recordTransition("stable", "remote-offer", "have-remote-offer")
	message := m.createAnswer(clientSide)
	needsOffer := m.updateSections(clientSide)
	m.recordAnswer("have-remote-offer", "local-answer", !needsOffer)
	if needsOffer {
		m.recordTransition("stable", "local-offer", "have-local-offer")
		message.Offer = m.createOffer(clientSide).Offer
	}
	m.send(protocol.ClientMessage{Negotiation: message})
}

// crossOffers makes alice's offer of "music" cross the server's offer of bob's "piano".
func (b *builder) crossOffers() {
	b.bob.saveChange(protocol.ActionPublish, "piano")
	b.alice.saveChange(protocol.ActionPublish, "music")
	b.alice.isConnected = false
	b.negotiateAll()
	b.alice.isConnected = true
	stable := slices.Clone(b.alice.sections)
	b.alice.updateSections(clientSide)
	b.alice.sendOffer()
	b.alice.sections = stable
	b.alice.updateSections(serverSide)
	b.alice.receiveOffer()
}

func (m *member) receiveCollided() {
	reply := &protocol.OfferReply{OfferID: m.offerIDs[clientSide], Outcome: protocol.OfferCollided}
	m.receive(protocol.ServerMessage{Negotiation: &protocol.Negotiation{Reply: reply}})
}

func (m *member) rollBackOffer() {
	m.recordTransition("have-local-offer", "rollback", "stable")
	m.receiveCollided()
}

// resolveCollision rolls back and answers. The server answers the next offer after delay.
func (m *member) resolveCollision(delay time.Duration) {
	m.rollBackOffer()
	m.sendAnswer()
	m.advance(delay)
	m.receiveAnswer()
}

// delayNextOffer rolls back and answers, but offers its intent again only after delay.
func (m *member) delayNextOffer(delay time.Duration) {
	m.rollBackOffer()
	m.sendAnswerWithoutOffer()
	m.advance(delay)
	m.negotiateAll()
}

func (m *member) sendAnswerWithoutOffer() {
	m.recordTransition("stable", "remote-offer", "have-remote-offer")
	m.recordAnswer("have-remote-offer", "local-answer", true)
	m.send(protocol.ClientMessage{Negotiation: m.createAnswer(clientSide)})
}
