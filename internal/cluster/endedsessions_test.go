package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestHeldHelloOfAnEndedSessionGetsItsFinalError(t *testing.T) {
	now, hash := time.Unix(1_800_000_000, 0), room.HashSecret(secret)
	batch := room.State{}.BeginBatch(1, now)
	batch.Join(hash, auth.Claims{Identity: "alice", IssuedAt: now, ExpiresAt: now.Add(time.Minute)}, protocol.Join{})
	live := batch.State
	batch.EndSession(hash, protocol.CodeSessionExpired)
	var forgotten room.State
	forgotten.Sequence = 2

	for name, test := range map[string]struct {
		state       room.State
		sequence    uint64
		epochOffset int64
		expected    protocol.ErrorCode
	}{
		"live":                      {state: live, sequence: 1},
		"expired":                   {state: batch.State, sequence: 1, expected: protocol.CodeSessionExpired},
		"forgotten":                 {state: forgotten, sequence: 2, expected: protocol.CodeSessionNotFound},
		"client has a later event":  {state: forgotten, sequence: 3},
		"client has a later epoch":  {state: forgotten, sequence: 2, epochOffset: 1},
		"canceled join is unproven": {state: forgotten},
	} {
		t.Run(name, func(t *testing.T) {
			owner := newFixture(t, peerA)
			owner.sendHello(protocol.Hello{Join: &protocol.Join{}, Redirected: true}, auth.Claims{Room: roomName})
			position := replica.Position{Epoch: owner.readOwnership().Epoch, Index: 1}
			owner.stepAgent(cluster.RoomCommitted{Room: roomName, Committed: replica.Committed{Position: position, State: test.state}})

			holder := newFixture(t, peerA)
			holder.setOwner(peerA, store.ClaimCreate)
			resume := &protocol.Resume{Sequence: test.sequence}
			id := holder.sendHello(protocol.Hello{Resume: resume, Epoch: position.Epoch + test.epochOffset, Suspects: []string{peerA.Incarnation}}, auth.Claims{Room: roomName})
			owner.stepAgent(filterEffects[cluster.SendProbe](holder)[0].Probe)
			for _, send := range filterEffects[cluster.SendWaitingReport](owner) {
				holder.stepAgent(send.Report)
			}
			if test.expected == "" {
				require.Nil(t, holder.getLastMessage(id).Error)
			} else {
				holder.requireError(id, test.expected)
			}
		})
	}
}

func TestDrainingNodeGivesAnEndedSessionItsFinalError(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.setOwner(peerA, store.ClaimCreate)
	f.stepAgent(cluster.Drain{})
	requireResumeError := func(code protocol.ErrorCode) { f.requireError(f.sendResume(peerA.Incarnation), code) }
	reportSession := func(hash room.SecretHash, reason *protocol.Error, sequence uint64) {
		session := cluster.EndedSession{Room: roomName, SecretHash: hash, Reason: reason, Epoch: id.Epoch, Sequence: sequence}
		f.stepAgent(cluster.WaitingReport{Relayed: true, Ended: []cluster.EndedSession{session}})
		f.advanceTime(time.Second)
	}
	banned := protocol.Errorf(protocol.CodeBanned, "identity is banned")
	reportSession(room.HashSecret("another secret"), banned, 2)
	reportSession(room.HashSecret(secret), nil, 0)
	requireResumeError(protocol.CodeRetry)
	require.NotEmpty(t, filterEffects[cluster.SendProbe](f))

	reportSession(room.HashSecret(secret), nil, 2)
	requireResumeError(protocol.CodeSessionNotFound)
	reportSession(room.HashSecret(secret), banned, 2)
	requireResumeError(protocol.CodeBanned)
	f.advanceTime(15 * time.Second)
	requireResumeError(protocol.CodeRetry)
}
