package participant

import (
	"context"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/protocol"
)

// subscriptionChangeShare is the fraction of random changes that subscribe or unsubscribe.
const subscriptionChangeShare = 0.25

// makeRandomChanges makes changes at the plan's Poisson rate until ctx ends.
func (p *Participant) makeRandomChanges(ctx context.Context) {
	random := p.newRandom("changes")
	drawInterval := func() time.Duration {
		// The limit keeps the interval finite at a rate of 0.
		minutes := min(random.ExpFloat64()/p.Plan.ChangesPerMinute, 2*scenario.MaxDuration.Minutes())
		return time.Duration(minutes * float64(time.Minute))
	}
	// undo is nil while no change waits to be undone.
	var undo <-chan time.Time
	for change := time.After(drawInterval()); ; {
		select {
		case <-ctx.Done():
			return
		case <-undo:
			undo = nil
			p.runIfJoined(p.undoChanges)
		case <-change:
			p.makeChange(random.Float64() < subscriptionChangeShare)
			if change = time.After(drawInterval()); undo == nil && p.Plan.Group.UndoChangesAfter > 0 {
				undo = time.After(p.Plan.Group.UndoChangesAfter)
			}
		}
	}
}

func (p *Participant) makeChange(isSubscriptionChange bool) {
	if !isSubscriptionChange {
		p.ChangeTracks(1)
		return
	}
	p.runIfJoined(func() {
		p.updateSubscriptions()
		p.requestSubscriptions(p.subscriptions.toggleRandomTrack())
	})
}

// undoChanges returns to the planned tracks, mutes and subscriptions.
func (p *Participant) undoChanges() {
	for _, kind := range p.Plan.Kinds {
		if published := p.publications[kind]; published == nil {
			p.changeTrack(kind)
		} else if published.isMuted != p.isInitiallyMuted(kind) {
			p.toggleMute(published)
		}
	}
	for _, track := range p.subscriptions.tracks {
		track.isDeclined = false
	}
	p.updateSubscriptions()
}

// ChangeTracks makes count publish, unpublish, mute and unmute calls without waiting between them.
func (p *Participant) ChangeTracks(count int) {
	if len(p.Plan.Kinds) == 0 {
		return
	}
	p.runIfJoined(func() {
		for range count {
			p.changeTrack(p.Plan.Kinds[p.trackRandom.IntN(len(p.Plan.Kinds))])
		}
	})
}

// PublishTracks publishes every planned track that is absent.
func (p *Participant) PublishTracks() {
	p.runIfJoined(func() {
		for _, kind := range p.Plan.Kinds {
			if p.publications[kind] == nil {
				p.changeTrack(kind)
			}
		}
	})
}

func (p *Participant) changeTrack(kind protocol.TrackKind) {
	session, published := p.session.Load(), p.publications[kind]
	switch {
	case published == nil:
		published = p.addPublication(kind)
		p.watchCall(session.Publish(published.track))
		published.startUnlessMuted()
	case p.trackRandom.IntN(2) == 0:
		published.stop()
		delete(p.publications, kind)
		p.watchCall(session.Unpublish(published.track.ID()))
	case p.Plan.IsSilent:
		p.watchCall(session.SetMuted(published.track.ID(), false))
		p.watchCall(session.SetMuted(published.track.ID(), true))
	default:
		p.toggleMute(published)
	}
}

func (p *Participant) toggleMute(published *publication) {
	published.stop()
	published.isMuted = !published.isMuted
	p.watchCall(p.session.Load().SetMuted(published.track.ID(), published.isMuted))
	published.startUnlessMuted()
}

// maintainSubscriptions keeps the subscriptions at their cap, and the pinned camera in the preferences, until done is closed.
func (p *Participant) maintainSubscriptions(done <-chan struct{}) {
	for {
		if !p.Plan.IsObserver && p.Plan.Group.VideoSubscriptions != scenario.Unlimited {
			p.runIfJoined(p.updateSubscriptions)
		}
		if p.Plan.PinnedIdentity != "" {
			p.runIfJoined(p.updatePinnedTrack)
		}
		select {
		case <-done:
			return
		case <-p.remoteTracksChanged:
		}
	}
}

func (p *Participant) updateSubscriptions() {
	p.requestSubscriptions(p.subscriptions.updateTracks(p.listRemoteTracks()))
}

func (p *Participant) listRemoteTracks() (tracks []protocol.Track) {
	for _, member := range p.session.Load().Participants() {
		if member.Identity != p.Plan.Identity {
			tracks = append(tracks, member.Tracks...)
		}
	}
	return tracks
}

func (p *Participant) requestSubscriptions(changed []*remoteTrack) {
	for _, track := range changed {
		p.watchCall(p.session.Load().SetSubscribed(track.id, track.isSubscribed))
	}
}

// watchCall counts call as pending until it has an outcome or the session ends.
func (p *Participant) watchCall(call *client.Call) {
	p.status.update(func(status *Status) { status.pendingCallCount++ })
	go func() {
		_, _ = call.Wait(context.Background()) // the checker judges the outcome from the trace
		p.status.update(func(status *Status) { status.pendingCallCount-- })
	}()
}
