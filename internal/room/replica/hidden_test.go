package replica_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

const recorderIdentity = "secret-recorder"

func (f *fixture) joinAsRecorder() *connection {
	f.editClaims = func(claims *auth.Claims) {
		claims.Kind, claims.Name, claims.Grants.Publish = protocol.ParticipantRecorder, recorderIdentity, nil
		claims.Grants.Attributes.Room = []string{"summary"}
	}
	defer func() { f.editClaims = nil }()
	return f.openConnection(recorderIdentity, protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
}

func (c *connection) buildAttributeChange(requestID uint64, change protocol.AttributeChange) replica.Input {
	return c.buildRequest(protocol.Request{ID: requestID, Action: protocol.ActionSetAttributes, Attributes: &change})
}

// replayRoster applies the events of c and of its later connections to the roster of its join.
func (c *connection) replayRoster(t *testing.T, later ...*connection) roster.Roster {
	view := roster.New(c.welcome.Sequence, c.welcome.Participants)
	view.Room = c.welcome.RoomInfo
	for _, each := range append([]*connection{c}, later...) {
		for _, event := range each.events {
			if event.Sequence > view.Sequence {
				var err error
				view, err = view.Apply(event)
				require.NoError(t, err)
			}
		}
	}
	return view
}

func TestNoMessageToAnotherParticipantNamesAHiddenOne(t *testing.T) {
	for _, takesMessages := range []bool{true, false} {
		f := newMessageFixture(t)
		f.takesMessages = takesMessages
		ada := f.joinRoom("ada")
		recorder := f.joinAsRecorder()
		bob := f.joinRoom("bob")
		require.True(t, bob.welcome.RoomInfo.IsRecording)
		f.stepOwner(recorder.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionUnsubscribe, TrackID: "ada"}),
			recorder.buildSend(2, newChat("caption")), recorder.buildLossy(newChat("partial caption")),
			recorder.buildAttributeChange(3, protocol.AttributeChange{Room: protocol.Attributes{"summary": "fractions"}}))
		f.moderateRoom(room.Moderation{Action: room.ModerationMute, Identity: recorderIdentity, Kinds: []protocol.TrackKind{protocol.KindAudio}})
		f.moderateRoom(room.Moderation{Action: room.ModerationSetGrants, Identity: recorderIdentity, Grants: protocol.Grants{Subscribe: true}})
		require.Len(t, recorder.replayRoster(t).Participants(), 3)
		f.closeSocket(recorder)
		f.advanceTime(tick)

		f.startOwner(replica.Config{})
		resumed := f.resumeSession("ada", 2, protocol.Resume{})
		view := ada.replayRoster(t, resumed)
		require.Equal(t, f.readStoredRoom().State.Room, view.Room)
		require.True(t, view.Room.IsRecording, "the mark outlasts the owner and the recorder's connection")
		require.Equal(t, "fractions", view.Room.Attributes["summary"])
		f.moderateRoom(room.Moderation{Action: room.ModerationStopRecording})
		view = ada.replayRoster(t, resumed)
		require.Equal(t, f.readStoredRoom().State.Roster, view)

		sent, err := json.Marshal([]any{ada.messages, bob.messages, resumed.messages})
		require.NoError(t, err)
		require.NotContains(t, string(sent), recorderIdentity)
		require.NotContains(t, string(sent), recorder.welcome.SessionID)
		require.NotContains(t, string(sent), `"hidden"`)
		if takesMessages {
			require.Contains(t, string(sent), `"caption"`)
			require.Contains(t, string(sent), `"partial caption"`)
		}
	}
}

func TestHiddenParticipantCausesNoOfferToOthers(t *testing.T) {
	f := newMessageFixture(t)
	ada := f.joinRoom("ada")
	f.advanceTime(10 * tick)
	ada.messages = nil
	f.joinAsRecorder()
	f.advanceTime(10 * tick)
	require.Len(t, ada.events, 2)
	for _, message := range ada.messages {
		require.Nil(t, message.Negotiation)
	}
}

func TestCommitsMaintainTheIndexOfPendingRecordings(t *testing.T) {
	f := newMessageFixture(t)
	countPending := func() int {
		entries, err := f.store.ListPendingRecordings(t.Context(), "", 10)
		require.NoError(t, err)
		return len(entries)
	}
	f.moderateRoom(room.Moderation{Action: room.ModerationStartRecording})
	require.Zero(t, countPending())
	ada := f.joinRoom("ada")
	require.Equal(t, 1, countPending())
	recorder := f.joinAsRecorder()
	require.Zero(t, countPending())
	f.closeSocket(recorder)
	require.Equal(t, 1, countPending())
	f.stepOwner(ada.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionLeave}))
	require.Zero(t, countPending())
}

func TestBanOvertakesQueuedAttributeChanges(t *testing.T) {
	f := newMessageFixture(t)
	f.editClaims = func(claims *auth.Claims) { claims.Grants.Attributes.Own = []string{"hand"} }
	var students []*connection
	for index := range 10 {
		students = append(students, f.joinRoom(fmt.Sprint("student-", index)))
	}
	f.writesBlocked = true
	for _, student := range students {
		for id := range uint64(protocol.MaxPendingRequests) {
			values := protocol.Attributes{"hand": fmt.Sprintf("%-1000d", id)}
			f.stepOwner(student.buildAttributeChange(id+1, protocol.AttributeChange{Participants: map[string]protocol.Attributes{student.identity: values}}))
		}
	}
	f.stepOwner(replica.Moderate{Command: room.Moderation{IdempotencyKey: "ban", Action: room.ModerationBan, Identity: students[9].identity}})
	for range 2 {
		f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
	}
	require.Len(t, f.moderationResults, 1, "the ban is in the batch after the one that was in flight")
	f.unblockWrites()
	require.Len(t, students[8].outcomes, protocol.MaxPendingRequests)
	require.Empty(t, students[9].outcomes)
	require.Equal(t, f.readStoredRoom().State.Roster, students[0].replayRoster(t))
}

func TestAttributeChangeAboveTheRateHasNoEffect(t *testing.T) {
	f := newMessageFixture(t)
	f.editClaims = func(claims *auth.Claims) { claims.Grants.Attributes.Room = []string{"slide"} }
	ada, bob := f.joinRoom("ada"), f.joinRoom("bob")
	setSlide := func(c *connection, slide int) *protocol.Error {
		f.stepOwner(c.buildAttributeChange(uint64(len(c.outcomes)+1), protocol.AttributeChange{Room: protocol.Attributes{"slide": fmt.Sprint(slide)}}))
		return c.outcomes[len(c.outcomes)-1].Error
	}
	for slide := range 1000 {
		require.Nil(t, setSlide(ada, slide))
	}
	require.Equal(t, protocol.CodeRateLimited, setSlide(ada, 1000).Code)
	require.Equal(t, "999", f.readStoredRoom().State.Room.Attributes["slide"])
	require.Nil(t, setSlide(bob, 0))
	f.stepOwner(replica.StoreStatus{IsFinalized: true, IsNearlyFull: true})
	require.Equal(t, protocol.CodeStoreFull, setSlide(bob, 1).Code)
}
