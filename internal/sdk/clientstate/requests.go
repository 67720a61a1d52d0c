package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// resendDelay follows a retry outcome.
const resendDelay = time.Second

// pendingRequest is a request without a final outcome.
type pendingRequest struct {
	protocol.Request
	tag any
}

func (c *Client) handleSubmit(submit Submit) {
	c.lastRequestID++
	submit.Request.ID = c.lastRequestID
	if submit.Request.Action == protocol.ActionUnmute {
		submit.Request.Sequence = c.roster.Sequence
	}
	if submit.Request.Action == protocol.ActionPublish {
		c.addSimulcastTrack(submit.Request.Track.ID, submit.LayerCount)
	}
	c.pending = append(c.pending, pendingRequest{Request: submit.Request, tag: submit.Tag})
	c.emit(Requested{Request: submit.Request})
	c.markIntentOutdated()
	if submit.Request.Action == protocol.ActionLeave {
		c.startLeave()
	}
}

// getSendableRequests returns the pending requests whose outcomes the owner will still have if they
// are repeated. A leave waits for all earlier outcomes, because they end with the session.
func (c *Client) getSendableRequests() []pendingRequest {
	for index, request := range c.pending {
		if request.Action == protocol.ActionLeave || request.ID >= c.pending[0].ID+protocol.MaxPendingRequests {
			return c.pending[:max(index, 1)]
		}
	}
	return c.pending
}

func (c *Client) sendRequests() {
	if c.primary == nil {
		return
	}
	if c.primary.resendAt != 0 && c.uptime >= c.primary.resendAt {
		c.primary.resendAt, c.primary.lastSentID = 0, 0
	}
	for _, pending := range c.getSendableRequests() {
		if pending.ID > c.primary.lastSentID {
			c.primary.lastSentID = pending.ID
			c.sendOnLink(c.ownerLink, protocol.ClientMessage{Request: &pending.Request})
		}
	}
}

func (c *Client) handleOutcome(outcome protocol.Outcome) {
	index := slices.IndexFunc(c.getSendableRequests(), func(pending pendingRequest) bool { return pending.ID == outcome.RequestID })
	switch {
	case index < 0:
		// The request was sent twice.
	case outcome.Error != nil && !outcome.Error.IsFinal():
		if c.primary.resendAt == 0 {
			c.primary.resendAt = c.uptime + resendDelay
		}
	default:
		if c.pending[index].Action == protocol.ActionEnterGroup {
			c.enteredGroupAt = new(c.uptime)
		}
		c.emit(Completed{Outcome: outcome, Tag: c.pending[index].tag})
		// Shifting the few earlier requests keeps a long queue linear.
		copy(c.pending[1:], c.pending[:index])
		c.pending = c.pending[1:]
		c.markIntentOutdated()
	}
}

// listIntendedTracks returns the tracks that the session will have if its sendable requests succeed.
func (c *Client) listIntendedTracks() []protocol.Track {
	if c.isJoinCanceled() {
		return nil
	}
	if c.welcome == nil {
		return c.config.Join.Tracks
	}
	self, _ := c.roster.FindParticipant(c.welcome.Identity)
	tracks := slices.Clone(self.Tracks)
	// A request stays pending between its event and its outcome, so it may already be applied.
	for _, request := range c.getSendableRequests() {
		switch request.Action {
		case protocol.ActionUnpublish:
			tracks = slices.DeleteFunc(tracks, func(track protocol.Track) bool { return track.ID == request.TrackID })
		case protocol.ActionPublish:
			if !slices.ContainsFunc(tracks, func(track protocol.Track) bool { return track.ID == request.Track.ID }) {
				tracks = append(tracks, *request.Track)
			}
		}
	}
	// The owner will reject the requests for the tracks beyond the limit.
	return tracks[:min(len(tracks), protocol.MaxTracksPerParticipant)]
}
