package replica

import (
	"fmt"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/selection"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// Position identifies a committed state: the one after the batch at Index, as the owner of Epoch has it.
type Position struct {
	Epoch int64  `json:"epoch"`
	Index uint64 `json:"index"`
}

// Promote is the Input that makes the replica the owner, with the Log that the claim of Epoch has loaded.
type Promote struct {
	Epoch int64
	Log   store.Log
	// PreviousEpoch is the epoch that the claim has replaced.
	PreviousEpoch int64
	// IsOpened tells that the room had no owner, and was claimed for a join or a command.
	IsOpened bool
}

// Follow is the Input that brings a replica that does not own the room to Position.
type Follow struct {
	Position Position `json:"position"`
	Instance int64    `json:"instance"`
	// Snapshot, if set, is the state at Position. Otherwise Batches are the encoded batches that lead to it
	// from the replica's position.
	Snapshot []byte   `json:"snapshot,omitempty"`
	Batches  [][]byte `json:"batches,omitempty"`
	// LinkLimits are the owner's current ones.
	LinkLimits LinkLimits `json:"link_limits,omitempty"`
	// SpeakerOrder is the owner's, in a large room. With Batches it is set only if it has changed.
	SpeakerOrder selection.Order `json:"speaker_order,omitempty"`
	// Quality is the owner's Report.Quality, unless an earlier Follow had it.
	Quality []byte `json:"quality,omitempty"`
}

// Activate is the Input that makes a standby ask the publishers to send to it, before it owns the room.
type Activate struct {
	Activation protocol.Activation
	// MayYield tells that the node lacks a permit or the store, so the owner may well reverse the activation.
	MayYield bool
	// LacksCapacity tells that the node could not resend the outage without delaying other media.
	LacksCapacity bool
}

// ExpectHandover is the Input that tells a standby that its node is about to claim the room. The claim waits
// until every link is negotiated.
type ExpectHandover struct{ LinkLimits LinkLimits }

func (input ExpectHandover) applyTo(r *Replica) {
	r.mergesOffersAt = r.uptime + ClaimTimeout
	r.recordOwnerLimits(input.LinkLimits)
}

// Demote is the Input that reports a later epoch than the replica's. NewOwner is nil if the room was deleted.
// The replica keeps its links, and forwards what still reaches it.
type Demote struct{ NewOwner *protocol.Redirect }

// Stop is the Input that ends the replica's connections and forwarding.
type Stop struct{}

func (Stop) applyTo(r *Replica) { r.stopAndLinger() }

func (input Promote) applyTo(r *Replica) {
	if r.isStopped {
		return
	}
	restored, err := room.Restore(input.Log)
	if err != nil {
		r.fail(fmt.Errorf("restore the log: %w", err))
		return
	}
	r.endOwnership(nil)
	r.mover.recordEvents(r.state, restored.State, restored.Events)
	r.replaceState(restored.State, Position{Epoch: input.Epoch, Index: restored.LastIndex})
	r.moveTransports(input.PreviousEpoch, "")
	r.setActivation(protocol.Activation{Epoch: input.Epoch})
	r.effects.EndedEpoch = input.PreviousEpoch
	r.writer, r.ownedEpoch = newWriter(r, restored, input), input.Epoch
	r.writer.welcomeLinks()
	r.effects.Committed = &Committed{Position: r.position, State: r.state}
}

func (input Follow) applyTo(r *Replica) {
	if r.isStopped {
		return
	}
	r.recordOwnerLimits(input.LinkLimits)
	r.qualityLog.adoptFeed(input.Quality)
	r.mover.pausedUntil = min(r.mover.pausedUntil, r.uptime+moveDelay)
	if input.Snapshot != nil {
		restored, err := room.Restore(store.Log{Snapshot: input.Snapshot, SnapshotIndex: input.Position.Index})
		if err != nil {
			r.fail(fmt.Errorf("restore the owner's snapshot: %w", err))
			return
		}
		restored.State.Instance = input.Instance
		r.mover.recordEvents(r.state, restored.State, nil)
		r.replaceState(restored.State, input.Position)
	}
	for _, data := range input.Batches {
		if err := r.followBatch(data); err != nil {
			r.fail(fmt.Errorf("apply the owner's batch %d: %w", r.position.Index+1, err))
			return
		}
	}
	r.followOrder(input)
}

func (r *Replica) followBatch(data []byte) error {
	batch, err := room.DecodeBatch(store.Batch{Epoch: r.position.Epoch, Data: data})
	if err != nil {
		return err
	}
	if r.state, err = r.state.ApplyBatch(batch); err != nil {
		return err
	}
	r.position.Index++
	r.reconcileSessions(0)
	r.refreshMedia(batch.Events())
	return nil
}

// replaceState keeps the links of the sessions that are still live in state.
func (r *Replica) replaceState(state room.State, position Position) {
	r.state, r.position = state, position
	r.reconcileSessions(0)
	r.assignSyncGroups()
	r.refreshRanking(nil)
	for _, session := range r.sessions {
		if session.transport != nil {
			r.refreshSubscriptions(session)
		}
	}
}

func (input Activate) applyTo(r *Replica) {
	r.moveTransports(input.Activation.Epoch, input.findRefusalReason())
	r.setActivation(input.Activation)
	for _, session := range r.sessions {
		r.sendHeartbeat(session, protocol.Heartbeat{})
	}
}

func (r *Replica) setActivation(activation protocol.Activation) {
	if r.activation, r.tableChanged = activation, true; r.isActive() {
		r.inheritLinkLimits()
	}
}

func (r *Replica) isActive() bool {
	return r.activation != protocol.Activation{}
}

func (input Demote) applyTo(r *Replica) {
	// If this node is the new owner, a Promote follows, and a standby stays active until then.
	isOwnClaim := input.NewOwner != nil && input.NewOwner.Node == r.config.Node
	if !isOwnClaim || r.writer != nil {
		r.endOwnership(input.NewOwner)
	}
	if input.NewOwner != nil && !isOwnClaim {
		for _, session := range r.sessions {
			r.sendToSession(session, protocol.ServerMessage{NewOwner: input.NewOwner})
		}
	}
}

// endOwnership drops the activation and the writer, if there is one. newOwner may be nil.
func (r *Replica) endOwnership(newOwner *protocol.Redirect) {
	r.setActivation(protocol.Activation{})
	if w := r.writer; w != nil {
		r.writer = nil
		w.abandonClients(newOwner)
	}
}
