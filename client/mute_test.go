package client

import (
	"context"
	"net"
	"runtime/pprof"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func newOfflineSession() *Session {
	session := &Session{inbox: mailbox.New[clientstate.Input](), tracks: map[string]*LocalTrack{}, calls: map[*Call]bool{}}
	session.route.Store(&route{})
	return session
}

// runFailingJoin calls onDial during a Join with track, and then cancels the Join.
func runFailingJoin(t *testing.T, track *LocalTrack, onDial func()) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	onFirstDial := sync.OnceFunc(onDial)
	_, err := Join(ctx, Config{URLs: []string{"ws://127.0.0.1:1"}, Token: "token", Tracks: []*LocalTrack{track},
		Dial: func(context.Context, string, string) (net.Conn, error) {
			onFirstDial()
			cancel()
			return nil, net.ErrClosed
		}})
	require.ErrorIs(t, err, context.Canceled)
}

func TestMuteThroughALiveSessionHoldsDuringTheNextJoin(t *testing.T) {
	track := NewLocalTrack(TrackConfig{Kind: protocol.KindAudio})
	runFailingJoin(t, track, func() { newOfflineSession().SetMuted(track.id, true) })
	require.True(t, track.describe().Muted)
}

// A mute that begins during the next Join or Publish can take effect after it.
func TestMuteThroughTheUsersPreviousSessionReachesAPublishedTrack(t *testing.T) {
	previous, next := newOfflineSession(), newOfflineSession()
	previous.identity, next.identity = "alice", "alice"
	track := NewLocalTrack(TrackConfig{Kind: protocol.KindAudio})
	next.completeCall(next.Publish(track), protocol.Outcome{})
	previous.SetMuted(track.id, true)
	require.True(t, track.describe().Muted)
	require.NotNil(t, track.lastMuteCall, "the room must learn of the mute")
}

// This test relies on the race detector.
func TestMuteIsSafeWhileJoinAddsTheTrack(t *testing.T) {
	ended := newOfflineSession()
	ended.markEnded(ErrClosed)
	for range 20 {
		track := NewLocalTrack(TrackConfig{Kind: protocol.KindAudio})
		var group sync.WaitGroup
		hasDialed := make(chan struct{})
		group.Go(func() {
			for {
				ended.SetMuted(track.id, true)
				select {
				case <-hasDialed:
					return
				default:
				}
			}
		})
		runFailingJoin(t, track, func() { close(hasDialed) })
		group.Wait()
		require.True(t, track.describe().Muted)
	}
}

// interleaveWithClaim runs call while a competitor holds track.claimMutex. It runs finishClaim, the rest of the
// competitor's step, once call waits for a mutex in the method methodName of Session, or has returned without waiting.
func interleaveWithClaim(t *testing.T, track *LocalTrack, methodName string, call, finishClaim func()) {
	returned := make(chan struct{})
	track.claimMutex.Lock()
	go func() {
		call()
		close(returned)
	}()
	require.Eventually(t, func() bool {
		var dump strings.Builder
		_ = pprof.Lookup("goroutine").WriteTo(&dump, 2)
		for stack := range strings.SplitSeq(dump.String(), "\n\n") {
			if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, "(*Session)."+methodName) {
				return true
			}
		}
		select {
		case <-returned:
			return true
		default:
			return false
		}
	}, time.Minute, time.Millisecond)
	finishClaim()
	track.claimMutex.Unlock()
	<-returned
}

func TestPublishAnnouncesAConcurrentMute(t *testing.T) {
	next, track := newOfflineSession(), NewLocalTrack(TrackConfig{Kind: protocol.KindAudio})
	var publish *Call
	interleaveWithClaim(t, track, "addTrack", func() { publish = next.Publish(track) }, func() { track.muted.Store(true) })
	require.True(t, publish.request.Track.Muted)
}

func TestMuteFollowsAConcurrentPublish(t *testing.T) {
	next, track := newOfflineSession(), NewLocalTrack(TrackConfig{Kind: protocol.KindAudio})
	interleaveWithClaim(t, track, "muteExternalTrack", func() { newOfflineSession().SetMuted(track.id, true) }, func() {
		track.session.Store(next)
		next.tracks[track.id] = track
	})
	require.NotNil(t, track.lastMuteCall, "the room must learn of the mute")
}

func TestFailedJoinResetsItsTracks(t *testing.T) {
	track := NewLocalTrack(TrackConfig{Kind: protocol.KindVideo, LayerCount: 2})
	var failed *Session
	applyRestrictions := func() {
		failed.setModeratorMute(track.id, true)
		failed.applyLayerDemand(clientstate.LayerDemandChanged{TrackID: track.id, LayerCount: 1})
	}
	runFailingJoin(t, track, func() {
		failed = track.session.Load()
		applyRestrictions()
		failed.Unpublish(track.id)
	})
	assert.False(t, track.unpublished.Load())
	assert.Nil(t, track.session.Load())
	assert.False(t, track.mutedByModerator.Load())
	assert.False(t, track.layers[1].isStopped.Load())
	applyRestrictions()
	assert.False(t, track.isWithheld(&track.layers[1]), "the leave in the background must not affect a released track")
}

func TestModeratorMuteHoldsForACloneInTheNextRoom(t *testing.T) {
	previous, next, track := newOfflineSession(), newOfflineSession(), NewLocalTrack(TrackConfig{Kind: protocol.KindAudio})
	previous.completeCall(previous.Publish(track), protocol.Outcome{})
	earlierClone := track.Clone()
	require.False(t, earlierClone.Muted())
	previous.setModeratorMute(track.id, true)
	previous.markEnded(ErrClosed)
	for _, clone := range []*LocalTrack{earlierClone, track.Clone(), track.Clone().Clone()} {
		require.True(t, next.Publish(clone).request.Track.Muted)
		require.True(t, clone.isWithheld(&clone.layers[0]))
		next.completeCall(next.SetMuted(clone.id, false), protocol.Outcome{})
		require.False(t, clone.Muted())
	}
}
