package cells

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// locateTimeout bounds the wait of a hello for the stores, during which its client gets no heartbeat.
	locateTimeout = time.Second
	// findOwnerTimeout bounds the wait of a join for a node of its room's cell, which is usually in the same region.
	findOwnerTimeout = 100 * time.Millisecond
	// retryDelay is about the time in which a small cell settles a map.
	retryDelay = 250 * time.Millisecond
)

// RouteHello returns the node of another cell to which hello has to go, or nil for this cell. claims are those of a join's token.
// Its error is a *protocol.Error.
func (s *Service) RouteHello(ctx context.Context, hello protocol.Hello, room string, claims auth.Claims) (*protocol.Node, error) {
	if s.config.Name == "" || hello.Passive {
		return nil, nil
	}
	if hello.StoreID != "" {
		_, storeID, _ := strings.Cut(hello.StoreID, ".")
		for _, other := range s.GetState().ListOtherCells() {
			if other.StoreID == storeID {
				return s.selectNode(other, "", hello, room, claims)
			}
		}
		return nil, nil
	}
	if s.GetState().IsSettled() && s.owners.hasCheckedRoom(room) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	name, err := s.FindRoomCell(ctx, room, hello.Redirected)
	if errors.Is(err, cell.ErrMapChanging) || errors.Is(err, cell.ErrNoMap) || err != nil && s.GetState().HasUnverifiedRooms() {
		return nil, newRetryError(err)
	}
	// Without the store, the agent still knows the running rooms, and holds the other hellos.
	if err != nil || name == s.config.Name {
		return nil, nil
	}
	target, err := s.findCell(name)
	if err != nil {
		return nil, newRetryError(err)
	}
	return s.selectNode(target, s.fetchOwner(ctx, target, room), hello, room, claims)
}

// fetchOwner returns the incarnation that runs room in target, which saves its client a connection, or "" if that is unknown.
// A failure does not change the contact's node, because the timeout is too short to judge it.
func (s *Service) fetchOwner(ctx context.Context, target cell.Cell, room string) string {
	if s.copyContact(target.StoreID).err != nil {
		return ""
	}
	answered, _ := s.sendToNode(ctx, findOwnerTimeout, s.selectPeerURL(target), message{Name: target.Name, StoreID: target.StoreID, FindOwner: room})
	return answered.Owner
}

func newRetryError(cause error) error {
	return &protocol.Error{Code: protocol.CodeRetry, Message: cause.Error(), RetryAfterMilliseconds: retryDelay.Milliseconds()}
}

// FindRoomCell implements admin.Cells. The first step to another cell needs no store, so a stalled cell delays only its own rooms.
func (s *Service) FindRoomCell(ctx context.Context, room string, isRedirected bool) (string, error) {
	state := s.GetState()
	home, isFound := state.GetMap().FindCell(state.GetMap().SelectHome(room))
	if isFound && home.Name != s.config.Name && !isRedirected && s.owners.findOwner(room) == "" {
		// Only the home records a room that started elsewhere under an earlier map. Such a room must not wait for a lost home.
		if s.copyContact(home.StoreID).err != nil {
			for _, other := range state.ListOtherCells() {
				if s.fetchOwner(ctx, other, room) != "" {
					return other.Name, nil
				}
			}
		}
		return home.Name, nil
	}
	confirmRead := s.owners.startRead()
	name, err := s.coordinator.LocateRoom(ctx, room)
	if err == nil {
		confirmRead()
	}
	return name, err
}

// findCell fails with cell.ErrMapChanging if name is from a map that the last refresh has not seen.
func (s *Service) findCell(name string) (cell.Cell, error) {
	if found, isFound := s.GetState().GetMap().FindCell(name); isFound {
		return found, nil
	}
	wakeUp(s.refreshWakeup)
	return cell.Cell{}, cell.ErrMapChanging
}

// selectNode prefers the incarnation owner, which may be empty. It decides where a new room starts, because a node does not pass on a redirected join. So it follows the node and the region in
// claims, and avoids a full node. All nodes of a region name the same node for room, so that a client that asks several dials only one more.
func (s *Service) selectNode(target cell.Cell, owner string, hello protocol.Hello, room string, claims auth.Claims) (*protocol.Node, error) {
	nodes := slices.DeleteFunc(slices.Clone(s.copyContact(target.StoreID).status.Nodes), func(n node) bool { return n.IsSwept })
	if len(nodes) == 0 {
		return nil, newRetryError(errors.New("no node of cell " + target.Name + " is known"))
	}
	computeRank := func(n node) (rank uint64) {
		for _, isWorse := range []bool{
			slices.Contains(hello.Suspects, n.Incarnation), n.Incarnation != owner, n.IsDraining, n.Name != claims.Node, n.IsFull,
			n.Region != cmp.Or(claims.Region, s.config.Region), n.Region != s.config.Region,
		} {
			if rank <<= 1; isWorse {
				rank++
			}
		}
		digest := sha256.Sum256([]byte(n.Incarnation + room))
		return rank<<32 | uint64(binary.BigEndian.Uint32(digest[:]))
	}
	best := slices.MinFunc(nodes, func(a, b node) int { return cmp.Compare(computeRank(a), computeRank(b)) })
	return &best.Node.Node, nil
}
