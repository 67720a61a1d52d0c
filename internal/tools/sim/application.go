package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// application is the user of a client: it makes random changes, valid or not.
type application struct {
	// joinDelay is how long the network delays the first Hello, during which the user reloads the page.
	joinDelay time.Duration
	// successorIndex is the first client that started after that Hello, or 0.
	successorIndex int

	trackIDs []string
	// trackKinds has every track that was ever created, by id.
	trackKinds    map[string]protocol.TrackKind
	leaving       bool
	minTrackCount int
}

// cancelJoin starts a session of a new identity, which leaves while its join may be pending.
func (f fault) cancelJoin() {
	f.startClient(f.client.claims.Room, fmt.Sprint("visitor-", len(f.clients)))
	f.schedule(f.drawDuration(0, time.Second), f.clients[len(f.clients)-1].leaveRoom)
}

// delayJoin reloads a page twice. The first reload's Hello can arrive after the second has joined.
func (f fault) delayJoin() {
	f.reloadClient()
	f.clients[len(f.clients)-1].joinDelay = min(f.duration, 5*time.Second)
}

func (c *client) abandonJoin() {
	if sim := c.simulation; !sim.quiet {
		c.dead, c.successorIndex = true, len(sim.clients)
		sim.applyFault(&c.outages, c.joinDelay)
		sim.oracle.lastFaultEnd = max(sim.oracle.lastFaultEnd, sim.now+c.joinDelay)
		sim.startClient(c.claims.Room, c.claims.Identity)
	}
}

// hasH264 holds for two in three clients of the runs that finalize the upgrade.
func (c *client) hasH264() bool { return c.simulation.messages != nil && c.index%3 != 0 }

func (c *client) createTrack() protocol.Track {
	track := protocol.Track{
		ID:    fmt.Sprintf("track-%d-%d", c.index, len(c.trackKinds)+1),
		Kind:  drawItem(c.simulation, c.claims.Grants.Publish),
		Muted: c.simulation.random.IntN(4) == 0,
	}
	if track.Kind.IsVideo() && c.hasH264() {
		track.Codec, track.CanFallBack = protocol.CodecH264, true
	}
	c.trackIDs, c.trackKinds[track.ID] = append(c.trackIDs, track.ID), track.Kind
	return track
}

// forgetDeniedTrack gives up a track that the owner refused, which only grants without its kind may cause.
func (c *client) forgetDeniedTrack(trackID, reason string) {
	if !slices.ContainsFunc(c.simulation.moderationCalls, func(call *moderationCall) bool {
		return call.roomName == c.claims.Room && call.Identity == c.claims.Identity &&
			call.Action == room.ModerationSetGrants && !slices.Contains(call.getEffectiveGrants().Publish, c.trackKinds[trackID])
	}) {
		failf("%s had track %s rejected: %s", c, trackID, reason)
	}
	c.forgetTrack(trackID)
}

func (c *client) forgetTrack(trackID string) {
	c.trackIDs = slices.DeleteFunc(c.trackIDs, func(id string) bool { return id == trackID })
}

func (c *client) scheduleChanges() {
	c.simulation.schedule(c.simulation.drawDuration(0, 3*time.Second), func() {
		if !c.dead && !c.simulation.quiet {
			c.makeChanges(1)
			c.scheduleChanges()
		}
	})
}

func (c *client) makeChanges(count int) {
	for range count {
		if !c.leaving {
			c.step(clientstate.Submit{Request: c.drawRequest()})
		}
	}
}

func (c *client) drawRequest() protocol.Request {
	sim := c.simulation
	var roomTracks []protocol.Track
	for _, participant := range c.machine.Roster().Participants() {
		roomTracks = append(roomTracks, participant.Tracks...)
	}
	switch choice := sim.random.IntN(4); {
	case choice == 0 && len(roomTracks) > 0:
		action := drawItem(sim, []protocol.Action{protocol.ActionSubscribe, protocol.ActionUnsubscribe})
		return protocol.Request{Action: action, TrackID: drawItem(sim, roomTracks).ID}
	case choice == 1 && len(c.trackIDs) > 0:
		action := drawItem(sim, []protocol.Action{protocol.ActionMute, protocol.ActionUnmute})
		return protocol.Request{Action: action, TrackID: drawItem(sim, c.trackIDs)}
	case sim.random.IntN(4) < len(c.trackIDs) && len(c.trackIDs) > c.minTrackCount:
		index := sim.random.IntN(len(c.trackIDs))
		request := protocol.Request{Action: protocol.ActionUnpublish, TrackID: c.trackIDs[index]}
		c.trackIDs = slices.Delete(c.trackIDs, index, index+1)
		return request
	case c.claims.Kind.IsHidden():
		return protocol.Request{Action: protocol.ActionSubscribe, TrackID: "absent"}
	default:
		return protocol.Request{Action: protocol.ActionPublish, Track: new(c.createTrack())}
	}
}

func (c *client) leaveRoom() {
	c.leaving = true
	c.step(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionLeave}})
}
