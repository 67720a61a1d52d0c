package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// A move, a forced deletion, a drain and a moderation of an absent room leave nothing in a room's log, so the store
// keeps their idempotency keys. Each key has a receipt from its first request and, for a move or a refused drain, another with the result.
const resultReceiptSuffix = "/result"

// receipt is the value of a store.Receipt.
type receipt struct {
	// Command tells requests with the same key apart.
	Command string `json:"command"`
	// FirstOwner is the incarnation that a move takes the room from, or that a drain is for.
	FirstOwner string `json:"first_owner,omitempty"`
	Result     *Room  `json:"result,omitempty"`
	// FirstRevision is that of a drain's Command.
	FirstRevision int64 `json:"first_revision,omitempty"`
	// Refusal is the response to every request with the key.
	Refusal *protocol.Error `json:"refusal,omitempty"`

	// condition is that of the write, and is not stored.
	condition *store.RoomUnchanged
}

// receiptLog reads and writes the receipts.
type receiptLog struct{ store Store }

var errKeyReused = protocol.Errorf(room.CodeIdempotencyKeyReused, "idempotency key was used for a different command")

func (r receipt) encode(id string) store.Receipt {
	value, _ := json.Marshal(r)
	return store.Receipt{ID: id, Value: string(value), Condition: r.condition}
}

// getReceiptID returns "" for a request without an idempotency key.
func getReceiptID(request *http.Request) string {
	key := request.Header.Get(idempotencyKeyHeader)
	if key == "" {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(request.PathValue("room")+"\n"+key)))
}

// getResultReceiptID returns "" for a request without an idempotency key.
func getResultReceiptID(request *http.Request) string {
	if id := getReceiptID(request); id != "" {
		return id + resultReceiptSuffix
	}
	return ""
}

// readReceipt returns the zero receipt if there is none, and fails if it belongs to another command or has a Refusal.
func (l receiptLog) readReceipt(ctx context.Context, id, command string) (stored receipt, err error) {
	if id == "" {
		return stored, nil
	}
	value, err := retryUntilFinal(ctx, func() (string, error) { return l.store.GetReceipt(ctx, id) })
	if err != nil || value == "" {
		return stored, err
	}
	if err = json.Unmarshal([]byte(value), &stored); err == nil && stored.Command != command {
		err = errKeyReused
	} else if stored.Refusal != nil {
		err = stored.Refusal
	}
	return stored, err
}

// saveReceipt returns the receipt that id has afterward: proposed, or an earlier one.
func (l receiptLog) saveReceipt(ctx context.Context, id string, proposed receipt) (receipt, error) {
	if stored, err := l.readReceipt(ctx, id, proposed.Command); err != nil || stored.Command != "" {
		return stored, err
	}
	if _, err := retryUntilFinal(ctx, func() (any, error) { return nil, l.store.PutReceipt(ctx, proposed.encode(id)) }); errors.Is(err, store.ErrFenced) {
		return receipt{}, fmt.Errorf("room %q has changed after revision %d", proposed.condition.Room, proposed.condition.Revision)
	} else if err != nil {
		return receipt{}, err
	}
	return l.readReceipt(ctx, id, proposed.Command)
}

// isStateRefusal reports whether err is a refusal that depends on the cluster's state.
func isStateRefusal(err error) bool {
	return err != nil && slices.Contains([]protocol.ErrorCode{CodeNotFound, CodeNoTarget, CodeAmbiguousNode}, classifyError(err).Code)
}

// saveRefusal returns err. If isStateRefusal(err), it first becomes the receipt id, so that a delayed request with
// the same key does not take effect after it. If condition fails, the error asks for another attempt.
func (l receiptLog) saveRefusal(ctx context.Context, id, command string, condition *store.RoomUnchanged, err error) error {
	if id == "" || !isStateRefusal(err) {
		return err
	}
	_, receiptErr := l.saveReceipt(ctx, id, receipt{Command: command, Refusal: classifyError(err), condition: condition})
	return cmp.Or(receiptErr, err)
}

// requireUnclaimed returns the condition of a refusal that depends on ownership. After a claim, another request
// with the same key may already have passed its read of the receipt. A commit also fails the condition.
func requireUnclaimed(ownership store.Ownership) *store.RoomUnchanged {
	return &store.RoomUnchanged{Room: ownership.Room, Revision: ownership.Revision}
}

// saveMoveRefusal is saveRefusal for the refusal of the owner in ownership. Only that owner refuses the other requests
// with the key until it is saved, so a claim causes another attempt.
func (l receiptLog) saveMoveRefusal(request *http.Request, command Command, ownership store.Ownership, refusal error) error {
	condition := requireUnclaimed(ownership)
	// The commits of a busy room would fail the condition in every attempt.
	condition.IgnoresLog = true
	return l.saveRefusal(request.Context(), getResultReceiptID(request), describeMove(command), condition, refusal)
}

// saveDrainRefusal is saveRefusal for the err that an attempt of a drain has derived from the records at revision.
func (l receiptLog) saveDrainRefusal(request *http.Request, revision int64, err error) error {
	ctx, id, command := request.Context(), getReceiptID(request), describeRequest(request)
	if id == "" {
		return err
	}
	first, receiptErr := l.saveReceipt(ctx, id, receipt{Command: command, Refusal: classifyError(err)})
	switch {
	case receiptErr != nil:
		return receiptErr
	case first.FirstRevision > revision:
		return fmt.Errorf("another request with this key has found the node after revision %d", revision)
	default:
		return l.saveRefusal(ctx, getResultReceiptID(request), command, nil, err)
	}
}

// refuseModerationKey fails if the room's log has the request's key. An unreadable log must not prevent a forced deletion.
func (l receiptLog) refuseModerationKey(request *http.Request) error {
	key := request.Header.Get(idempotencyKeyHeader)
	if key == "" {
		return nil
	}
	if log, err := l.store.ReadLog(request.Context(), request.PathValue("room")); err == nil {
		if state, _ := restoreIfReadable(log); state.HasReceipt(key) {
			return errKeyReused
		}
	}
	return nil
}

// describeRequest returns the Command of the receipt of a drain or a moderation.
func describeRequest(request *http.Request) string {
	return request.Method + " " + request.URL.Path
}

// describeMove returns the Command of the receipts of a move.
func describeMove(command Command) string {
	return "move " + command.Move.Node
}

// saveDrainReceipt returns the receipt of the first request with the same key. Without a key it has no FirstOwner.
func (l receiptLog) saveDrainReceipt(request *http.Request, revision int64, incarnation string) (receipt, error) {
	id := getReceiptID(request)
	if id == "" {
		return receipt{FirstRevision: revision}, nil
	}
	return l.saveReceipt(request.Context(), id, receipt{Command: describeRequest(request), FirstOwner: incarnation, FirstRevision: revision})
}

// isMoveFinished reports whether another request with the same key has been answered. An attempt asks after it has read
// its revision, so either it stops, or any move that follows that answer supersedes it.
func (l receiptLog) isMoveFinished(request *http.Request) (bool, error) {
	id := getReceiptID(request)
	if id == "" {
		return false, nil
	}
	result, err := l.store.GetReceipt(request.Context(), id+resultReceiptSuffix)
	return result != "", err
}

// moveRoomOnce is executeMove for a request with the receipt id.
func (s *Server) moveRoomOnce(request *http.Request, id string, command Command) (*Room, error) {
	ctx, description := request.Context(), describeMove(command)
	finished, err := s.receipts.readReceipt(ctx, id+resultReceiptSuffix, description)
	if err != nil || finished.Result != nil {
		return finished.Result, err
	}
	ownership, err := s.readOwnership(ctx, command.Room)
	if err = cmp.Or(err, s.receipts.refuseModerationKey(request)); err != nil {
		return nil, err
	}
	// Only the first request can be refused as ambiguous, because a later one may follow a move that has been sent.
	first := receipt{Command: description, FirstOwner: ownership.Owner.Incarnation}
	if err := s.refuseAmbiguousTarget(ctx, command.Move.Node); isStateRefusal(err) {
		first.Refusal = classifyError(err)
	} else if err != nil {
		return nil, err
	}
	started, err := s.receipts.saveReceipt(ctx, id, first)
	if err != nil {
		return nil, err
	}
	moved, err := s.executeMove(request, command, started.FirstOwner)
	result := receipt{Command: description, Result: &moved}
	if isStateRefusal(err) {
		result = receipt{Command: description, Refusal: classifyError(err)}
	} else if err != nil {
		return nil, err
	}
	finished, err = s.receipts.saveReceipt(ctx, id+resultReceiptSuffix, result)
	return finished.Result, err
}
