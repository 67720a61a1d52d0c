package clientstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func (f *fixture) submitMutes(count int) {
	for range count {
		f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionMute, TrackID: microphone.ID}})
	}
}

func (f *fixture) receiveOutcome(requestID uint64, err *protocol.Error) {
	f.receiveFromOwner(protocol.ServerMessage{Outcome: &protocol.Outcome{RequestID: requestID, Error: err}})
}

func (f *fixture) listSentRequestIDs() (ids []uint64) {
	for _, send := range filterEffects[clientstate.Send](f) {
		if send.Message.Request != nil {
			ids = append(ids, send.Message.Request.ID)
		}
	}
	return ids
}

func TestRequestWindowStartsAtTheOldestPendingID(t *testing.T) {
	f := newFixture(t)
	f.submitMutes(40)
	f.receiveOutcome(2, nil)
	require.Len(t, f.listSentRequestIDs(), 32)
	f.receiveOutcome(1, nil)
	require.Equal(t, []uint64{33, 34}, f.listSentRequestIDs()[32:])
}

func TestResumeRepeatsThePendingRequestsInTheWindow(t *testing.T) {
	f := newFixture(t)
	f.submitMutes(40)
	f.receiveOutcome(1, nil)
	f.stepClient(clientstate.Closed{Generation: joinGeneration})
	requests := f.completeDial(ownerURL).Resume.Requests
	require.Len(t, requests, 32)
	require.EqualValues(t, 2, requests[0].ID)
}

func TestLeaveWaitsForEveryEarlierOutcome(t *testing.T) {
	f := newFixture(t)
	f.submitMutes(2)
	f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionLeave}})
	f.receiveOutcome(1, nil)
	require.Equal(t, []uint64{1, 2}, f.listSentRequestIDs())
	f.receiveOutcome(2, &protocol.Error{Code: protocol.CodeTrackNotFound})
	require.Equal(t, []uint64{1, 2, 3}, f.listSentRequestIDs())
}

func TestRetryOutcomeRepeatsTheIDAndCompletesOnce(t *testing.T) {
	f := newFixture(t)
	f.submitMutes(1)
	f.receiveOutcome(1, &protocol.Error{Code: protocol.CodeRetry})
	f.advanceTime(time.Second, buildOwnerHeartbeat())
	require.Equal(t, []uint64{1, 1}, f.listSentRequestIDs())

	f.receiveOutcome(1, nil)
	f.receiveOutcome(1, nil)
	require.Equal(t, []clientstate.Completed{{Outcome: protocol.Outcome{RequestID: 1}}}, filterEffects[clientstate.Completed](f))
}

func TestLeaveDuringAnOutageEndsAfterTheResumeWindow(t *testing.T) {
	f := newFixture(t)
	f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionLeave}})
	f.advanceTime(30*time.Second - tick)
	require.Empty(t, filterEffects[clientstate.Ended](f))
	f.advanceTime(tick)
	ended := filterEffects[clientstate.Ended](f)
	require.Len(t, ended, 1)
	require.ErrorContains(t, ended[0].Err, string(protocol.CodeLeaveTimeout))
}
