package cells

import (
	"context"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// countingStore is the store of the cell "other", which is the home of every room. It has no room.
type countingStore struct {
	cell.Store
	revision  int64
	readCount int
}

func (*countingStore) ID() string              { return "2" }
func (*countingStore) IsFinalized() bool       { return true }
func (*countingStore) GetStartTime() time.Time { return time.Time{} }
func (*countingStore) GetLossTime() time.Time  { return time.Time{} }

func (s *countingStore) ReadCell(context.Context) (store.CellRecord, error) {
	s.readCount++
	data, err := json.Marshal(cell.State{Name: "other", StoreID: "2", Maps: newRetiredService().state.Maps})
	return store.CellRecord{Data: data, Revision: s.revision}, err
}

func (s *countingStore) ReadRoomLocation(ctx context.Context, _ string) (store.RoomLocation, error) {
	record, err := s.ReadCell(ctx)
	return store.RoomLocation{Cell: record}, err
}

// claimStore evaluates only the guard of a claim.
type claimStore struct {
	store.Store
	cellStore *countingStore
}

func (s claimStore) Claim(_ context.Context, claim store.Claim) (store.ClaimResult, error) {
	if claim.Guard.CellRevision != s.cellStore.revision {
		return store.ClaimResult{}, nil
	}
	return store.ClaimResult{Claimed: true, Ownership: store.Ownership{Room: claim.Room, Epoch: 9}}, nil
}

func newHomeService(t *testing.T) (*Service, *countingStore) {
	cellStore := &countingStore{revision: 1}
	s, err := New(t.Context(), Config{Name: "other", Store: cellStore, CellStore: cellStore})
	require.NoError(t, err)
	cellStore.readCount = 0
	return s, cellStore
}

func buildOwnerUpdate(revision, epoch int64, incarnation string) store.Update {
	return store.Update{Revision: revision, Ownerships: []store.Ownership{{Room: "algebra", Epoch: epoch, Owner: store.Node{Node: protocol.Node{Incarnation: incarnation}}}}}
}

func TestJoinOfARunningRoomNeedsOneReadAfterItsClaim(t *testing.T) {
	s, cellStore := newHomeService(t)
	countReads := func() int {
		cellStore.readCount = 0
		target, err := s.RouteHello(t.Context(), protocol.Hello{}, "algebra", auth.Claims{})
		require.NoError(t, err)
		require.Nil(t, target)
		return cellStore.readCount
	}
	require.Equal(t, []int{1, 1}, []int{countReads(), countReads()}, "without an owner")
	s.RecordUpdate(buildOwnerUpdate(5, 5, "near"))
	require.Equal(t, []int{1, 0}, []int{countReads(), countReads()}, "the map may have got a loss time before the claim")

	s.RecordUpdate(buildOwnerUpdate(6, 6, "far"))
	_, err := s.refreshState(t.Context())
	require.NoError(t, err)
	require.Zero(t, countReads(), "after a refresh")

	confirmRead := s.owners.startRead()
	s.RecordUpdate(buildOwnerUpdate(7, 7, "near"))
	confirmRead()
	require.Equal(t, 1, countReads(), "after a read that started before the claim")
	s.RecordUpdate(buildOwnerUpdate(8, 0, ""))
	require.Equal(t, 1, countReads(), "after the deletion")
}

func TestCreationReadsOnlyAfterTheMapHasChanged(t *testing.T) {
	s, cellStore := newHomeService(t)
	for expectedReadCount := range 2 {
		result, err := s.GuardClaims(claimStore{cellStore: cellStore}).Claim(t.Context(), store.Claim{Room: "algebra"})
		require.NoError(t, err)
		require.True(t, result.Claimed)
		require.Equal(t, expectedReadCount, cellStore.readCount)
		cellStore.revision++
	}
}

// connectServices makes home answer the calls of s, and returns the URLs that s has called.
func connectServices(s, home *Service) *[]string {
	var calledURLs []string
	s.config.Store, s.config.Logger = &countingStore{}, slog.New(slog.DiscardHandler)
	s.config.CallPeer = func(ctx context.Context, _ time.Duration, peerURL string, input, output any) (err error) {
		calledURLs = append(calledURLs, peerURL)
		*output.(*answer), err = home.answerMessage(ctx, input.(message))
		return err
	}
	return &calledURLs
}

func TestJoinIsRedirectedToTheOwnerInAnotherCell(t *testing.T) {
	home, _ := newHomeService(t)
	s := newRetiredService()
	connectServices(s, home)
	for _, test := range []struct {
		owner, expected string
		suspects        []string
	}{{"far", "far", nil}, {"draining", "draining", nil}, {"swept", "near", nil}, {"far", "near", []string{"far"}}} {
		home.RecordUpdate(buildOwnerUpdate(5, 5, test.owner))
		target, err := s.RouteHello(t.Context(), protocol.Hello{Suspects: test.suspects}, "algebra", auth.Claims{})
		require.NoError(t, err)
		require.Equal(t, test.expected, target.Name, "owner %s", test.owner)
	}
}

func TestCallsMoveToANodeInTheSameRegion(t *testing.T) {
	home, _ := newHomeService(t)
	home.RecordUpdate(store.Update{Nodes: []store.NodeRecord{
		{Node: store.Node{Node: protocol.Node{Incarnation: "far"}, PeerURL: "far"}, Region: "west"},
		{Node: store.Node{Node: protocol.Node{Incarnation: "near"}, PeerURL: "near"}, Region: "east"},
	}})
	s := newRetiredService()
	clear(s.contacts)
	calledURLs := connectServices(s, home)
	for range 3 {
		s.exchangeStatus(t.Context(), cell.Cell{Name: "other", StoreID: "2", PeerURLs: []string{"far"}})
	}
	require.Equal(t, []string{"far", "near", "near"}, *calledURLs)
}

func TestExchangeRepeatsNoListOfNodes(t *testing.T) {
	home, _ := newHomeService(t)
	s := newRetiredService()
	connectServices(s, home)
	s.nodes = map[string]node{}
	var listCount int
	callPeer := s.config.CallPeer
	s.config.CallPeer = func(ctx context.Context, timeout time.Duration, peerURL string, input, output any) error {
		err := callPeer(ctx, timeout, peerURL, input, output)
		listCount = min(len(input.(message).Status.Nodes), 1) + min(len(output.(*answer).Status.Nodes), 1)
		return err
	}
	for _, incarnation := range []string{"first", "second"} {
		update := store.Update{Nodes: []store.NodeRecord{{Node: store.Node{Node: protocol.Node{Incarnation: incarnation}}}}}
		s.RecordUpdate(update)
		home.RecordUpdate(update)
		for _, expectedListCount := range []int{2, 0} {
			s.exchangeStatus(t.Context(), cell.Cell{Name: "other", StoreID: "2"})
			require.Equal(t, expectedListCount, listCount)
			require.Equal(t, home.listNodes(), s.copyContact("2").status.Nodes)
			require.Equal(t, s.listNodes(), home.copyContact(s.config.Store.ID()).status.Nodes)
		}
	}
}

func TestRunningRoomIsFoundWhileItsHomeIsLost(t *testing.T) {
	running, _ := newHomeService(t)
	s := newRetiredService()
	connectServices(s, running)
	lostHome := cell.Cell{Name: "lost", StoreID: "3", Weight: 1}
	s.state.Maps = []cell.Map{{Cells: []cell.Cell{lostHome, {Name: "own", StoreID: "1"}, {Name: "other", StoreID: "2"}}}}
	findCell := func(at *Service, room string) string {
		name, err := at.FindRoomCell(t.Context(), room, false)
		require.NoError(t, err)
		return name
	}
	running.RecordUpdate(buildOwnerUpdate(5, 5, "near"))
	require.Equal(t, "lost", findCell(s, "algebra"), "while the home answers")
	s.exchangeStatus(t.Context(), lostHome)
	require.Equal(t, []string{"other", "lost"}, []string{findCell(s, "algebra"), findCell(s, "geometry")})

	running.state.Maps = s.state.Maps
	require.Equal(t, []string{"other", "lost"}, []string{findCell(running, "algebra"), findCell(running, "geometry")})
}
