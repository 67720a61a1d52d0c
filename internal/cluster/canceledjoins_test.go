package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestJoinIsRefusedAfterTheResumeThatCanceledIt(t *testing.T) {
	f, claims := newFixture(t, peerA), auth.Claims{Room: roomName, Node: localNode.Name}
	f.requireError(f.sendHello(protocol.Hello{Resume: &protocol.Resume{}, Generation: 2}, claims), protocol.CodeSessionNotFound)
	f.advanceTime(5 * time.Second)
	f.requireError(f.sendHello(protocol.Hello{Join: &protocol.Join{}, Generation: 1}, claims), protocol.CodeRetry)
	f.requireNoClaim()

	f.sendHello(protocol.Hello{Join: &protocol.Join{}, Generation: 3}, claims)
	f.requireClaim(store.ClaimCreate)
}

func TestHeldJoinDoesNotRecreateADeletedRoom(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.setOwner(peerA, store.ClaimCreate)
	held := f.sendHello(protocol.Hello{Join: &protocol.Join{}, Suspects: []string{peerA.Incarnation}}, auth.Claims{Room: roomName})
	require.NoError(t, f.store.DeleteRoom(t.Context(), store.Fence{Room: roomName, Epoch: id.Epoch, NextIndex: 1}))
	f.advanceTime(tick)
	f.requireError(held, protocol.CodeRetry)
	f.requireNoClaim()
}

func TestJoinIsRefusedAfterItsCancellationAtAnotherNode(t *testing.T) {
	canceling, claims := newFixture(t, peerA), auth.Claims{Room: roomName, Node: localNode.Name}
	canceling.isWatchStalled = true
	resume := canceling.sendHello(protocol.Hello{Resume: &protocol.Resume{}, Generation: 2}, claims)
	canceling.advanceTime(tick)
	require.Nil(t, canceling.getLastMessage(resume).Error, "the store may lack the cancellation")
	canceling.isWatchStalled = false
	canceling.advanceTime(tick)
	canceling.requireError(resume, protocol.CodeSessionNotFound)
	record := canceling.getPublishedRecord()
	record.Node = peerA

	for _, watchLag := range []time.Duration{0, time.Second} {
		f := newFixture(t, peerA)
		f.isWatchStalled, f.helloDelay = true, 2*time.Second
		f.putNode(record)
		join := f.sendHello(protocol.Hello{Join: &protocol.Join{}, Generation: 1}, claims)
		f.advanceTime(watchLag)
		f.isWatchStalled = false
		f.advanceTime(tick)
		f.requireError(join, protocol.CodeRetry)
	}
	canceling.advanceTime(11 * time.Second)
	require.Empty(t, canceling.getPublishedRecord().WaitingSessions)
}

func TestStalledWatchOnlyDelaysARecentJoin(t *testing.T) {
	f := newFixture(t, peerA)
	f.isWatchStalled = true
	f.sendJoin(roomName, localNode.Name)
	f.advanceTime(600 * time.Millisecond)
	require.Len(t, filterRoomInputs[replica.Attach](f), 1)
}
