package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// ErrOutcomeUnknown is the error of a Call whose session ended before the outcome arrived.
var ErrOutcomeUnknown = errors.New("session ended before the outcome arrived")

// Call is a change on its way to the room.
type Call struct {
	request protocol.Request
	done    chan struct{}

	sequence uint64
	err      error
}

// Wait returns the sequence of the change's event once it is saved. A *protocol.Error is a rejection:
// the change has no effect, except that a mute stays in force on this device. If ctx ends first, the change stays queued.
func (c *Call) Wait(ctx context.Context) (sequence uint64, err error) {
	if err := waitForClose(ctx, c.done); err != nil {
		return 0, err
	}
	return c.sequence, c.err
}

// waitForClose returns the error of ctx only if channel is still open.
func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
	case <-ctx.Done():
	}
	select {
	case <-channel:
		return nil
	default:
		return ctx.Err()
	}
}

func newFailedCall(err error) *Call {
	call := &Call{done: make(chan struct{}), err: err}
	close(call.done)
	return call
}

// Publish adds track to the session. After a rejection, track can be published again.
func (s *Session) Publish(track *LocalTrack) *Call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A stopped session fails the call below, and leaves the track for another session.
	if !s.isStopped() {
		if err := s.addTrack(track); err != nil {
			return newFailedCall(err)
		}
	}
	return s.submitRequestLocked(protocol.Request{Action: protocol.ActionPublish, Track: new(track.describe())})
}

// Unpublish removes one of the session's tracks. It stops sending at once.
func (s *Session) Unpublish(trackID string) *Call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeTrack(trackID)
	return s.submitRequestLocked(protocol.Request{Action: protocol.ActionUnpublish, TrackID: trackID})
}

// SetMuted mutes or unmutes one of the session's tracks. No packet that is written after a mute
// leaves the device, whether or not the session is connected. An unmute also lifts a moderator's mute, but
// only one whose event has arrived; otherwise it is rejected with protocol.CodeMutedByModerator.
//
// A mute through another session than the track's fails, but mutes the track, unless another identity has published
// it. A track is published once its Join returns or its Publish succeeds.
func (s *Session) SetMuted(trackID string, muted bool) *Call {
	call, owner := s.submitMute(trackID, muted)
	for owner != nil {
		owner = owner.applyForwardedMute(trackID, s.getIdentity())
	}
	return call
}

// submitMute also returns the result of muteExternalTrack, so that no caller holds the mutexes of two sessions.
func (s *Session) submitMute(trackID string, muted bool) (_ *Call, owner *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if muted && s.tracks[trackID] == nil {
		owner = s.muteExternalTrack(trackID)
	}
	return s.submitMuteLocked(trackID, muted), owner
}

func (s *Session) getIdentity() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.identity
}

// applyForwardedMute applies the mute of another session, which has callerIdentity. If s has released the track, it
// returns the result of muteExternalTrack.
func (s *Session) applyForwardedMute(trackID, callerIdentity string) (owner *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	track := s.tracks[trackID]
	if track == nil {
		return s.muteExternalTrack(trackID)
	}
	if !track.isPublished || callerIdentity == s.identity {
		s.submitMuteLocked(trackID, true)
	}
	return nil
}

func (s *Session) submitMuteLocked(trackID string, muted bool) *Call {
	request := protocol.Request{Action: protocol.ActionUnmute, TrackID: trackID}
	if muted {
		request.Action = protocol.ActionMute
	}
	track := s.tracks[trackID]
	if track == nil {
		return s.submitRequestLocked(request)
	}
	track.storeMute(&track.muted, muted)
	track.lastMuteCall = s.submitRequestLocked(request)
	return track.lastMuteCall
}

// SetSubscribed starts or stops receiving another participant's track. After an unsubscribe, OnPacket gets
// no further packet of the track, whether or not the session is connected. One may be in progress. A later
// subscribe takes effect once both are saved.
func (s *Session) SetSubscribed(trackID string, subscribed bool) *Call {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if subscribed {
		return s.submitRequestLocked(protocol.Request{Action: protocol.ActionSubscribe, TrackID: trackID})
	}
	call := s.submitRequestLocked(protocol.Request{Action: protocol.ActionUnsubscribe, TrackID: trackID})
	s.remoteTracks.setUnsubscribe(trackID, call)
	return call
}

// submitRequestLocked validates request, because the server closes a connection on an invalid one.
func (s *Session) submitRequestLocked(request protocol.Request) *Call {
	if reason := s.stopReason.Load(); reason != nil {
		return newFailedCall(fmt.Errorf("session has ended: %w", *reason))
	}
	if err := request.ValidateChange(); err != nil {
		return newFailedCall(err)
	}
	call := &Call{request: request, done: make(chan struct{})}
	s.calls[call] = true
	submit := clientstate.Submit{Request: request, Tag: call}
	if request.Action == protocol.ActionPublish {
		submit.LayerCount = s.tracks[request.Track.ID].config.LayerCount
	}
	s.inbox.Put(submit)
	return call
}

func (s *Session) completeCall(call *Call, outcome protocol.Outcome) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.calls, call)
	call.sequence = outcome.Sequence
	if outcome.Error != nil {
		call.err = outcome.Error
		if call.request.Action == protocol.ActionPublish {
			s.releaseRejectedTrack(call.request.Track.ID)
		}
	} else if call.request.Action == protocol.ActionPublish {
		s.markPublished(call.request.Track.ID)
	}
	if track := s.tracks[call.request.TrackID]; track != nil {
		track.completeMuteCall(call)
	}
	s.remoteTracks.completeUnsubscribe(call, s.isSubscribed)
	close(call.done)
}

// markEnded records why the session ended and fails the calls that have no outcome.
func (s *Session) markEnded(reason error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state, s.err = StateEnded, reason
	s.stopReason.Store(&reason)
	for call := range s.calls {
		// The reason is not wrapped, so that the error cannot pass for a rejection.
		call.err = fmt.Errorf("%w (%s)", ErrOutcomeUnknown, reason.Error())
		close(call.done)
	}
	s.calls = nil
}
