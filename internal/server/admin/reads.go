package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxConcurrentReads keeps the pages of rooms from crowding out commits and lease renewals.
const maxConcurrentReads = 8

func (s *Server) listRooms(request *http.Request) (any, error) {
	records, err := s.readRecords(request.Context())
	if err != nil {
		return nil, err
	}
	ownerships := make(map[string]store.Ownership, len(records.Ownerships))
	for _, ownership := range records.Ownerships {
		ownerships[ownership.Room] = ownership
	}
	page, err := selectPage(request, ownerships)
	if err != nil {
		return nil, err
	}
	rooms := make([]Room, len(page.Items))
	group, ctx := errgroup.WithContext(request.Context())
	group.SetLimit(maxConcurrentReads)
	for index, ownership := range page.Items {
		group.Go(func() error {
			if err := s.listReads.Acquire(ctx, 1); err != nil {
				return err
			}
			defer s.listReads.Release(1)
			state, err := s.readState(ctx, ownership)
			rooms[index] = describeRoom(ownership, state)
			rooms[index].Cell = s.cellRouter.cellName
			if err != nil && classifyError(err).Code == CodeUnreadableRoom {
				rooms[index].Unreadable = true
				return nil
			}
			return err
		})
	}
	return Page[Room]{Items: rooms, Next: page.Next}, group.Wait()
}

func (s *Server) getRoom(request *http.Request) (any, error) {
	ownership, state, err := s.readRoom(request)
	described := describeRoom(ownership, state)
	described.Cell = s.cellRouter.cellName
	return described, err
}

func (s *Server) listParticipants(request *http.Request) (any, error) {
	_, state, err := s.readRoom(request)
	if err != nil {
		return nil, err
	}
	return selectPage(request, describeParticipants(state))
}

func (s *Server) getParticipant(request *http.Request) (any, error) {
	_, state, err := s.readRoom(request)
	if err != nil {
		return nil, err
	}
	return selectItem(request, "identity", describeParticipants(state))
}

func (s *Server) listRestrictions(request *http.Request) (any, error) {
	_, state, err := s.readRoom(request)
	if err != nil {
		return nil, err
	}
	return selectPage(request, describeRestrictions(state))
}

func (s *Server) listNodes(request *http.Request) (any, error) {
	records, err := s.readRecords(request.Context())
	if err != nil {
		return nil, err
	}
	// A name precedes its own keys, but a page after that name must not repeat it.
	nodes, after := describeNodes(records), request.URL.Query().Get("after")
	maps.DeleteFunc(nodes, func(_ string, node Node) bool { return node.Name == after })
	page, err := selectPage(request, nodes)
	for index := range page.Items {
		page.Items[index].Cell = s.cellRouter.cellName
	}
	return page, err
}

func (s *Server) getNode(request *http.Request) (any, error) {
	records, err := s.readRecords(request.Context())
	if err != nil {
		return nil, err
	}
	described, err := selectNode(request.PathValue("node"), records)
	described.Cell = s.cellRouter.cellName
	return described, err
}

// selectNode returns the one node whose name or incarnation is name.
func selectNode(name string, records store.Update) (Node, error) {
	matches := slices.DeleteFunc(slices.Collect(maps.Values(describeNodes(records))), func(node Node) bool {
		return node.Name != name && node.Incarnation != name
	})
	switch len(matches) {
	case 0:
		return Node{}, protocol.Errorf(CodeNotFound, "node %q was not found", name)
	case 1:
		return matches[0], nil
	default:
		return Node{}, protocol.Errorf(CodeAmbiguousNode, "%d nodes are named %q; use an incarnation from `rsfu node list --json` instead", len(matches), name)
	}
}

// selectItem returns the item that a parameter of the request's path names.
func selectItem[T any](request *http.Request, parameter string, items map[string]T) (T, error) {
	item, found := items[request.PathValue(parameter)]
	if !found {
		return item, protocol.Errorf(CodeNotFound, "%s %q was not found", parameter, request.PathValue(parameter))
	}
	return item, nil
}

// readRecords returns every owner and node record.
func (s *Server) readRecords(ctx context.Context) (store.Update, error) {
	return s.records.getRecords(ctx, s.readFirstUpdate)
}

func (s *Server) readFirstUpdate(ctx context.Context) (records store.Update, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = s.store.Watch(ctx, func(update store.Update) {
		if update.Reset {
			records = update
			cancel()
		}
	})
	if !records.Reset {
		return records, fmt.Errorf("read the store: %w", err)
	}
	return records, nil
}

func (s *Server) readRoom(request *http.Request) (store.Ownership, room.State, error) {
	ownership, err := s.readOwnership(request.Context(), request.PathValue("room"))
	if err != nil {
		return ownership, room.State{}, err
	}
	state, err := s.readState(request.Context(), ownership)
	return ownership, state, err
}

func (s *Server) readOwnership(ctx context.Context, roomName string) (store.Ownership, error) {
	ownership, err := retryUntilFinal(ctx, func() (store.Ownership, error) { return s.store.GetOwnership(ctx, roomName) })
	if err != nil {
		return ownership, fmt.Errorf("read the store: %w", err)
	}
	return ownership, nil
}

// readState fails with CodeNotFound if the room has neither an owner nor an unexpired log.
func (s *Server) readState(ctx context.Context, ownership store.Ownership) (room.State, error) {
	log, err := retryUntilFinal(ctx, func() (store.Log, error) { return s.store.ReadLog(ctx, ownership.Room) })
	if err != nil {
		return room.State{}, fmt.Errorf("read the store: %w", err)
	}
	restored, err := room.Restore(log)
	if err != nil {
		return room.State{}, protocol.Errorf(CodeUnreadableRoom, "log of room %q: %v", ownership.Room, err)
	}
	if ownership.Epoch == 0 && restored.State.IsExpired(time.Now()) {
		return room.State{}, protocol.Errorf(CodeNotFound, "room %q was not found", ownership.Room)
	}
	return restored.State, nil
}
