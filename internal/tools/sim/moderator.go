package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/protocol"
)

// moderationCall is one request to the admin API. It is repeated until an owner answers it.
type moderationCall struct {
	room.Moderation
	roomName string
	result   *room.ModerationResult
	// laterCallIndex is the index of the first call that started after result was set.
	laterCallIndex int
}

// getEffectiveGrants returns the call's grants, in which screen_audio requires audio and screen requires video.
func (c *moderationCall) getEffectiveGrants() *protocol.Grants {
	grants := &protocol.Grants{Subscribe: c.Grants.Subscribe}
	for _, kind := range c.Grants.Publish {
		if kind.IsVideo() && c.Grants.CanPublish(protocol.KindVideo) || !kind.IsVideo() && c.Grants.CanPublish(protocol.KindAudio) {
			grants.Publish = append(grants.Publish, kind)
		}
	}
	return grants
}

func (w *world) scheduleModeration() {
	w.schedule(w.drawDuration(0, 2*time.Second), func() {
		if w.quiet {
			return
		}
		if len(w.clients) > 0 {
			w.moderateClient(drawItem(w, w.clients))
		}
		w.scheduleModeration()
	})
}

func (w *world) moderateClient(c *client) {
	if w.oracle.getRoom(c.claims.Room).state.Instance == 0 {
		return // The API answers not_found.
	}
	kinds := auth.AllGrants().Publish
	index := w.random.IntN(len(kinds))
	command := room.Moderation{Action: room.ModerationMute, Identity: c.claims.Identity}
	switch w.random.IntN(10) {
	case 0:
		command.Action = room.ModerationRemove
	case 1, 2:
		command.Action, command.Grants = room.ModerationSetGrants, protocol.Grants{Publish: kinds[index:], Subscribe: w.random.IntN(3) > 0}
	default:
		command.Kinds = kinds[:index+1]
	}
	w.startModeration(c.claims.Room, command)
}

// closeModeratedRooms ends the restrictions that would keep those rooms in the store.
func (w *world) closeModeratedRooms() {
	for _, call := range w.moderationCalls {
		if !w.wasModerated(call.roomName, "", room.ModerationClose) {
			w.startModeration(call.roomName, room.Moderation{Action: room.ModerationClose})
		}
	}
}

func (w *world) wasModerated(roomName, identity string, action room.ModerationAction) bool {
	return slices.ContainsFunc(w.moderationCalls, func(call *moderationCall) bool {
		return call.roomName == roomName && call.Identity == identity && call.Action == action
	})
}

func (w *world) startModeration(roomName string, command room.Moderation) {
	command.IdempotencyKey = fmt.Sprint("key-", len(w.moderationCalls))
	call := &moderationCall{Moderation: command, roomName: roomName}
	w.logf("moderator sends %+v to %s", command, roomName)
	w.moderationCalls = append(w.moderationCalls, call)
	w.sendModeration(call)
}

// sendModeration sends call to the room's owner, and again after a timeout, so that attempts overlap.
func (w *world) sendModeration(call *moderationCall) {
	if call.result != nil {
		return
	}
	w.schedule(w.drawDuration(time.Millisecond, time.Second), func() { w.sendModeration(call) })
	ownership, _ := w.store.GetOwnership(context.Background(), call.roomName)
	if ownership.Epoch == 0 {
		return
	}
	n := w.findHost(ownership.Owner.URL).node
	n.execute(func() {
		for _, running := range n.rooms {
			if running.id.Name == call.roomName && running.id.Epoch == ownership.Epoch {
				running.deliver(owner.Moderate{Command: call.Moderation, Tag: call})
			}
		}
	})
}

func (r *runningRoom) handleModerationReply(reply owner.ModerationReply) {
	w, call := r.node.world, reply.Tag.(*moderationCall)
	if reply.Result.Error != nil {
		w.counts["moderation: "+string(reply.Result.Error.Code)]++
		return
	}
	if call.result == nil {
		call.laterCallIndex = len(w.moderationCalls)
	} else if *call.result != reply.Result {
		failf("%+v had the results %+v and %+v", call.Moderation, *call.result, reply.Result)
	}
	call.result, r.confirmedSequence = &reply.Result, max(r.confirmedSequence, reply.Result.Sequence)
	w.oracle.checkTable(r)
	r.confirmModeration(reply.Result.Sequence)
}

// confirmModeration asks the agent, as the admin API does, until it confirms the events up to sequence.
func (r *runningRoom) confirmModeration(sequence uint64) {
	w := r.node.world
	history := w.oracle.getRoom(r.id.Name)
	r.node.sendToAgent(cluster.ConfirmRoom{Room: r.id, Tag: func(forwardingNodes []string) {
		if len(forwardingNodes) == 0 {
			history.confirmedEpoch, history.confirmedSequence = max(history.confirmedEpoch, r.id.Epoch), max(history.confirmedSequence, sequence)
			w.checkConfirmedRestrictions()
		} else if !r.stopped {
			w.counts["moderation: unconfirmed"]++
			r.confirmModeration(sequence)
		}
	}})
}

// findModerationDivergence returns nil once every call has a result, and has taken effect exactly once.
func (w *world) findModerationDivergence() error {
	var expectedCount uint64
	for _, call := range w.moderationCalls {
		if call.result == nil {
			return fmt.Errorf("%+v has no result", call.Moderation)
		}
		expectedCount += call.result.SessionCount
	}
	if count := w.counts[moderationEventCount]; uint64(count) != expectedCount {
		return fmt.Errorf("logs have %d moderation events, but the results report %d", count, expectedCount)
	}
	return nil
}
