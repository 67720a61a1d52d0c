package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// moderationCall is one request to the admin API. It is repeated until an owner confirms it.
type moderationCall struct {
	room.Moderation
	roomName string
	result   *room.ModerationResult
	// isConfirmed tells that the API has answered with status 200.
	isConfirmed bool
	// laterCallIndex is the index of the first call that started after result was set.
	laterCallIndex int
}

// getEffectiveGrants returns the call's grants, in which screen_audio requires audio and screen requires video.
func (c *moderationCall) getEffectiveGrants() *protocol.Grants {
	grants := &protocol.Grants{Subscribe: c.Grants.Subscribe, Send: c.Grants.Send}
	for _, kind := range c.Grants.Publish {
		if kind.IsVideo() && c.Grants.CanPublish(protocol.KindVideo) || !kind.IsVideo() && c.Grants.CanPublish(protocol.KindAudio) {
			grants.Publish = append(grants.Publish, kind)
		}
	}
	return grants
}

func (sim *simulation) scheduleModeration() {
	sim.repeatWithClient(2*time.Second, sim.moderateClient)
}

func (sim *simulation) moderateClient(c *client) {
	if sim.oracle.getRoom(c.claims.Room).state.Instance == 0 {
		return // The API answers not_found.
	}
	if c.claims.Kind.IsHidden() {
		return
	}
	kinds := auth.AllGrants().Publish
	index := sim.random.IntN(len(kinds))
	command := room.Moderation{Action: room.ModerationMute, Identity: c.claims.Identity}
	switch sim.random.IntN(10) {
	case 0:
		command.Action = room.ModerationRemove
	case 1, 2:
		command.Action, command.Grants = room.ModerationSetGrants, protocol.Grants{Publish: kinds[index:], Subscribe: sim.random.IntN(3) > 0, Send: sim.drawSendGrant()}
	default:
		command.Kinds = kinds[:index+1]
	}
	sim.startModeration(c.claims.Room, command)
}

// closeModeratedRooms ends the restrictions that would keep those rooms in the store.
func (sim *simulation) closeModeratedRooms() {
	for _, call := range sim.moderationCalls {
		if !sim.wasModerated(call.roomName, "", room.ModerationClose) {
			sim.startModeration(call.roomName, room.Moderation{Action: room.ModerationClose})
		}
	}
}

func (sim *simulation) wasModerated(roomName, identity string, action room.ModerationAction) bool {
	return slices.ContainsFunc(sim.moderationCalls, func(call *moderationCall) bool {
		return call.roomName == roomName && call.Identity == identity && call.Action == action
	})
}

func (sim *simulation) startModeration(roomName string, command room.Moderation) {
	command.IdempotencyKey = fmt.Sprint("key-", len(sim.moderationCalls))
	call := &moderationCall{Moderation: command, roomName: roomName}
	sim.logf("moderator sends %+v to %s", command, roomName)
	sim.moderationCalls = append(sim.moderationCalls, call)
	sim.sendModeration(call)
}

// sendModeration sends call to the room's owner, and again after a timeout, so that attempts overlap.
func (sim *simulation) sendModeration(call *moderationCall) {
	if call.isConfirmed {
		return
	}
	sim.schedule(sim.drawDuration(time.Millisecond, time.Second), func() { sim.sendModeration(call) })
	ownership, _ := sim.store.GetOwnership(context.Background(), call.roomName)
	if ownership.Epoch == 0 {
		return
	}
	n := sim.findHost(ownership.Owner.URL).node
	n.sendToAgent(cluster.ModerateRoom{Room: call.roomName, Moderate: replica.Moderate{Command: call.Moderation, Tag: call}, Revision: ownership.Revision})
}

func (r *runningRoom) handleModerationReply(reply replica.ModerationReply) {
	sim, call := r.node.simulation, reply.Tag.(*moderationCall)
	if reply.Result.Error != nil {
		sim.counts["moderation: "+string(reply.Result.Error.Code)]++
		return
	}
	if call.result == nil {
		call.laterCallIndex = len(sim.moderationCalls)
	} else if *call.result != reply.Result {
		failf("%+v had the results %+v and %+v", call.Moderation, *call.result, reply.Result)
	}
	if call.Action.CarriesData() {
		sim.messages.checkBackendResult(call.Moderation, reply.Result)
		call.result, call.isConfirmed = &reply.Result, true
		return
	}
	call.result, r.confirmedSequence = &reply.Result, max(r.confirmedSequence, reply.Result.Sequence)
	sim.oracle.checkTable(r)
	r.confirmModeration(call, reply)
}

// confirmModeration asks the agent, as the admin API does, whether every replica enforces reply. Otherwise the
// call is repeated.
func (r *runningRoom) confirmModeration(call *moderationCall, reply replica.ModerationReply) {
	sim, id := r.node.simulation, cluster.RoomID{Name: r.id.Room, Epoch: reply.Position.Epoch}
	history := sim.oracle.getRoom(id.Name)
	r.node.sendToAgent(cluster.ConfirmRoom{Room: id, Index: reply.Position.Index, Sequence: reply.Result.Sequence, Tag: func(forwardingNodes []string) {
		if len(forwardingNodes) > 0 {
			sim.counts["moderation: unconfirmed"]++
			return
		}
		call.isConfirmed, history.confirmedSequence = true, max(history.confirmedSequence, reply.Result.Sequence)
		sim.checkConfirmedRestrictions()
	}})
}

// findModerationDivergence returns nil once every call is confirmed, and has taken effect exactly once.
func (sim *simulation) findModerationDivergence() error {
	var expectedCount uint64
	for _, call := range sim.moderationCalls {
		if !call.isConfirmed {
			return fmt.Errorf("%+v is not confirmed", call.Moderation)
		}
		if !call.Action.ChangesGroups() { // Its one event changes many sessions.
			expectedCount += call.result.SessionCount
		}
	}
	if count := sim.counts[moderationEventCount]; uint64(count) != expectedCount {
		return fmt.Errorf("logs have %d moderation events, but the results report %d", count, expectedCount)
	}
	return nil
}
