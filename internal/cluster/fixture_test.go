package cluster_test

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/cluster/storecall"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	roomName  = "algebra"
	localHost = "local host"
	localZone = "local zone"
	secret    = "secret"
	capacity  = 30_000
	tick      = cluster.TickInterval
)

var localNode, peerA, peerB = buildNode("local"), buildNode("peer-a"), buildNode("peer-b")

func buildNode(name string) store.Node {
	return store.Node{Node: protocol.Node{Name: name, Incarnation: name + "-1", URL: "ws://" + name}}
}

// fixture drives the Agent of localNode on a virtual clock. Its peers are only records and leases in
// an in-memory store.
type fixture struct {
	t             testing.TB
	now           time.Time
	store         *memstore.Store
	agent         *cluster.Agent
	watchRevision int64

	renewingPeers []store.Node
	probeOutcome  cluster.ProbeOutcome
	probeReply    *reachability.Reply
	// dropsProbes leaves every probe in flight.
	dropsProbes bool
	// renewalsFail drops the renewals of localNode.
	renewalsFail bool
	// readsFail drops its reads of owner records.
	readsFail bool
	// reportReadsFail drops its reads of reports.
	reportReadsFail bool
	// claimsFail drops its claims.
	claimsFail bool
	// isWatchStalled withholds the updates of the watch.
	isWatchStalled bool
	// exchangeOutcomes answers the exchanges with its nodes. The test answers all others.
	exchangeOutcomes map[store.Node]cluster.ProbeOutcome
	// votersListChanges is cleared for voters that need the rooms named, as those of release 0.3.0 do.
	votersListChanges bool

	// feedOutcomes overrides the answer to the feeds of its nodes. isStandbyStuck makes standbys install nothing.
	feedOutcomes                        map[store.Node]cluster.ProbeOutcome
	isStandbyStuck                      bool
	canStandbyClaim, isStandbyActivated bool
	areFeedsUnanswered                  bool
	// degradedPeers cannot claim, whatever canStandbyClaim is.
	degradedPeers []store.Node
	replicaIDs    map[string]cluster.ReplicaID

	// helloDelay is the age of each connection when its Hello arrives.
	helloDelay       time.Duration
	lastConnectionID replica.ConnectionID
	effects          []cluster.Effect
}

// newFixture returns an agent whose renewals have been stable for long enough to judge other leases.
func newFixture(t testing.TB, peers ...store.Node) *fixture {
	return startAgent(t, memstore.New(), peers...)
}

// startAgent is newFixture for a node that joins the cluster of roomStore.
func startAgent(t testing.TB, roomStore *memstore.Store, peers ...store.Node) *fixture {
	return startAgentInRegion(t, roomStore, "", peers...)
}

func startAgentInRegion(t testing.TB, roomStore *memstore.Store, region string, peers ...store.Node) *fixture {
	f := &fixture{
		t: t, now: time.Unix(1_800_000_000, 0), store: roomStore, watchRevision: roomStore.ListRecords().Revision,
		replicaIDs: map[string]cluster.ReplicaID{}, renewingPeers: peers, probeOutcome: cluster.ProbeAlive,
		agent: cluster.New(cluster.Config{
			Node: localNode, Host: localHost, Zone: localZone, Region: region, Version: "v1.9.0", Capacity: capacity, ResumeWindow: protocol.DefaultResumeWindow,
		}),
	}
	f.stepAgent(cluster.DecodeWatchUpdate(f.store.ListRecords()))
	for _, peer := range peers {
		f.putNode(store.NodeRecord{Node: peer, Quorum: int64(len(peers)/2 + 1)})
	}
	f.advanceTime(3 * time.Second)
	require.True(t, f.agent.IsReady())
	return f
}

// stepAgent delivers inputs, and then the results of the effects and the watch until there are none.
func (f *fixture) stepAgent(inputs ...cluster.Input) {
	var results []cluster.Input
	for _, effect := range f.agent.Step(f.now, inputs...) {
		f.effects = append(f.effects, effect)
		if result := f.executeEffect(effect); result != nil {
			results = append(results, result)
		}
	}
	if update := f.store.ReadUpdates(f.watchRevision); update.Revision > f.watchRevision && !f.isWatchStalled {
		f.watchRevision = update.Revision
		results = append(results, cluster.DecodeWatchUpdate(update))
	}
	if len(results) > 0 {
		f.stepAgent(results...)
	}
}

func (f *fixture) executeEffect(effect cluster.Effect) cluster.Input {
	if _, isRenewal := effect.(cluster.RenewLease); isRenewal && f.renewalsFail {
		return nil
	}
	if _, isRead := effect.(cluster.GetOwnership); isRead && f.readsFail {
		return nil
	}
	if _, isRead := effect.(cluster.TakeReports); isRead && f.reportReadsFail {
		return cluster.TakeReportsResult{Err: context.DeadlineExceeded}
	}
	if _, isClaim := effect.(cluster.Claim); isClaim && f.claimsFail {
		return nil
	}
	switch effect := effect.(type) {
	case cluster.RenewLease, cluster.ListLeases, cluster.PutNode, cluster.SweepNode, cluster.RemoveNode, cluster.GetOwnership, cluster.Claim,
		cluster.PutReports, cluster.TakeReports:
		result, err := storecall.Execute(f.t.Context(), f.store, effect)
		require.NoError(f.t, err)
		return result
	case cluster.StartReplica:
		f.replicaIDs[effect.Replica.Room] = effect.Replica
		return nil
	case cluster.SendFeed:
		if f.areFeedsUnanswered {
			return nil
		}
		return f.answerFeed(effect)
	case cluster.SendProbe:
		if f.dropsProbes {
			return nil
		}
		return cluster.ProbeResult{Incarnation: effect.Target.Incarnation, Outcome: f.probeOutcome, Reply: f.probeReply}
	case cluster.SendExchange:
		if outcome, found := f.exchangeOutcomes[effect.Target]; found {
			return cluster.ExchangeResult{Request: effect, Outcome: outcome, Reply: cluster.ExchangeReply{HasAllChanges: f.votersListChanges}}
		}
		return nil
	default:
		return nil
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / tick {
		f.now = f.now.Add(tick)
		for _, peer := range f.renewingPeers {
			_, err := f.store.RenewLease(f.t.Context(), peer.Incarnation)
			require.NoError(f.t, err)
		}
		f.stepAgent()
	}
}

func (f *fixture) putNode(record store.NodeRecord) {
	record.Capacity = cmp.Or(record.Capacity, capacity)
	require.NoError(f.t, f.store.PutNode(f.t.Context(), record))
	f.stepAgent()
}

func (f *fixture) readOwnership() store.Ownership {
	ownership, err := f.store.GetOwnership(f.t.Context(), roomName)
	require.NoError(f.t, err)
	return ownership
}

// setOwner writes an owner record for node.
func (f *fixture) setOwner(node store.Node, reason store.ClaimReason) cluster.RoomID {
	result, err := f.store.Claim(f.t.Context(), store.Claim{Room: roomName, PreviousEpoch: f.readOwnership().Epoch, Owner: node, Reason: reason})
	require.NoError(f.t, err)
	f.stepAgent()
	return cluster.RoomID{Name: roomName, Epoch: result.Ownership.Epoch}
}

func (f *fixture) sendHello(hello protocol.Hello, claims auth.Claims) replica.ConnectionID {
	f.lastConnectionID++
	hello.Secret, claims.ExpiresAt = secret, f.now.Add(time.Hour)
	f.stepAgent(cluster.Route{Room: claims.Room, Attach: replica.Attach{Connection: f.lastConnectionID, Hello: hello, Claims: claims, AcceptedAt: f.now.Add(-f.helloDelay)}})
	return f.lastConnectionID
}

func (f *fixture) sendJoin(name, preferredNode string) replica.ConnectionID {
	return f.sendHello(protocol.Hello{Join: &protocol.Join{}}, auth.Claims{Room: name, Node: preferredNode})
}

func (f *fixture) sendResume(suspects ...string) replica.ConnectionID {
	return f.sendHello(protocol.Hello{Resume: &protocol.Resume{Room: roomName, Sequence: 1}, Suspects: suspects}, auth.Claims{Room: roomName})
}

func (f *fixture) getLastMessage(id replica.ConnectionID) (message protocol.ServerMessage) {
	for _, send := range filterEffects[cluster.SendToClient](f) {
		if send.Connection == id {
			message = send.Message
		}
	}
	return message
}

// requireClaim asserts that the agent has claimed and started the room exactly once, for reason.
func (f *fixture) requireClaim(reason store.ClaimReason) cluster.RoomClaimed {
	f.t.Helper()
	starts := filterEffects[cluster.RoomClaimed](f)
	require.Len(f.t, starts, 1)
	require.Equal(f.t, reason, starts[0].Reason)
	require.Equal(f.t, localNode, f.readOwnership().Owner)
	return starts[0]
}

func (f *fixture) requireNoClaim() {
	f.t.Helper()
	require.Empty(f.t, filterEffects[cluster.Claim](f))
}

func (f *fixture) requireError(id replica.ConnectionID, code protocol.ErrorCode) {
	f.t.Helper()
	err := f.getLastMessage(id).Error
	require.NotNil(f.t, err)
	require.Equal(f.t, code, err.Code)
}

func filterEffects[T cluster.Effect](f *fixture) (matches []T) {
	for _, effect := range f.effects {
		if match, ok := effect.(T); ok {
			matches = append(matches, match)
		}
	}
	return matches
}

func filterRoomInputs[T replica.Input](f *fixture) (matches []T) {
	for _, send := range filterEffects[cluster.SendToRoom](f) {
		if match, ok := send.Input.(T); ok {
			matches = append(matches, match)
		}
	}
	return matches
}

// buildSize returns the size of a room in which everyone receives everyone's 1.6 tracks.
func buildSize(participantCount int) replica.Size {
	return replica.Size{ParticipantCount: participantCount, SubscriptionCount: participantCount * (participantCount - 1) * 8 / 5}
}

// createRooms starts unpinned rooms with the given loads on localNode.
func (f *fixture) createRooms(loads ...int) (ids []cluster.RoomID) {
	for _, load := range loads {
		name := fmt.Sprint("room-", f.lastConnectionID)
		f.sendHello(protocol.Hello{Join: &protocol.Join{}, Redirected: true}, auth.Claims{Room: name})
		starts := filterEffects[cluster.RoomClaimed](f)
		id := starts[len(starts)-1].Room
		require.Equal(f.t, name, id.Name)
		f.setRoomLoad(id, load)
		ids = append(ids, id)
	}
	return ids
}

func (f *fixture) setRoomLoad(id cluster.RoomID, load int) {
	f.setRoomSize(id, replica.Size{SubscriptionCount: load})
}

func (f *fixture) setRoomSize(id cluster.RoomID, size replica.Size) {
	f.sendReport(id, replica.Report{IsOwner: true, Size: size})
}

func (f *fixture) sendReport(id cluster.RoomID, report replica.Report) {
	report.Position.Epoch = id.Epoch
	f.stepAgent(cluster.ReplicaReport{Replica: f.replicaIDs[id.Name], Report: report})
}

func buildPrepared(id cluster.RoomID, target store.Node) cluster.RoomHandover {
	return cluster.RoomHandover{Room: id, Handover: replica.Handover{Target: &target, IsPrepared: true}}
}

// claimRoom writes the owner record with which node takes the room.
func (f *fixture) claimRoom(id cluster.RoomID, node store.Node) store.Ownership {
	result, err := f.store.Claim(f.t.Context(), store.Claim{Room: id.Name, PreviousEpoch: id.Epoch, Owner: node, Reason: store.ClaimHandover})
	require.NoError(f.t, err)
	require.True(f.t, result.Claimed)
	f.stepAgent()
	return result.Ownership
}

func (f *fixture) addPeer(peer store.Node) {
	f.renewingPeers = append(f.renewingPeers, peer)
	f.advanceTime(tick)
	f.putNode(store.NodeRecord{Node: peer})
}

func (f *fixture) getPublishedRecord() store.NodeRecord {
	writes := filterEffects[cluster.PutNode](f)
	return writes[len(writes)-1].Record
}
