package checker

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	roomName       = "algebra"
	roomInstance   = 7
	packetInterval = 100 * time.Millisecond
)

// builder records the history of a correct cluster with one room, on a virtual clock. A test makes it
// incorrect by changing its fields or by recording directly.
type builder struct {
	t         testing.TB
	directory string
	recorder  *history.Recorder
	now       history.Time

	epoch    int64
	node     protocol.Node
	events   []protocol.Event
	state    roster
	members  []*member
	roomInfo protocol.RoomInfo
	groups   assignment
	// hiddenParticipants are only in the audit.
	hiddenParticipants []protocol.Participant
	sources            map[string]*source

	// alice publishes "microphone" and "camera", and bob publishes "voice".
	alice, bob *member
}

// member is one client of a builder.
type member struct {
	*builder
	record              *history.Client
	identity, sessionID string

	generation, transportID, requestID, appliedSequence uint64
	transportEpoch                                      int64
	isConnected, hasEnded                               bool
	// hasInvertedAudience makes the cluster send this client exactly the messages that are not for it.
	hasInvertedAudience bool
	// droppedTrackID names a track whose packets do not reach this client.
	droppedTrackID string
	// selection limits the tracks that this client negotiates and receives.
	selection protocol.Selection
	// queueDelay is added to the arrival times of its packets.
	queueDelay time.Duration
	sections   []section
	// standby is nil unless the member has a passive link.
	standby  *standbyLink
	offerIDs [sideCount]uint64
}

// newBuilder returns a room in which alice and bob have exchanged media for 3 s of the measured phase.
func newBuilder(t testing.TB) *builder {
	return newBuilderWithSettings(t, history.Settings{})
}

func newBuilderWithSettings(t testing.TB, settings history.Settings) *builder {
	settings.ResumeWindow, settings.StoreMemberCount = 30*time.Second, 3
	b := &builder{t: t, directory: t.TempDir(), state: roster{}, sources: map[string]*source{}}
	var err error
	b.recorder, err = history.CreateWithClock(b.directory, settings, func() history.Time {
		b.now += time.Microsecond
		return b.now
	})
	require.NoError(t, err)
	b.changeOwner()
	b.alice = b.join(history.ClientInfo{Identity: "alice"},
		protocol.Track{ID: "microphone", Kind: protocol.KindAudio}, protocol.Track{ID: "camera", Kind: protocol.KindVideo})
	b.bob = b.join(history.ClientInfo{Identity: "bob"}, protocol.Track{ID: "voice", Kind: protocol.KindAudio})
	b.recorder.MarkPhase(history.MeasureStart)
	b.advance(3 * time.Second)
	return b
}

func (b *builder) changeOwner() {
	b.node = b.getNextNode()
	b.epoch++
}

func (b *builder) getNextNode() protocol.Node {
	return protocol.Node{Name: fmt.Sprintf("node-%d", b.epoch), Incarnation: fmt.Sprintf("incarnation-%d", b.epoch), URL: fmt.Sprintf("ws://node-%d", b.epoch)}
}

// killOwner disconnects everyone. The caller resumes them.
func (b *builder) killOwner() {
	b.recorder.StartFault(history.Fault{Action: history.KillNode, Node: b.node.Name})
	b.moveRoom()
}

func (b *builder) pauseStoreMember(name string) (end func()) {
	return b.recorder.StartFault(history.Fault{Action: history.PauseStoreMember, StoreMember: name})
}

func (b *builder) moveRoom() {
	for _, m := range b.members {
		m.closeConnection()
	}
	b.changeOwner()
}

func (b *builder) resumeAll() {
	for _, m := range b.members {
		m.resume()
	}
}

// commit appends event to the log and delivers it to the connected clients.
func (b *builder) commit(event protocol.Event) uint64 {
	event.Sequence, event.Epoch = b.getSequence()+1, b.epoch
	b.events = append(b.events, event)
	_ = b.state.applyEvent(&event) // some tests commit impossible events
	for _, m := range b.members {
		m.deliverEvents()
	}
	return event.Sequence
}

// dropLastEvent makes the cluster lose its last commit.
func (b *builder) dropLastEvent() {
	b.events, b.state = b.events[:len(b.events)-1], roster{}
	for _, event := range b.events {
		require.NoError(b.t, b.state.applyEvent(&event))
	}
}

func (b *builder) getSequence() uint64 {
	return uint64(len(b.events))
}

func (b *builder) listParticipants() (participants []protocol.Participant) {
	for _, identity := range slices.Sorted(maps.Keys(b.state)) {
		participants = append(participants, *b.state[identity])
	}
	return participants
}

func (b *builder) startJoin(info history.ClientInfo) *member {
	m := &member{builder: b, record: b.recorder.AddClient(roomName, info), identity: info.Identity}
	m.sessionID = fmt.Sprintf("session-%d", b.now)
	m.record.RecordJoinCall()
	m.sendHello(protocol.Hello{Join: &protocol.Join{}})
	return m
}

func (b *builder) join(info history.ClientInfo, tracks ...protocol.Track) *member {
	m := b.startJoin(info)
	eventType := protocol.EventJoined
	if b.state[m.identity] != nil {
		eventType = protocol.EventReplaced
	}
	m.appliedSequence = b.commit(protocol.Event{Type: eventType, Identity: m.identity, Participant: &protocol.Participant{
		Identity: m.identity, SessionID: m.sessionID, Presence: protocol.PresenceConnected, Tracks: tracks, AutoSubscribe: !info.Observer,
	}})
	b.members = append(b.members, m)
	m.attach(b.listParticipants())
	m.record.RecordJoinReturn(nil)
	b.negotiateAll()
	return m
}

// runQuietPeriod ends with the final rosters.
func (b *builder) runQuietPeriod() {
	b.recorder.MarkPhase(history.MeasureEnd)
	b.recorder.MarkPhase(history.QuietStart)
	b.advance(history.MinQuietPeriod + time.Second)
	b.recorder.MarkPhase(history.QuietEnd)
	for _, m := range b.members {
		if !m.hasEnded {
			m.record.RecordRoster(b.listParticipants())
		}
	}
}

func (b *builder) auditAndClose() {
	b.join(history.ClientInfo{Identity: "observer", Observer: true}).record.RecordRoster(b.listParticipants())
	b.recorder.RecordAudit(roomName, history.Audit{
		Instance: roomInstance, Sequence: b.getSequence(), Participants: append(b.listParticipants(), b.hiddenParticipants...),
		Room: b.roomInfo, Events: b.events[len(b.events)-1:],
	})
	require.NoError(b.t, b.recorder.Close())
}

func (b *builder) checkHistory() Result {
	result, err := Check(b.directory)
	require.NoError(b.t, err)
	return result
}

// finishRun ends the run and checks it.
func (b *builder) finishRun() Result {
	b.runQuietPeriod()
	b.auditAndClose()
	return b.checkHistory()
}

func (m *member) send(message protocol.ClientMessage) {
	m.record.RecordSent(m.generation, "ws://"+m.node.Name, message)
}

func (m *member) receive(message protocol.ServerMessage) {
	message.Epoch = m.epoch
	m.record.RecordReceived(m.generation, "", message)
}

func (m *member) sendHello(hello protocol.Hello) {
	m.generation++
	hello.Generation = m.generation
	m.send(protocol.ClientMessage{Hello: &hello})
}

// attach keeps the transport if the epoch is the same.
func (m *member) attach(participants []protocol.Participant) {
	if m.transportEpoch != m.epoch {
		m.transportID, m.transportEpoch, m.sections, m.offerIDs = m.generation, m.epoch, nil, [sideCount]uint64{}
	}
	welcome := protocol.Welcome{
		Room: roomName, RoomInstance: roomInstance, Identity: m.identity, SessionID: m.sessionID,
		TransportID: m.transportID, Node: m.node, Sequence: m.getSequence(), Participants: participants, RoomInfo: m.roomInfo, Grants: memberGrants,
	}
	m.receive(protocol.ServerMessage{Welcome: &welcome})
	m.record.RecordAttached(m.generation, m.epoch, welcome)
	m.record.RecordDisconnected(m.generation - 1)
	m.record.RecordState(history.StateConnected, nil)
	m.isConnected = true
	m.setKeyframeRequests(true)
}

func (m *member) closeConnection() {
	m.record.RecordDisconnected(m.generation)
	m.record.RecordState(history.StateReconnecting, nil)
	m.isConnected = false
}

// goOffline starts a client fault. The caller ends it.
func (m *member) goOffline() (end func()) {
	end = m.record.StartFault(history.DisconnectClients)
	m.closeConnection()
	return end
}

// stayOffline runs a client fault in which the owner marks the client as reconnecting.
func (m *member) stayOffline(duration time.Duration) {
	end := m.goOffline()
	m.setPresence(protocol.PresenceReconnecting)
	m.advance(duration)
	end()
}

// expire runs a client fault of the given duration, in which the session expires after expiryDelay.
func (m *member) expire(expiryDelay, duration time.Duration) {
	end := m.goOffline()
	m.setPresence(protocol.PresenceReconnecting)
	m.advance(expiryDelay)
	m.commitExpiry()
	m.advance(duration - expiryDelay)
	end()
}

func (m *member) commitExpiry() {
	m.commit(protocol.Event{Type: protocol.EventLeft, Identity: m.identity, Reason: protocol.CodeSessionExpired})
	m.negotiateAll()
}

func (m *member) setPresence(presence protocol.Presence) {
	m.commit(protocol.Event{Type: protocol.EventPresence, Identity: m.identity, Presence: presence})
}

func (m *member) sendResume() {
	m.sendHello(protocol.Hello{Resume: &protocol.Resume{Room: roomName, Sequence: m.appliedSequence}})
}

// reattach is resume without the presence event.
func (m *member) reattach() {
	m.sendResume()
	m.attach(nil)
	m.deliverEvents()
	m.negotiateAll()
}

func (m *member) resume() {
	m.reattach()
	if m.state[m.identity].Presence != protocol.PresenceConnected {
		m.setPresence(protocol.PresenceConnected)
	}
}

func (m *member) refuseResume(code protocol.ErrorCode) {
	m.sendResume()
	m.endSession(code)
}

func (m *member) endSession(code protocol.ErrorCode) {
	m.receive(protocol.ServerMessage{Error: &protocol.Error{Code: code}})
	m.record.RecordState(history.StateEnded, &protocol.Error{Code: code})
	m.isConnected, m.hasEnded = false, true
}

func (m *member) deliverEvents() {
	for m.isConnected && m.appliedSequence < m.getSequence() {
		event := m.redactEvent(m.events[m.appliedSequence])
		m.receive(protocol.ServerMessage{Events: []protocol.Event{event}})
		m.record.RecordApplied(event)
		m.appliedSequence++
	}
}

// sendRequest publishes an audio track if action is ActionPublish.
func (m *member) sendRequest(action protocol.Action, trackID string) protocol.Request {
	m.requestID++
	request := protocol.Request{ID: m.requestID, Action: action, TrackID: trackID}
	if action == protocol.ActionPublish {
		request.TrackID, request.Track = "", &protocol.Track{ID: trackID, Kind: protocol.KindAudio}
	}
	m.record.RecordRequested(request)
	m.send(protocol.ClientMessage{Request: &request})
	return request
}

func (m *member) commitRequest(request protocol.Request) protocol.Outcome {
	event := protocol.Event{Type: eventTypesByAction[request.Action], Identity: m.identity, RequestID: request.ID, Track: request.Track, TrackID: request.TrackID}
	if request.Action == protocol.ActionLeave {
		event.Reason = protocol.CodeSessionLeft
	}
	return protocol.Outcome{RequestID: request.ID, Sequence: m.commit(event)}
}

func (m *member) completeRequest(outcome protocol.Outcome) {
	m.receive(protocol.ServerMessage{Outcome: &outcome})
	m.record.RecordCompleted(outcome)
}

func (m *member) refuseRequest(request protocol.Request, code protocol.ErrorCode) {
	m.completeRequest(protocol.Outcome{RequestID: request.ID, Error: &protocol.Error{Code: code}})
}

// saveChange is makeChange without the negotiation.
func (m *member) saveChange(action protocol.Action, trackID string) {
	m.completeRequest(m.commitRequest(m.sendRequest(action, trackID)))
}

func (m *member) makeChange(action protocol.Action, trackID string) {
	m.saveChange(action, trackID)
	m.negotiateAll()
	m.setKeyframeRequests(true)
}

func (m *member) leave() {
	m.record.RecordLeaveCall()
	m.saveChange(protocol.ActionLeave, "")
	m.endSession(protocol.CodeSessionLeft)
	m.negotiateAll()
}
