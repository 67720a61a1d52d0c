package checker

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// fixture is a valid history. The student joins at 2 s, mutes at 20 s, unmutes at 25 s under a new
// owner, and is banned at 30 s. The tutor hears one packet of the student a second.
type fixture struct {
	*history.Room
	run            *history.History
	tutor, student *history.Session
}

func newTimed[T any](seconds int, value T) history.Timed[T] {
	return history.Timed[T]{At: time.Duration(seconds) * time.Second, Value: value}
}

func newInterval(startSeconds, endSeconds int) history.Interval {
	return history.Interval{Start: time.Duration(startSeconds) * time.Second, End: time.Duration(endSeconds) * time.Second}
}

func newPacket(number int) history.Packet {
	return history.Packet{At: time.Duration(number) * time.Second, Number: number, RTPSequenceNumber: uint16(number), RTPTimestamp: uint32(number * 48_000)}
}

func newSession(participants ...protocol.Participant) *history.Session {
	count := len(participants)
	own, joinedAt := participants[count-1], count
	session := &history.Session{Identity: own.Identity, Join: newInterval(joinedAt, joinedAt)}
	session.Welcomes = append(session.Welcomes, newTimed(joinedAt, protocol.Welcome{SessionID: own.SessionID, Sequence: uint64(count), Participants: participants}))
	return session
}

func newFixture() fixture {
	first := protocol.Participant{Identity: "tutor", SessionID: "t", Presence: protocol.PresenceConnected, AutoSubscribe: true}
	second := protocol.Participant{Identity: "student", SessionID: "s", Presence: protocol.PresenceConnected, Tracks: []protocol.Track{{ID: "a", Kind: protocol.KindAudio}}}
	tutor, student := newSession(first), newSession(first, second)
	tutor.FinalRoster = []protocol.Participant{first}
	tutor.Received = []history.Message[protocol.ServerMessage]{
		{At: time.Second, URL: "ws://node-0", Value: protocol.ServerMessage{Epoch: 1, Welcome: &protocol.Welcome{}}},
		{At: 22 * time.Second, URL: "ws://node-1", Value: protocol.ServerMessage{Epoch: 2, Welcome: &protocol.Welcome{}}},
	}
	tutor.Applied = append(tutor.Applied,
		newTimed(2, protocol.Event{Sequence: 2, Epoch: 1, Identity: "student", Type: protocol.EventJoined, Participant: &second}),
		newTimed(20, protocol.Event{Sequence: 3, Epoch: 1, Identity: "student", Type: protocol.EventMuted, RequestID: 1, TrackID: "a"}),
		newTimed(25, protocol.Event{Sequence: 4, Epoch: 2, Identity: "student", Type: protocol.EventUnmuted, RequestID: 2, TrackID: "a"}),
		newTimed(30, protocol.Event{Sequence: 5, Epoch: 2, Identity: "student", Type: protocol.EventLeft, Reason: protocol.CodeBanned}))
	tutor.Transitions = append(tutor.Transitions,
		newTimed(3, history.Transition{Operation: "local-offer", From: "stable", To: "have-local-offer"}),
		newTimed(4, history.Transition{Operation: "rollback", From: "have-local-offer", To: "stable", Cause: protocol.OfferCollided}),
		newTimed(4, history.Transition{Operation: "local-offer", From: "stable", To: "have-local-offer"}),
		newTimed(5, history.Transition{Operation: "remote-answer", From: "have-local-offer", To: "stable"}))
	tutor.Streams = map[string][]history.PacketRun{"a": {{First: newPacket(3), Last: newPacket(19)}, {First: newPacket(26), Last: newPacket(29)}}}
	student.Requests = append(student.Requests,
		newTimed(20, protocol.Request{ID: 1, Action: protocol.ActionMute, TrackID: "a"}),
		newTimed(25, protocol.Request{ID: 2, Action: protocol.ActionUnmute, TrackID: "a"}))
	student.Outcomes = append(student.Outcomes, newTimed(20, protocol.Outcome{RequestID: 1, Sequence: 3}))
	room := &history.Room{
		Sessions: []*history.Session{tutor, student}, Writes: map[string][]history.Write{},
		Commands: []history.Command{{Interval: newInterval(30, 30), Kind: history.Ban, Identity: "student", Status: http.StatusOK, Sequence: 5, SessionCount: 1}},
		Reads:    []history.Read{{Interval: newInterval(99, 99), Sequence: 5, Banned: []string{"student"}, IsAudit: true, Participants: []protocol.Participant{first}}},
	}
	for number := range 40 {
		room.Writes["a"] = append(room.Writes["a"], history.Write{At: newPacket(number).At, IsAccepted: true})
	}
	for _, body := range []string{
		`{"type": "participant.joined", "data": {"number": 1, "sequence": 2, "session_id": "s"}}`,
		`{"type": "track.published", "data": {"number": 2, "sequence": 2, "session_id": "s", "track": {"id": "a"}}}`,
		`{"type": "track.muted", "data": {"number": 3, "sequence": 3, "session_id": "s", "track": {"id": "a"}}}`,
		`{"type": "track.unmuted", "data": {"number": 4, "sequence": 4, "session_id": "s", "track": {"id": "a"}}}`,
		`{"type": "track.unpublished", "data": {"number": 5, "sequence": 5, "session_id": "s", "track": {"id": "a"}}}`,
		`{"type": "participant.left", "data": {"number": 6, "sequence": 5, "session_id": "s"}}`,
	} {
		room.Webhooks = append(room.Webhooks, history.Webhook{Body: body, IsAuthentic: true, IsAccepted: true})
	}
	return fixture{room, &history.History{Rooms: []*history.Room{room}, Quiet: newInterval(90, 95)}, tutor, student}
}

func TestValidHistoryPasses(t *testing.T) {
	require.Empty(t, CheckHistory(newFixture().run).Violations)
}

func TestCorruptedHistoryViolatesItsPromise(t *testing.T) {
	for name, test := range map[string]struct {
		expected       Promise
		corruptHistory func(fixture)
	}{
		"session ends by itself": {Resume, func(f fixture) { f.tutor.End = new(newTimed(50, "store_lost")) }},
		"leave times out":        {RequestOutcome, func(f fixture) { f.tutor.LeftAt, f.tutor.End = time.Minute, new(newTimed(65, "leave_timeout")) }},
		"leave times out early": {RequestOutcome, func(f fixture) {
			f.tutor.LeftAt, f.tutor.End, f.tutor.Faults = time.Minute, new(newTimed(65, "leave_timeout")), []history.Fault{{Interval: newInterval(60, 70)}}
		}},
		"session outlives its leave": {Expiry, func(f fixture) {
			f.tutor.LeftAt, f.tutor.End, f.tutor.Faults = 10*time.Second, new(newTimed(40, "leave_timeout")), []history.Fault{{Interval: newInterval(10, 40)}}
		}},
		"packet is sent after a leave":     {PacketPrivacy, func(f fixture) { f.student.LeftAt = 10 * time.Second }},
		"packet is received after a leave": {PacketPrivacy, func(f fixture) { f.tutor.LeftAt = 10 * time.Second }},
		"refused join has a session that stays": {RequestOutcome, func(f fixture) {
			f.student.Welcomes, f.student.JoinError = nil, string(protocol.CodeSessionRemoved)
			f.Commands = append(f.Commands, history.Command{Interval: newInterval(2, 2), Kind: history.Remove, Identity: "student", Key: "other", Status: http.StatusOK})
		}},
		"wrong activation changes a presence": {Presence, func(f fixture) {
			f.run.Faults = []history.Fault{{Interval: newInterval(19, 20), Nodes: []string{"node-0"}, IsHarmless: true}}
			f.tutor.Applied[1].Value = protocol.Event{Sequence: 3, Epoch: 1, Identity: "student", Type: protocol.EventPresence, Presence: protocol.PresenceReconnecting}
		}},
		"standby waits for the store": {Failover, func(f fixture) {
			failover := &history.Failover{Interval: newInterval(5, 15), StandbyURL: "ws://node-1"}
			f.run.Faults = []history.Fault{{Interval: newInterval(4, 15), Members: []string{"store-0"}}, {Interval: failover.Interval, Nodes: []string{"node-0"}, Failover: failover}}
			for _, session := range f.Sessions {
				session.Received = append(session.Received, history.Message[protocol.ServerMessage]{At: 3 * time.Second, URL: "ws://node-1", Value: protocol.ServerMessage{Welcome: &protocol.Welcome{}}})
			}
			f.tutor.Streams["a"][0].Last = newPacket(5)
		}},
		"standby sends an event": {SingleOwner, func(f fixture) {
			f.tutor.Received[1].Value = protocol.ServerMessage{Events: []protocol.Event{f.tutor.Applied[0].Value}}
		}},
		"outage is not shown":    {Presence, func(f fixture) { f.student.Faults = []history.Fault{{Interval: newInterval(5, 15)}} }},
		"closed session stays":   {Expiry, func(f fixture) { f.tutor.ClosedAt = 40 * time.Second }},
		"event is skipped":       {GaplessEvents, func(f fixture) { f.student.Applied = f.tutor.Applied[2:] }},
		"event is applied twice": {ExactlyOnce, func(f fixture) { f.tutor.Applied = append(f.tutor.Applied, f.tutor.Applied[3]) }},
		"store loses an event":   {Durability, func(f fixture) { f.Reads[0].Sequence = 4 }},
		"store loses a ban":      {Durability, func(f fixture) { f.Reads[0].Banned = nil }},
		"wrong acknowledgement":  {Durability, func(f fixture) { f.student.Outcomes[0].Value.Sequence = 4 }},
		"events differ": {SingleOrder, func(f fixture) {
			f.student.Applied = append(f.student.Applied, newTimed(20, protocol.Event{Sequence: 3}))
		}},
		"later request is first":   {RealTimeOrder, func(f fixture) { f.student.Requests[0].At = 26 * time.Second }},
		"two nodes use one epoch":  {SingleOwner, func(f fixture) { f.tutor.Received[1].Value.Epoch = 1 }},
		"stale owner commits":      {Fencing, func(f fixture) { f.tutor.Applied[2].Value.Epoch = 1 }},
		"collision takes 6 s":      {Settling, func(f fixture) { f.tutor.Transitions[3].At = 9 * time.Second }},
		"rollback has no cause":    {LegalSignaling, func(f fixture) { f.tutor.Transitions[1].Value.Cause = "" }},
		"offer is lost":            {OfferOutcome, func(f fixture) { f.tutor.Transitions = f.tutor.Transitions[:3] }},
		"rejection has an effect":  {RequestOutcome, func(f fixture) { f.student.Outcomes[0].Value.Error = &protocol.Error{} }},
		"final roster differs":     {Convergence, func(f fixture) { f.tutor.FinalRoster[0].AutoSubscribe = false }},
		"packet arrives twice":     {PacketIntegrity, func(f fixture) { f.tutor.Streams["a"][1].First = newPacket(19) }},
		"muted track is forwarded": {PacketPrivacy, func(f fixture) { f.tutor.Streams["a"][0].Last = newPacket(22) }},
		"muted track is sent":      {PacketPrivacy, func(f fixture) { f.Writes["a"][21].IsMuted = true }},
		"packet is lost":           {PacketDelivery, func(f fixture) { f.tutor.Streams["a"][0].Last = newPacket(17) }},
		"timestamp jumps":          {RTPContinuity, func(f fixture) { f.tutor.Streams["a"][1].First.RTPTimestamp = 1 << 30 }},
		"packet follows a ban":     {Moderation, func(f fixture) { f.tutor.Streams["a"][1].Last = newPacket(30) }},
		"unmute precedes the student's own copy of a mute": {Moderation, func(f fixture) {
			f.tutor.Applied[1].Value = protocol.Event{Sequence: 3, Epoch: 1, Identity: "student", Type: protocol.EventModeratorMuted, Kinds: []protocol.TrackKind{protocol.KindAudio}}
		}},
		"webhook is missing":     {Webhooks, func(f fixture) { f.Webhooks = f.Webhooks[:5] }},
		"webhooks are reordered": {Webhooks, func(f fixture) { slices.Reverse(f.Webhooks[:2]) }},
		"member stays unready":   {Recovery, func(f fixture) { f.run.RecoveryErrors = []string{"not ready"} }},
		"banned identity joins": {Admission, func(f fixture) {
			f.Sessions = append(f.Sessions, &history.Session{Identity: "student", Join: newInterval(40, 41)})
		}},
		"retry has another result": {Idempotency, func(f fixture) {
			f.Commands = append(f.Commands, f.Commands[0])
			f.Commands[1].SessionCount = 0
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			test.corruptHistory(f)
			var violated []Promise
			for _, violation := range CheckHistory(f.run).Violations {
				violated = append(violated, violation.Promise)
			}
			require.Contains(t, violated, test.expected)
		})
	}
}
