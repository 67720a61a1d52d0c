package clientstate

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

// ModeratorMuteChanged is the Effect that tells whether a moderator's mute holds for one of the session's
// tracks. While it does, the owner discards the track's packets.
type ModeratorMuteChanged struct {
	TrackID string
	Muted   bool
}

func (ModeratorMuteChanged) isEffect() {}

// reportModeratedJoin reports the tracks that the owner muted in the join or left out of it.
func (c *Client) reportModeratedJoin() {
	for _, requested := range c.config.Join.Tracks {
		if track, _, found := c.roster.FindTrack(requested.ID); !found {
			c.reportWithdrawnGrant(requested)
		} else if track.Muted && !requested.Muted {
			c.emit(ModeratorMuteChanged{TrackID: track.ID, Muted: true})
		}
	}
}

// reportModeration reports what moderation did to the session's tracks in event, which followed before.
func (c *Client) reportModeration(before roster.Roster, event protocol.Event) {
	if event.Identity != c.welcome.Identity {
		return
	}
	self, _ := before.FindParticipant(event.Identity)
	for _, track := range self.Tracks {
		switch {
		case event.Type == protocol.EventModeratorMuted && slices.Contains(event.Kinds, track.Kind):
			c.emit(ModeratorMuteChanged{TrackID: track.ID, Muted: true})
		case event.Type == protocol.EventUnmuted && event.TrackID == track.ID:
			c.emit(ModeratorMuteChanged{TrackID: track.ID})
		case event.Type == protocol.EventCodecFallback:
			c.markIntentOutdated()
		case event.Type == protocol.EventGrantsChanged && !event.Grants.CanPublish(track.Kind):
			c.markIntentOutdated()
			c.reportWithdrawnGrant(track)
		case event.Type == protocol.EventUnpublished && event.Reason != "" && event.TrackID == track.ID && !c.isUnpublishPending(track.ID):
			// The reply that rejected the track was lost with its connection.
			c.markIntentOutdated()
			c.emit(TrackRejected{TrackID: track.ID, Reason: "the server unpublished the track: " + string(event.Reason)})
		}
	}
	if event.Type == protocol.EventPublished && event.Track.Muted && !c.isMutedPublishPending(event.RequestID) {
		c.emit(ModeratorMuteChanged{TrackID: event.Track.ID, Muted: true})
	}
}

func (c *Client) isMutedPublishPending(requestID uint64) bool {
	return slices.ContainsFunc(c.getSendableRequests(), func(pending pendingRequest) bool {
		return pending.ID == requestID && pending.Action == protocol.ActionPublish && pending.Track.Muted
	})
}

func (c *Client) isUnpublishPending(trackID string) bool {
	return slices.ContainsFunc(c.pending, func(pending pendingRequest) bool {
		return pending.Action == protocol.ActionUnpublish && pending.TrackID == trackID
	})
}

func (c *Client) reportWithdrawnGrant(track protocol.Track) {
	c.emit(TrackRejected{TrackID: track.ID, Reason: "a moderator withdrew the grant to publish " + string(track.Kind)})
}
