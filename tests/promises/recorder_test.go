package promises_test

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// sessionRecorder writes the history of one session from the SDK's callbacks.
type sessionRecorder struct {
	*history.Client
	run         *run
	participant *participant
	// keyframes has the first payload of each keyframe.
	keyframes sync.Map
	// session is nil until Join has returned it.
	session atomic.Pointer[client.Session]
}

// newConfig returns the callbacks that record a session. onWelcome gets each welcome that the SDK accepts,
// and onStandby the URL of each standby that an owner names in a heartbeat.
func (r *sessionRecorder) newConfig(onWelcome func(protocol.Welcome), onStandby func(url string)) client.Config {
	return client.Config{
		OnEvent: r.recordEvent, OnStateChange: r.recordState, OnPacket: r.recordPacket,
		Trace: &client.Trace{
			Sent: func(generation uint64, url string, message protocol.ClientMessage) {
				r.RecordSent(generation, url, message)
				r.run.capture.countBallot(r, message.Vote, true)
			},
			Closed: r.RecordDisconnected, Activated: r.RecordActivated, Requested: r.RecordRequested, Completed: r.RecordCompleted,
			Received: func(generation uint64, url string, message protocol.ServerMessage) {
				r.RecordReceived(generation, url, message)
				r.run.capture.countBallot(r, message.Ballot, false)
				if heartbeat := message.Heartbeat; heartbeat != nil && heartbeat.Link != nil {
					onStandby(heartbeat.Link.URL)
				}
			},
			Attached: func(generation uint64, epoch int64, welcome protocol.Welcome) {
				r.RecordAttached(generation, epoch, welcome)
				onWelcome(welcome)
			},
			Transition: func(step client.SignalingTransition) { r.RecordTransition(history.Transition(step)) },
			Moved:      r.RecordMoved,
			Duplicate:  r.run.recorder.RecordFilteredDuplicate,
		},
	}
}

func (r *sessionRecorder) recordEvent(event protocol.Event) {
	r.RecordApplied(event)
	r.participant.room.permissions.addEvent(event, r.run.readClock())
}

func (r *sessionRecorder) recordState(state client.State) {
	var reason error
	if session := r.session.Load(); session != nil && state == client.StateEnded {
		reason = session.Err()
	}
	r.RecordState(history.State(state), reason)
}

// isOtherLayer reports whether the session has received this keyframe in the other layer, as it does when a node switches layers there.
func (r *sessionRecorder) isOtherLayer(keyframe client.Packet, number uint64) bool {
	payload := string(keyframe.RTP.Payload)
	firstPayload, _ := r.keyframes.LoadOrStore(fmt.Sprint(keyframe.TrackID, number), payload)
	return firstPayload != payload
}

func (r *sessionRecorder) recordPacket(received client.Packet) {
	packet, err := parsePayload(received.TrackID, received.RTP.Payload)
	if publisher := r.run.capture.getPublisher(received.TrackID); err == nil && publisher != received.Identity {
		err = fmt.Errorf("a packet of %s has the identity %q", publisher, received.Identity)
	}
	if err != nil {
		r.RecordCorruptPacket(received.TrackID, err)
		return
	}
	if *usesSimulcast && packet.Keyframe && r.isOtherLayer(received, packet.Number) {
		return
	}
	r.run.recordings.addDelivery(received.TrackID, r.participant.room, payloadSuffix{packet.Number, packet.Sent})
	packet.RTP = history.RTPPosition{SequenceNumber: received.RTP.SequenceNumber, Timestamp: received.RTP.Timestamp}
	r.RecordPacketReceived(received.TrackID, received.Node, packet, r.run.readClock())
}
