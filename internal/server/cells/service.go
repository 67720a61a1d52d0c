// Package cells runs package cell in a node. It exchanges maps and node lists with the other cells, redirects the clients
// of their rooms, and forwards admin requests. The agent and the rooms know nothing of cells.
package cells

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/store"
)

// refreshInterval separates the reads of the cell's own state.
const refreshInterval = time.Second

// Store is implemented by etcdstore.Store.
type Store interface {
	ID() string
	IsFinalized() bool
	GetStartTime() time.Time
	GetLossTime() time.Time
}

// Config describes a Service.
type Config struct {
	// Name is the node's setting cell. Without one, the Service only initializes the map.
	Name   string
	Self   store.Node
	Region string
	Store  Store
	// CellStore has the records of the cell in Store.
	CellStore cell.Store
	// CallPeer sends input to the Service at peerURL, and decodes its answer into output.
	CallPeer func(ctx context.Context, timeout time.Duration, peerURL string, input, output any) error
	Logger   *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	config      Config
	coordinator cell.Coordinator
	// adminHandler serves the forwarded requests.
	adminHandler http.Handler
	// refreshWakeup and exchangeWakeup end the waits of Run and of runExchanges.
	refreshWakeup, exchangeWakeup chan struct{}
	owners                        ownerIndex

	mutex sync.Mutex
	state cell.State
	// offeredMap is the latest map of another cell that follows that of state.
	offeredMap cell.Map
	// nodes are this cell's, by incarnation. contacts are indexed by store id.
	nodes    map[string]node
	contacts map[string]*contact
	// mismatchTime is that of the last call from a cell whose map has this one with another store.
	mismatchTime time.Time
	// lossTime is the latest cell.Map.LossTime in any read of the store, which can be newer than state.
	lossTime time.Time
}

// node is what other cells know about a node.
type node struct {
	store.Node
	Region     string `json:"region,omitempty"`
	IsDraining bool   `json:"draining,omitempty"`
	IsSwept    bool   `json:"swept,omitempty"`
	// IsFull tells that the node is overloaded, or has no spare capacity.
	IsFull bool `json:"full,omitempty"`
}

// New fails if the node's store belongs to another cell than config.Name.
func New(ctx context.Context, config Config) (*Service, error) {
	s := &Service{
		config: config, refreshWakeup: make(chan struct{}, 1), exchangeWakeup: make(chan struct{}, 1),
		nodes: map[string]node{}, contacts: map[string]*contact{},
	}
	s.coordinator = cell.Coordinator{Name: config.Name, Store: config.CellStore, CallCell: s.callCell, RecordMap: s.recordLossTime}
	state, err := s.coordinator.ReadState(ctx)
	// The nodes of the first cell get their setting one after another. Without a store, the node starts as any other does.
	if errors.Is(err, cell.ErrMismatch) && (config.Name != "" || state.GetMap().GetVersion() > 1) {
		return nil, err
	}
	if err == nil {
		s.state = state
	}
	return s, nil
}

// SetAdminHandler must precede the first request from another cell.
func (s *Service) SetAdminHandler(handler http.Handler) { s.adminHandler = handler }

// GetName returns Config.Name.
func (s *Service) GetName() string { return s.config.Name }

// GetState returns the state as of the last refresh.
func (s *Service) GetState() cell.State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// GetLossTime returns the latest cell.Map.LossTime that this node has read.
func (s *Service) GetLossTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lossTime
}

func (s *Service) recordLossTime(latest cell.Map) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if latest.LossTime.After(s.lossTime) {
		s.lossTime = latest.LossTime
	}
}

// RecordUpdate takes each update of the store's watch.
func (s *Service) RecordUpdate(update store.Update) {
	if s.config.Name == "" {
		return
	}
	s.owners.applyUpdate(update)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if update.Reset {
		clear(s.nodes)
	}
	for _, record := range update.Nodes {
		s.nodes[record.Incarnation] = node{
			Node: record.Node, Region: record.Region, IsDraining: record.Draining, IsSwept: record.Swept,
			IsFull: record.Overloaded || record.Load >= record.Capacity,
		}
	}
	for _, incarnation := range update.RemovedNodes {
		delete(s.nodes, incarnation)
	}
}

// Run returns when ctx ends, or at once without a Config.Name.
func (s *Service) Run(ctx context.Context) {
	if s.config.Name == "" {
		return
	}
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	exchanges.Go(func() { s.runExchanges(ctx) })
	var sweptRoom, lastError string
	for ctx.Err() == nil {
		hasAccepted, err := s.refreshState(ctx)
		// Any node may do this work. One is enough, and the node that has accepted a map need not wait for it.
		switch state := s.GetState(); {
		case err != nil, !hasAccepted && !s.isFirstNode():
		case len(state.Maps) == 0:
			err = cell.ErrNoMap
		case state.IsSettled():
			sweptRoom, err = s.coordinator.Sweep(ctx, sweptRoom)
		default:
			if err = s.coordinator.Settle(ctx); err == nil || errors.Is(err, store.ErrFenced) {
				_, err = s.refreshState(ctx)
			}
		}
		if text := fmt.Sprint(err); err != nil && text != lastError && ctx.Err() == nil {
			s.config.Logger.Warn("cell maintenance failed", "error", err)
		}
		lastError = fmt.Sprint(err)
		select {
		case <-ctx.Done():
		case <-s.refreshWakeup:
		case <-time.After(refreshInterval):
		}
	}
}

// refreshState accepts offeredMap, and reports whether there was one.
func (s *Service) refreshState(ctx context.Context) (hasAccepted bool, _ error) {
	s.mutex.Lock()
	offered := s.offeredMap
	s.offeredMap = cell.Map{}
	s.mutex.Unlock()
	confirmRead := s.owners.startRead()
	state, err := s.coordinator.Accept(ctx, offered)
	if err != nil {
		return false, err
	}
	confirmRead()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if version := state.GetMap().GetVersion(); version != s.state.GetMap().GetVersion() || state.IsSettled() != s.state.IsSettled() {
		s.config.Logger.Info("map of cells changed", "version", version, "cells", len(state.GetMap().Cells), "settled", state.IsSettled())
		wakeUp(s.exchangeWakeup)
	}
	s.state = state
	return offered.GetVersion() > 0, nil
}

// requestSettlement makes this node accept and settle offered now, if it follows the known map.
func (s *Service) requestSettlement(offered cell.Map) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.state.GetMap(); offered.GetVersion() > max(known.GetVersion(), s.offeredMap.GetVersion()) && offered.Extends(known) {
		s.offeredMap = offered
		wakeUp(s.refreshWakeup)
	}
}

func wakeUp(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

func (s *Service) isFirstNode() bool {
	nodes := slices.DeleteFunc(s.listNodes(), func(n node) bool { return n.IsSwept })
	return len(nodes) > 0 && nodes[0].Incarnation == s.config.Self.Incarnation
}

// listNodes sorts by incarnation.
func (s *Service) listNodes() (nodes []node) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, incarnation := range slices.Sorted(maps.Keys(s.nodes)) {
		nodes = append(nodes, s.nodes[incarnation])
	}
	return nodes
}

// GuardClaims returns a store in which the node creates only the rooms that its cell may.
func (s *Service) GuardClaims(unguarded store.Store) store.Store {
	if s.config.Name == "" {
		return unguarded
	}
	return guardedStore{Store: unguarded, service: s}
}

type guardedStore struct {
	store.Store
	service *Service
}

// Claim first tries the state of the last refresh. The transaction compares its revision, so an outdated one costs only that attempt.
func (s guardedStore) Claim(ctx context.Context, claim store.Claim) (store.ClaimResult, error) {
	if claim.PreviousEpoch != 0 {
		return s.Store.Claim(ctx, claim)
	}
	if guard := s.service.GetState().GuardCreation(claim.Room); guard.CellRevision != 0 {
		claim.Guard = &guard
		if result, err := s.Store.Claim(ctx, claim); err != nil || result.Ownership.Epoch != 0 {
			return result, err
		}
	}
	guard, err := s.service.coordinator.GuardCreation(ctx, claim.Room)
	if err != nil {
		return store.ClaimResult{}, err
	}
	claim.Guard = &guard
	return s.Store.Claim(ctx, claim)
}
