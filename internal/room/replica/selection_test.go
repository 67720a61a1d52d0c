package replica_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// lecture is a fixture whose clients answer offers. Student i has the identity and the microphone formatStudent(i).
type lecture struct {
	*fixture
	students []*student
	// offerCount and sdpByteCount cover the node's offers.
	offerCount, sdpByteCount int
}

type student struct {
	*connection
	negotiator    *negotiation.Negotiator
	handledCount  int
	lastRequestID uint64
	paused        protocol.Paused
}

func formatStudent(index int) string { return fmt.Sprintf("s%03d", index) }

func formatStudents(start, end int) (identities []string) {
	for index := start; index < end; index++ {
		identities = append(identities, formatStudent(index))
	}
	return identities
}

func newLecture(t *testing.T, studentCount int, isMuted bool) *lecture {
	t.Parallel()
	l := &lecture{fixture: newFixture(t)}
	l.stepOwner(finalized)
	l.addStudents(studentCount, isMuted)
	l.advanceTime(time.Second)
	return l
}

func (l *lecture) addStudents(count int, isMuted bool) {
	for range count {
		identity := formatStudent(len(l.students))
		join := protocol.Join{AutoSubscribe: true, Tracks: []protocol.Track{{ID: identity, Kind: protocol.KindAudio, Muted: isMuted}}}
		l.connectStudent(identity, protocol.Hello{Join: &join, Generation: 1})
	}
}

func (l *lecture) connectStudent(identity string, hello protocol.Hello) *student {
	s := &student{negotiator: negotiation.New(negotiation.Config{Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(2, uint64(len(l.students))))})}
	s.negotiator.SetIntent([]negotiation.Track{{ID: identity}})
	hello.Offer, hello.Capabilities = s.negotiator.Negotiate().Message.Offer, []string{protocol.CapabilityLinks, protocol.CapabilitySpeakers}
	s.connection = l.openConnection(identity, hello)
	l.students = append(l.students, s)
	l.answerOffers()
	return s
}

// answerOffers handles every message, until the node sends no further offer.
func (l *lecture) answerOffers() {
	for {
		var answers []replica.Input
		for _, s := range l.students {
			for ; s.handledCount < len(s.messages); s.handledCount++ {
				answers = append(answers, l.handleMessage(s, s.messages[s.handledCount])...)
			}
		}
		if len(answers) == 0 {
			return
		}
		l.stepOwner(answers...)
	}
}

func (l *lecture) handleMessage(s *student, message protocol.ServerMessage) []replica.Input {
	switch {
	case message.Welcome != nil:
		s.paused = protocol.Paused{}
	case message.Paused != nil:
		s.paused = *message.Paused
	case message.Negotiation != nil:
		output, err := s.negotiator.Receive(*message.Negotiation)
		require.NoError(l.t, err)
		if offer := message.Negotiation.Offer; offer != nil {
			l.offerCount, l.sdpByteCount = l.offerCount+1, l.sdpByteCount+len(offer.SDP)
			return []replica.Input{replica.Receive{Connection: s.id, Message: protocol.ClientMessage{Negotiation: output.Message}}}
		}
	}
	return nil
}

func (l *lecture) requestAction(index int, action protocol.Action) {
	s := l.students[index]
	s.lastRequestID++
	l.stepOwner(s.buildRequest(protocol.Request{ID: s.lastRequestID, Action: action, TrackID: s.identity}))
}

// reportSpeech makes the students at indexes speak equally loudly, and no other.
func (l *lecture) reportSpeech(indexes ...int) {
	loudness := map[uint64]float64{}
	for _, index := range indexes {
		loudness[uint64(l.students[index].id)] = -30
	}
	l.stepOwner(replica.Loudness{ByTransportID: loudness}, replica.Speakers{TransportIDs: slices.Collect(maps.Keys(loudness))})
	l.answerOffers()
}

// countOtherBytes returns the size of all messages to the students, without those of the negotiation.
func (l *lecture) countOtherBytes() (byteCount int) {
	for _, s := range l.students {
		data, err := json.Marshal(slices.DeleteFunc(slices.Clone(s.messages), func(message protocol.ServerMessage) bool { return message.Negotiation != nil }))
		require.NoError(l.t, err)
		byteCount += len(data)
	}
	return byteCount
}

// listForwarded returns the sorted tracks that the table sends to s.
func (l *lecture) listForwarded(s *student) (trackIDs []string) {
	index := slices.IndexFunc(l.table.Transports, func(entry table.Transport) bool { return entry.ID == uint64(s.id) })
	for _, stream := range l.table.Transports[index].Downlinks {
		trackIDs = append(trackIDs, stream.TrackID)
	}
	return slices.Sorted(slices.Values(trackIDs))
}

func TestEachJoinOfALargeRoomCostsTheSameSDP(t *testing.T) {
	for name, isMuted := range map[string]bool{"muted": true, "unmuted": false} {
		t.Run(name, func(t *testing.T) {
			l := newLecture(t, protocol.MaxSmallRoomSize+1, isMuted)
			t.Logf("the first %d joins cause %d offers with %d bytes of SDP", len(l.students), l.offerCount, l.sdpByteCount)
			l.offerCount, l.sdpByteCount = 0, 0
			joinCount := protocol.MaxParticipants - len(l.students)
			l.addStudents(joinCount, isMuted)
			otherByteCount := l.countOtherBytes()
			t.Logf("the other %d cause %d with %d; all other messages have %d bytes, and the snapshot has %d",
				joinCount, l.offerCount, l.sdpByteCount, otherByteCount, len(l.committed.State.EncodeSnapshot()))
			require.Less(t, otherByteCount, 250*protocol.MaxParticipants*protocol.MaxParticipants, "each client learns of each other once")
			require.Equal(t, joinCount, l.offerCount, "only the joining client gets an offer")
			require.Less(t, l.sdpByteCount/joinCount, 7000)
			require.LessOrEqual(t, l.report.Size.SubscriptionCount, protocol.MaxParticipants*(protocol.MaxSelectedAudio+protocol.MaxSelectedVideo))
		})
	}
}

func TestRoomSelectsOnlyWhileItIsLarge(t *testing.T) {
	l := newLecture(t, protocol.MaxSmallRoomSize, false)
	first := l.students[0]
	require.Equal(t, formatStudents(1, protocol.MaxSmallRoomSize), l.listForwarded(first))
	require.False(t, l.table.NeedsLoudness)

	l.addStudents(1, false)
	require.Equal(t, formatStudents(1, 13), l.listForwarded(first))
	require.Equal(t, protocol.Selection{Audio: formatStudents(1, 13)}, first.paused.Selection)
	require.True(t, l.table.NeedsLoudness)

	l.requestAction(protocol.MaxSmallRoomSize, protocol.ActionLeave)
	l.answerOffers()
	require.Equal(t, formatStudents(1, protocol.MaxSmallRoomSize), l.listForwarded(first))
	require.Zero(t, first.paused.Selection)
}

func TestUnmutedStudentIsForwardedBeforeAnyAnswer(t *testing.T) {
	for name, areOthersMuted := range map[string]bool{"others muted": true, "others open and silent": false} {
		t.Run(name, func(t *testing.T) {
			l := newLecture(t, 59, areOthersMuted)
			l.addStudents(1, true)
			l.requestAction(59, protocol.ActionUnmute)
			for _, s := range l.students[:59] {
				require.Contains(t, l.listForwarded(s), formatStudent(59))
				require.NotZero(t, len(s.messages)-s.handledCount)
			}
			l.answerOffers()
			if l.offerCount = 0; areOthersMuted {
				l.requestAction(59, protocol.ActionMute)
				l.requestAction(59, protocol.ActionUnmute)
				l.answerOffers()
				require.Zero(t, l.offerCount)
			}
		})
	}
}

func TestSecondUnmuteDoesNotWaitForTheAnswersToTheFirst(t *testing.T) {
	l := newLecture(t, 60, true)
	l.requestAction(57, protocol.ActionUnmute)
	l.requestAction(58, protocol.ActionUnmute)
	require.Equal(t, formatStudents(57, 59), l.listForwarded(l.students[59]))
	l.answerOffers()
	require.Equal(t, formatStudents(57, 59), l.listForwarded(l.students[59]))
}

func TestSpeechChangesSelectionsAtABoundedRate(t *testing.T) {
	l := newLecture(t, 60, false)
	listener := l.students[59]
	l.reportSpeech(40)
	require.Equal(t, append(formatStudents(0, 11), "s040"), l.listForwarded(listener))
	require.Equal(t, l.listForwarded(listener), listener.paused.Selection.Audio)

	l.offerCount = 0
	for step := range 100 {
		l.reportSpeech(step % 50)
		l.advanceTime(tick)
	}
	require.InDelta(t, 14*len(l.students), l.offerCount, float64(2*len(l.students)), "a burst, and one change a second")

	l.advanceTime(time.Second)
	everyone := make([]int, len(l.students))
	for index := range everyone {
		everyone[index] = index
	}
	heard := l.listForwarded(listener)
	l.reportSpeech(everyone...)
	require.Equal(t, heard, l.listForwarded(listener), "equally loud speakers displace nobody")
	require.Equal(t, append(heard, listener.identity), listener.getLastSpeakers())
}

func TestRepeatedMutesCauseOffersAtABoundedRate(t *testing.T) {
	l := newLecture(t, 60, false)
	l.offerCount = 0
	for range 20 {
		for _, action := range []protocol.Action{protocol.ActionMute, protocol.ActionUnmute} {
			l.requestAction(0, action)
			l.answerOffers()
		}
		l.advanceTime(tick)
	}
	require.LessOrEqual(t, l.offerCount, (4+2*4)*len(l.students), "a burst, and four a second")

	l.requestAction(0, protocol.ActionMute)
	require.NotContains(t, l.listForwarded(l.students[59]), "s000", "the table does not wait")
	l.advanceTime(3 * tick)
	l.answerOffers()
	require.Equal(t, formatStudents(1, 13), l.listForwarded(l.students[59]))
}

func TestPreferredMicrophoneIsAlwaysSelected(t *testing.T) {
	l := newLecture(t, 60, false)
	preferences := protocol.Preferences{Default: protocol.VideoPreference{Hidden: true}, Tracks: map[string]protocol.VideoPreference{"s050": {Priority: 1}}}
	l.stepOwner(replica.Receive{Connection: l.students[59].id, Message: protocol.ClientMessage{Preferences: &preferences}})
	l.answerOffers()
	require.Equal(t, append(formatStudents(0, 11), "s050"), l.listForwarded(l.students[59]))
}

func TestGroupOfALargeRoomHearsAllOfItsMembers(t *testing.T) {
	l := newLecture(t, 60, false)
	l.stepOwner(replica.Moderate{Command: room.Moderation{IdempotencyKey: "a", Action: room.ModerationReplaceGroups, Groups: protocol.GroupMembers{"red": formatStudents(50, 60)}}})
	l.reportSpeech(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 55)
	require.Equal(t, formatStudents(50, 59), l.listForwarded(l.students[59]))
	require.Zero(t, l.students[59].paused.Selection)
	require.Equal(t, []string{"s055"}, l.students[59].getLastSpeakers())
}

func TestRecorderOfALargeRoomIsOfferedEveryTrack(t *testing.T) {
	l := newLecture(t, 60, false)
	recorder := l.joinAsRecorder()
	require.Len(t, recorder.messages[slices.IndexFunc(recorder.messages, isOffer)].Negotiation.Offer.Tracks, 60)
	require.False(t, slices.ContainsFunc(recorder.messages, func(message protocol.ServerMessage) bool { return message.Paused != nil }))
}

func TestSnapshotReplacesTheOrderOfAPreviousOwner(t *testing.T) {
	owner := newLecture(t, 60, false)
	follower, _ := startStandby(owner.fixture)
	standby, state := &lecture{fixture: follower}, owner.committed.State
	link := standby.connectStudent("s059", protocol.Hello{Passive: true, Generation: 2, Resume: &protocol.Resume{Sequence: state.Sequence}})
	standby.stepOwner(replica.Follow{Position: owner.committed.Position, SpeakerOrder: []string{"s040"}})
	standby.answerOffers()
	standby.stepOwner(replica.Follow{Position: owner.committed.Position, Instance: state.Instance, Snapshot: state.EncodeSnapshot()})
	standby.answerOffers()
	require.Equal(t, formatStudents(0, 12), standby.listForwarded(link))
}

func TestStandbyFollowsTheOwnersSelectionAtOnceAndKeepsIt(t *testing.T) {
	owner := newLecture(t, 60, false)
	follower, _ := startStandby(owner.fixture)
	standby := &lecture{fixture: follower}
	link := standby.connectStudent("s059", protocol.Hello{Passive: true, Generation: 2, Resume: &protocol.Resume{Sequence: owner.committed.State.Sequence}})
	require.Equal(t, formatStudents(0, 12), standby.listForwarded(link))

	owner.reportSpeech(40)
	standby.stepOwner(replica.Follow{Position: owner.committed.Position, SpeakerOrder: owner.report.SpeakerOrder})
	expected := append(formatStudents(0, 11), "s040")
	require.Equal(t, expected, standby.listForwarded(link), "the offer is not merged with later ones")
	standby.answerOffers()

	standby.offerCount = 0
	standby.promoteReplica()
	standby.answerOffers()
	require.Equal(t, expected, standby.listForwarded(link))
	require.Equal(t, expected, link.paused.Selection.Audio, "the welcome is followed by the selection")
	require.Zero(t, standby.offerCount)
	require.Equal(t, owner.report.SpeakerOrder, standby.report.SpeakerOrder)
}
