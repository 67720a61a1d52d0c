package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// Command is a write, or a read of measurements, that one node has to carry out. Exactly one of the pointers is set.
type Command struct {
	// Room is set with Moderation, Move, RefusedDeletion and ReadQuality, which go to its owner.
	Room       string           `json:"room,omitempty"`
	Moderation *room.Moderation `json:"moderation,omitempty"`
	Move       *MoveRequest     `json:"move,omitempty"`
	Draining   *bool            `json:"draining,omitempty"`
	// RefusedDeletion tells the owner that the precondition of a forced deletion was outdated.
	RefusedDeletion *struct{} `json:"refused_deletion,omitempty"`
	ReadQuality     *struct{} `json:"read_quality,omitempty"`
	// Incarnation is the expected receiver of Draining.
	Incarnation string `json:"incarnation,omitempty"`
	// Revision is that of the read of the store that preceded this attempt. With it the receiver refuses an
	// attempt that arrives late.
	Revision int64 `json:"revision,omitempty"`
	// HasPrecondition tells that each attempt takes a round trip to the request's sender.
	HasPrecondition bool `json:"has_precondition,omitempty"`
	// FirstRevision is the Revision of the first attempt of a Draining, or of the first request with its key.
	FirstRevision int64 `json:"first_revision,omitempty"`
	// ReceiptID identifies the idempotency key of a Move, if it has one.
	ReceiptID string `json:"receipt_id,omitempty"`
}

// CommandResult has an Error if the Command failed, Quality for a ReadQuality, and the other fields only for a Moderation.
type CommandResult struct {
	room.ModerationResult
	// IsUnconfirmed accompanies a retry error if the moderation is saved, but another node may still forward the room.
	IsUnconfirmed bool         `json:"unconfirmed,omitempty"`
	Quality       OwnerQuality `json:"quality,omitzero"`
}

// NewRetryResult returns the result that asks for a repetition of the Command.
func NewRetryResult(format string, arguments ...any) CommandResult {
	return CommandResult{ModerationResult: room.ModerationResult{Error: protocol.Errorf(protocol.CodeRetry, format, arguments...)}}
}

// unconfirmedError is the error of a CommandResult with IsUnconfirmed.
type unconfirmedError string

func (e unconfirmedError) Error() string { return string(e) }

func (s *Server) newModerationHandler(action room.ModerationAction) handler {
	return func(request *http.Request) (any, error) {
		moderation, err := parseModeration(action, request)
		if err != nil {
			return nil, err
		}
		return s.moderateRoom(request, Command{Room: request.PathValue("room"), Moderation: &moderation})
	}
}

// moderateRoom repeats command until it is confirmed or rejected. If request ends first, the error tells whether it was saved.
func (s *Server) moderateRoom(request *http.Request, command Command) (room.ModerationResult, error) {
	var unconfirmed unconfirmedError
	result, err := retryUntilFinal(request.Context(), func() (room.ModerationResult, error) {
		result, err := s.attemptModeration(request, command)
		errors.As(err, &unconfirmed)
		return result, err
	})
	if err != nil && unconfirmed != "" {
		return result, protocol.Errorf(CodeUnconfirmed, "%v", unconfirmed)
	}
	return result, err
}

// attemptModeration opens a room that has no owner if it is stored, or if command has to be remembered before its first join.
func (s *Server) attemptModeration(request *http.Request, command Command) (result room.ModerationResult, err error) {
	ctx := request.Context()
	ownership, err := s.readOwnership(ctx, command.Room)
	if err == nil {
		// This follows the read of the revision, as in isMoveFinished.
		_, err = s.receipts.readReceipt(ctx, getReceiptID(request), describeRequest(request))
	}
	if err != nil {
		return result, err
	}
	if ownership.Epoch != 0 {
		return s.sendToOwner(ctx, ownership, command)
	}
	if !command.Moderation.Action.OpensRoom() {
		if _, err := s.readState(ctx, ownership); err != nil {
			return result, s.receipts.saveRefusal(ctx, getReceiptID(request), describeRequest(request), requireUnclaimed(ownership), err)
		}
	} else if err := protocol.ValidatePathName("room", command.Room); err != nil {
		return result, protocol.Errorf(CodeInvalidRequest, "%v", err)
	}
	s.openRoom(command.Room)
	return result, fmt.Errorf("no node has claimed room %q; each may be draining", command.Room)
}

func parseModeration(action room.ModerationAction, request *http.Request) (moderation room.Moderation, err error) {
	moderation = room.Moderation{
		IdempotencyKey: getModerationKey(request), IsUnordered: getPrecondition(request.Context()) == 0,
		Action: action, Identity: request.PathValue("identity"),
	}
	switch action {
	case room.ModerationMute:
		var body MuteRequest
		err = decodeBody(request, &body)
		moderation.Kinds = body.Kinds
	case room.ModerationSetGrants:
		err = decodeBody(request, &moderation.Grants)
	}
	if err != nil {
		return moderation, err
	}
	if err := moderation.Validate(); err != nil {
		return moderation, protocol.Errorf(CodeInvalidRequest, "%v", err)
	}
	return moderation, nil
}

func (s *Server) moveRoom(request *http.Request) (any, error) {
	command := Command{Room: request.PathValue("room"), Move: &MoveRequest{}, ReceiptID: getReceiptID(request)}
	if err := decodeOptionalBody(request, command.Move); err != nil {
		return nil, err
	}
	if command.ReceiptID != "" {
		return s.moveRoomOnce(request, command.ReceiptID, command)
	}
	if err := s.refuseAmbiguousTarget(request.Context(), command.Move.Node); err != nil {
		return nil, err
	}
	return s.executeMove(request, command, "")
}

// executeMove succeeds once the owner is the requested node or, without one, any other than the incarnation
// firstOwner. That defaults to the owner at the start.
func (s *Server) executeMove(request *http.Request, command Command, firstOwner string) (Room, error) {
	ctx, firstEpoch := request.Context(), int64(0)
	_, err := retryUntilFinal(ctx, func() (room.ModerationResult, error) {
		ownership, err := s.readOwnership(ctx, command.Room)
		if err == nil && ownership.Epoch == 0 {
			err = protocol.Errorf(CodeNotFound, "no node runs room %q", command.Room)
			return room.ModerationResult{}, s.receipts.saveRefusal(ctx, getResultReceiptID(request), describeMove(command), requireUnclaimed(ownership), err)
		}
		firstOwner, firstEpoch = cmp.Or(firstOwner, ownership.Owner.Incarnation), cmp.Or(firstEpoch, ownership.Epoch)
		isAtTarget := ownership.Owner.Name == command.Move.Node || command.Move.Node != "" && ownership.Owner.Incarnation == command.Move.Node ||
			command.Move.Node == "" && ownership.Owner.Incarnation != firstOwner
		// An owner that is the target from the start gets the command too, so that it refuses earlier moves.
		if err != nil || isAtTarget && (ownership.Epoch != firstEpoch || command.Move.Node == "") {
			return room.ModerationResult{}, err
		}
		if isFinished, err := s.receipts.isMoveFinished(request); isFinished || err != nil {
			return room.ModerationResult{}, err
		}
		result, err := s.sendToOwner(ctx, ownership, command)
		if isStateRefusal(err) {
			err = s.receipts.saveMoveRefusal(request, command, ownership, err)
		}
		return result, err
	})
	if err != nil {
		return Room{}, err
	}
	ownership, state, err := s.readRoom(request)
	return describeRoom(ownership, state), err
}

// refuseAmbiguousTarget leaves an unknown target to the owner.
func (s *Server) refuseAmbiguousTarget(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	records, err := retryUntilFinal(ctx, func() (store.Update, error) { return s.readRecords(ctx) })
	if _, selectErr := selectNode(name, records); selectErr != nil && classifyError(selectErr).Code == CodeAmbiguousNode {
		return selectErr
	}
	return err
}

// newDrainHandler returns a handler that succeeds once the node's record has the requested state, so
// that placement on every node takes it into account. The node gets the command even if its record has
// that state from the start, so that it refuses earlier ones.
func (s *Server) newDrainHandler(draining bool) handler {
	return func(request *http.Request) (any, error) {
		ctx, acknowledgedIncarnation, first := request.Context(), "", receipt{}
		return retryUntilFinal(ctx, func() (Node, error) {
			records, err := s.readRecords(ctx)
			if err == nil {
				_, err = s.receipts.readReceipt(ctx, getResultReceiptID(request), describeRequest(request))
			}
			if err != nil {
				return Node{}, err
			}
			node, err := selectNode(request.PathValue("node"), records)
			if err != nil {
				return node, s.receipts.saveDrainRefusal(request, records.Revision, err)
			}
			if node.Draining == draining && node.Incarnation == acknowledgedIncarnation {
				return node, nil
			}
			if first.FirstRevision == 0 {
				if first, err = s.receipts.saveDrainReceipt(request, records.Revision, node.Incarnation); err != nil {
					return node, err
				}
			}
			if draining && first.FirstOwner != "" && first.FirstOwner != node.Incarnation {
				return node, protocol.Errorf(CodeSuperseded, "node %q has restarted since the first request with this key", node.Name)
			}
			command := Command{Draining: &draining, Incarnation: node.Incarnation, Revision: records.Revision, FirstRevision: first.FirstRevision}
			index := slices.IndexFunc(records.Nodes, func(record store.NodeRecord) bool { return record.Incarnation == node.Incarnation })
			if _, err = s.sendCommand(ctx, records.Nodes[index].Node, command); err == nil {
				acknowledgedIncarnation = node.Incarnation
			}
			return node, cmp.Or(err, fmt.Errorf("node %q has not updated its record", node.Name))
		})
	}
}

// sendCommand replaces the Revision of command with the request's precondition, if it has one.
func (s *Server) sendCommand(ctx context.Context, target store.Node, command Command) (room.ModerationResult, error) {
	precondition := getPrecondition(ctx)
	if precondition > command.Revision {
		// It is from a lost store, and would supersede every later command.
		return room.ModerationResult{}, errOutdatedPrecondition
	}
	command.Revision, command.HasPrecondition = cmp.Or(precondition, command.Revision), precondition != 0
	result, err := s.peers.SendCommand(ctx, target, command)
	switch {
	case err != nil:
		err = fmt.Errorf("call node %q: %w", target.Name, err)
	case result.IsUnconfirmed:
		err = unconfirmedError(result.Error.Message)
	case result.Error != nil:
		err = result.Error
	}
	if err != nil && precondition != 0 {
		err = preconditionError{err}
	}
	return result.ModerationResult, err
}
