package clients_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// stopModel is what a user has asked for.
type stopModel struct {
	isMuted, isUnpublished, isUnsubscribed, hasLeft, isClosed bool
}

func (m stopModel) isStopped() bool   { return m.hasLeft || m.isClosed }
func (m stopModel) isSending() bool   { return !m.isStopped() && !m.isMuted && !m.isUnpublished }
func (m stopModel) isReceiving() bool { return !m.isStopped() && !m.isUnsubscribed }

// stoppingStudent publishes a microphone and subscribes to the tutor's. Its identity lists its operations.
type stoppingStudent struct {
	*participant
	identity, tutorTrackID string
	model                  stopModel
	leaveRequested         chan struct{}
}

// stopSequences has every way to stop: alone, after what it supersedes, and before what must not undo it.
var stopSequences = []string{
	"mute unmute unsubscribe subscribe", "mute", "unpublish", "unsubscribe", "leave", "close",
	"mute unmute mute", "unsubscribe subscribe unsubscribe", "mute unmute leave",
	"leave unmute subscribe", "close unmute subscribe leave",
}

// sessionStates put the students in a state, and return the function that ends it.
var sessionStates = map[string]func(*testCluster, []*stoppingStudent) (restore func()){
	"connected": func(*testCluster, []*stoppingStudent) func() { return func() {} },
	"offline": func(_ *testCluster, students []*stoppingStudent) func() {
		for _, student := range students {
			student.Link.Block()
		}
		waitUntilReconnecting(students)
		return func() {
			for _, student := range students {
				student.Link.Unblock()
			}
		}
	},
	"media without signaling": func(c *testCluster, students []*stoppingStudent) func() {
		for _, student := range students {
			student.BlockSignaling(c.Nodes...)
		}
		waitUntilReconnecting(students)
		return func() {
			for _, student := range students {
				student.UnblockSignaling(c.Nodes...)
			}
		}
	},
	"store outage": func(c *testCluster, _ []*stoppingStudent) func() {
		c.Members[0].Pause()
		return c.Members[0].Resume
	},
	"failover": func(c *testCluster, _ []*stoppingStudent) func() {
		c.Nodes[0].Kill()
		return func() {}
	},
}

func waitUntilReconnecting(students []*stoppingStudent) {
	for _, student := range students {
		student.WaitForState(client.StateReconnecting)
	}
}

func TestEveryStopTakesEffectInEveryState(t *testing.T) {
	t.Parallel()
	for name, enterState := range sessionStates {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			tutor := c.newParticipant("tutor")
			tutor.config.ManualSubscribe = true
			tutor.joinRoom()
			var students []*stoppingStudent
			for _, sequence := range stopSequences {
				students = append(students, c.joinStoppingStudent(sequence, tutor))
			}

			restore := enterState(c, students)
			packetCounts := map[*stoppingStudent]int{}
			for _, student := range students {
				for operation := range strings.FieldsSeq(student.identity) {
					student.applyOperation(operation)
					student.assertSendingStopped()
				}
				packetCounts[student] = student.getCount(student.packetCounts, student.tutorTrackID)
			}
			time.Sleep(10 * frameInterval)
			restore()

			for _, student := range students {
				student.waitForModel(tutor)
			}
			for student, count := range packetCounts {
				student.assertSendingStopped()
				if !student.model.isReceiving() {
					// One OnPacket call may have been in progress.
					assert.LessOrEqual(t, student.getCount(student.packetCounts, student.tutorTrackID), count+1, student.identity)
				}
			}
		})
	}
}

func (c *testCluster) joinStoppingStudent(sequence string, tutor *participant) *stoppingStudent {
	s := &stoppingStudent{
		participant: c.newParticipant(sequence), identity: sequence, tutorTrackID: tutor.microphone.ID(), leaveRequested: make(chan struct{}),
	}
	s.config.ManualSubscribe, s.config.Tracks = true, []*client.LocalTrack{s.microphone}
	s.config.Trace.Requested = func(request protocol.Request) {
		if request.Action == protocol.ActionLeave {
			close(s.leaveRequested)
		}
	}
	s.joinRoom().WaitForCall(s.SetSubscribed(s.tutorTrackID, true))
	s.waitForPackets(s.tutorTrackID)
	return s
}

// applyOperation calls the SDK and updates the model, in which nothing follows a leave or a close.
func (s *stoppingStudent) applyOperation(operation string) {
	next := s.model
	switch operation {
	case "mute", "unmute":
		next.isMuted = operation == "mute"
		s.SetMuted(s.microphone.ID(), next.isMuted)
	case "unsubscribe", "subscribe":
		next.isUnsubscribed = operation == "unsubscribe"
		s.SetSubscribed(s.tutorTrackID, !next.isUnsubscribed)
	case "unpublish":
		next.isUnpublished = true
		s.Unpublish(s.microphone.ID())
	case "close":
		next.isClosed = true
		s.Close()
	case "leave":
		next.hasLeft = true
		go func() { _ = s.Leave(s.t.Context()) }() // waitForModel checks why the session ended.
		select {
		case <-s.leaveRequested:
		case <-s.Done():
		}
	}
	if !s.model.isStopped() {
		s.model = next
	}
}

func (s *stoppingStudent) isSending() bool {
	return !errors.Is(s.microphone.WriteRTP(&rtp.Packet{Payload: interframePayload}), client.ErrNotSending)
}

func (s *stoppingStudent) assertSendingStopped() {
	assert.True(s.t, s.model.isSending() || !s.isSending(), "%q sends in the model state %+v", s.identity, s.model)
}

// waitForModel waits until the session and the tutor's roster agree with the model.
func (s *stoppingStudent) waitForModel(tutor *participant) {
	expected := protocol.Participant{Presence: protocol.PresenceConnected}
	if !s.model.isUnpublished {
		expected.Tracks = []protocol.Track{{ID: s.microphone.ID(), Kind: protocol.KindAudio, Muted: s.model.isMuted}}
	}
	if s.model.hasLeft {
		s.WaitForEnd(protocol.CodeSessionLeft)
		expected = protocol.Participant{}
	} else if s.model.isClosed {
		s.WaitForState(client.StateEnded)
		assert.ErrorIs(s.t, s.Err(), client.ErrClosed)
		expected.Presence = protocol.PresenceReconnecting
	}
	waitUntil(s.t, s.identity+" has taken effect", func() bool {
		actual := tutor.findParticipant(s.identity)
		return actual.Presence == expected.Presence && slices.Equal(actual.Tracks, expected.Tracks) && s.isSending() == s.model.isSending()
	})
	if s.model.isReceiving() {
		s.waitForPackets(s.tutorTrackID)
	}
}

func TestCanceledJoinLeavesNoParticipant(t *testing.T) {
	t.Parallel()
	for name, losesConnection := range map[string]bool{"reply arrives": false, "reply is lost": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			tutor, student := c.joinParticipant("tutor"), c.newParticipant("student")
			ctx, cancel := context.WithCancel(newContext(t))
			defer cancel()
			// The owner's first heartbeat shows that the join waits for its commit.
			student.config.URLs = c.URLs()[:1]
			student.config.Trace.Received = func(uint64, string, protocol.ServerMessage) { cancel() }
			c.Members[0].Pause()
			_, err := client.Join(ctx, student.config)
			require.ErrorIs(t, err, context.Canceled)
			if losesConnection {
				student.Link.Detach(false)
				student.Link.Attach()
			}
			c.Members[0].Resume()

			waitUntil(t, "the student has joined and left", func() bool {
				return slices.ContainsFunc(tutor.getEvents(), func(event protocol.Event) bool { return event.Reason == protocol.CodeSessionLeft })
			})
			assert.Equal(t, []protocol.EventType{protocol.EventJoined, protocol.EventLeft}, tutor.listEventTypes("student"))
			assert.Empty(t, student.getEvents(), "callbacks after Join returned")
		})
	}
}
