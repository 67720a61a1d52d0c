package cells

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/server/admin"
)

// The exported methods in this file implement admin.Cells.

const (
	// maxPeerURLCount limits cell.Cell.PeerURLs, because every join reads the map.
	maxPeerURLCount = 5
	// A change is answered once all cells have settled it, or after settleTimeout.
	settleTimeout      = 5 * time.Second
	settlePollInterval = 100 * time.Millisecond
	// forwardTimeout exceeds the time for which the receiver repeats a command.
	forwardTimeout = 20 * time.Second
	changeIDLength = 8
	// mismatchTimeout covers many exchanges, because each goes to one random node of this cell.
	mismatchTimeout = 5 * time.Minute
)

// ListCellNames returns the cells in the order of the map.
func (s *Service) ListCellNames() (names []string) {
	for _, entry := range s.GetState().GetMap().Cells {
		names = append(names, entry.Name)
	}
	return names
}

// FindNodeCells returns the cells that have a node with this name or incarnation.
func (s *Service) FindNodeCells(name string) (cellNames []string) {
	isMatch := func(n node) bool { return n.Name == name || n.Incarnation == name }
	if slices.ContainsFunc(s.listNodes(), isMatch) {
		cellNames = append(cellNames, s.config.Name)
	}
	for _, other := range s.GetState().ListOtherCells() {
		if slices.ContainsFunc(s.copyContact(other.StoreID).status.Nodes, isMatch) {
			cellNames = append(cellNames, other.Name)
		}
	}
	return cellNames
}

// Forward makes one attempt.
func (s *Service) Forward(ctx context.Context, cellName string, request admin.ForwardedRequest) (admin.ForwardedResponse, error) {
	target, err := s.findCell(cellName)
	if err != nil {
		return admin.ForwardedResponse{}, err
	}
	answered, err := s.sendToCell(ctx, forwardTimeout, target, message{Admin: &request})
	return answered.Admin, err
}

// ListCells asks every other cell for its status.
func (s *Service) ListCells(ctx context.Context) []admin.Cell {
	s.exchangeWithAll(ctx)
	described := []admin.Cell{}
	for _, entry := range s.GetState().GetMap().Cells {
		known := contact{status: s.getStatus()}
		if entry.Name != s.config.Name {
			known = s.copyContact(entry.StoreID)
		}
		item := admin.Cell{
			Name: entry.Name, Weight: entry.Weight, NodeCount: len(listPeerURLs(known.status.Nodes)),
			MapVersion: known.status.Map.GetVersion(), IsSettled: known.status.IsSettled,
		}
		if known.err != nil {
			item.Error = known.err.Error()
		}
		described = append(described, item)
	}
	return described
}

func newChangeID() string { return rand.Text()[:changeIDLength] }

// InitializeCell makes this cluster the first cell. It works before the nodes have the setting cell.
func (s *Service) InitializeCell(ctx context.Context, name string) ([]admin.Cell, error) {
	if cmp.Or(s.config.Name, name) != name {
		return nil, fmt.Errorf("%w: setting cell of node %q is %q, expected %q", cell.ErrMismatch, s.config.Self.Name, s.config.Name, name)
	}
	if err := s.requireNoRecentMismatch(); err != nil {
		return nil, err
	}
	if !s.config.Store.IsFinalized() {
		return nil, fmt.Errorf("%w: run `rsfu upgrade finalize` first", cell.ErrRefused)
	}
	coordinator := s.coordinator
	coordinator.Name = name
	self := cell.Cell{Name: name, StoreID: s.config.Store.ID(), Weight: cell.DefaultWeight, PeerURLs: []string{s.config.Self.PeerURL}}
	if err := coordinator.Initialize(ctx, newChangeID(), self, s.config.Store.GetStartTime(), s.config.Store.GetLossTime()); err != nil {
		return nil, err
	}
	if s.config.Name == "" {
		return []admin.Cell{{Name: name, Weight: cell.DefaultWeight, MapVersion: 1, IsSettled: true}}, nil
	}
	return s.waitForSettlement(ctx)
}

// requireNoRecentMismatch keeps a cell that has lost its store from starting a map of its own, in which it would create the rooms of the others again.
func (s *Service) requireNoRecentMismatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if elapsed := time.Since(s.mismatchTime); elapsed < mismatchTimeout {
		return fmt.Errorf("%w: another cell called %s ago, and its map has cell %q with an earlier store; run `rsfu cell restore` there",
			cell.ErrRefused, elapsed.Round(time.Second), s.config.Name)
	}
	return nil
}

// SetCell adds a cell, or changes its weight and its addresses.
func (s *Service) SetCell(ctx context.Context, name string, request admin.CellRequest) ([]admin.Cell, error) {
	entry, isFound := s.GetState().GetMap().FindCell(name)
	if !isFound {
		entry = cell.Cell{Name: name, Weight: cell.DefaultWeight}
	}
	entry.Weight = *cmp.Or(request.Weight, &entry.Weight)
	if request.PeerURL == "" && !isFound {
		return nil, fmt.Errorf("%w: it has no cell %q, and adding one needs peer_url", cell.ErrRefused, name)
	}
	if request.PeerURL != "" {
		if err := s.setAddresses(ctx, &entry, request.PeerURL); err != nil {
			return nil, err
		}
	}
	return s.proposeChange(ctx, cell.Change{Cell: entry})
}

// RestoreCell replaces the lost store of a cell by the one that the node at peerURL uses. Repeating it changes nothing.
func (s *Service) RestoreCell(ctx context.Context, name, peerURL string) ([]admin.Cell, error) {
	restored := cell.Cell{Name: name}
	if err := s.setAddresses(ctx, &restored, peerURL); err != nil {
		return nil, err
	}
	if previous, _ := s.GetState().GetMap().FindCell(name); previous.StoreID == restored.StoreID {
		return s.waitForSettlement(ctx)
	}
	return s.proposeChange(ctx, cell.Change{Cell: restored, IsForced: true})
}

// setAddresses gives entry the store and the peer URLs of the cell at peerURL.
func (s *Service) setAddresses(ctx context.Context, entry *cell.Cell, peerURL string) error {
	target, err := s.inspectCell(ctx, entry.Name, peerURL)
	if err != nil {
		return fmt.Errorf("%w: %w", cell.ErrRefused, err)
	}
	urls := listPeerURLs(target.Nodes)
	entry.StoreID, entry.PeerURLs = target.StoreID, urls[:min(len(urls), maxPeerURLCount)]
	return nil
}

// inspectCell returns the status of the cell at peerURL, if all of its nodes and of this cell's have their setting cell.
func (s *Service) inspectCell(ctx context.Context, name, peerURL string) (status, error) {
	if scheme, _, _ := strings.Cut(s.config.Self.PeerURL, ":"); !strings.HasPrefix(peerURL, scheme+"://") {
		return status{}, fmt.Errorf("peer_url is %.80q, expected %s://HOST:PORT", peerURL, scheme)
	}
	answered, err := s.sendToNode(ctx, callTimeout, strings.TrimSuffix(peerURL, "/"), message{Name: name})
	if err != nil {
		return status{}, err
	}
	target := answered.Status
	if !target.IsFinalized {
		return status{}, fmt.Errorf("run `rsfu upgrade finalize` at cell %q first", name)
	}
	var checks errgroup.Group
	for _, checked := range []status{target, s.getStatus()} {
		for _, url := range listPeerURLs(checked.Nodes) {
			checks.Go(func() error {
				_, err := s.sendToNode(ctx, callTimeout, url, message{Name: checked.Name, StoreID: checked.StoreID})
				return err
			})
		}
	}
	if err := checks.Wait(); err != nil {
		return status{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*s.getContact(target.StoreID) = contact{status: target, heardAt: time.Now()}
	return target, nil
}

// RemoveCell takes a cell off the map.
func (s *Service) RemoveCell(ctx context.Context, name string, isForced bool) ([]admin.Cell, error) {
	entry, _ := s.GetState().GetMap().FindCell(name)
	return s.proposeChange(ctx, cell.Change{Cell: cell.Cell{Name: name, StoreID: entry.StoreID}, IsRemoval: true, IsForced: isForced})
}

func (s *Service) proposeChange(ctx context.Context, change cell.Change) ([]admin.Cell, error) {
	if s.config.Name == "" {
		return nil, fmt.Errorf("%w: node %q has no setting cell", cell.ErrRefused, s.config.Self.Name)
	}
	change.ID, change.Time = newChangeID(), time.Now()
	if err := s.coordinator.Propose(ctx, change); err != nil {
		return nil, err
	}
	return s.waitForSettlement(ctx)
}

// waitForSettlement follows a write of the cell's state.
func (s *Service) waitForSettlement(ctx context.Context) ([]admin.Cell, error) {
	state, err := s.coordinator.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	s.requestSettlement(state.GetMap())
	version := state.GetMap().GetVersion()
	isBehind := func(c admin.Cell) bool { return c.MapVersion < version || !c.IsSettled }
	for deadline := time.Now().Add(settleTimeout); ; {
		time.Sleep(settlePollInterval)
		isCurrent := s.GetState().GetMap().GetVersion() >= version
		if cells := s.ListCells(ctx); isCurrent && !slices.ContainsFunc(cells, isBehind) || time.Now().After(deadline) {
			return cells, nil
		}
	}
}
