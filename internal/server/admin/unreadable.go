package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// DeletedRoom is the result of a forced deletion.
type DeletedRoom struct {
	Name string `json:"name"`
}

// forceDeleteRoom writes to the store directly, because no node may be able to run the room.
func (s *Server) forceDeleteRoom(request *http.Request) (any, error) {
	ctx, deleted, id, deletion := request.Context(), DeletedRoom{Name: request.PathValue("room")}, getReceiptID(request), receipt{Command: "force-delete"}
	if err := s.receipts.refuseModerationKey(request); err != nil {
		return nil, err
	}
	// The server and the store repeat a deletion whose reply is lost, so it has a receipt without a key too.
	attempts := forcedDeletion{server: s, roomName: deleted.Name, receipt: deletion.encode(cmp.Or(id, rand.Text()))}
	attempts.receipt.IsOptional = id == ""
	_, err := retryUntilFinal(ctx, func() (any, error) { return nil, attempts.attemptDeletion(ctx) })
	if errors.Is(err, context.DeadlineExceeded) && attempts.refusalCount > 0 {
		// The request's timeout usually ends an attempt in a store call, whose error alone would blame the store.
		err = fmt.Errorf("changes of room %q refused %d attempts to delete it, and the last attempt timed out: %w", deleted.Name, attempts.refusalCount, err)
	}
	if err == nil && id != "" {
		_, err = s.receipts.saveReceipt(ctx, id, deletion)
	}
	return deleted, err
}

// maxStrictDeletionDuration is how long changes of the room may refuse a forced deletion before that ignores the commits
// that leave room.State.DescribeVersion unchanged. The owner's reservation for the deletion outlasts it.
const maxStrictDeletionDuration = 2 * time.Second

// forcedDeletion has the state of one request's attempts. Each transaction requires that the room is unchanged since
// it was checked, so one that arrives late erases nothing newer.
type forcedDeletion struct {
	server   *Server
	roomName string
	receipt  store.Receipt
	// firstRevision precedes the first transaction.
	firstRevision int64
	// firstRefusalTime is zero until a change of the room refuses a transaction.
	firstRefusalTime time.Time
	refusalCount     int
	ignoresCommits   bool
}

func (d *forcedDeletion) attemptDeletion(ctx context.Context) error {
	revision, err := d.server.readRevision(ctx)
	if err != nil {
		return err
	}
	if isDeleted, err := d.checkRoom(ctx, revision); isDeleted || err != nil {
		return err
	}
	if err = d.server.store.ForceDeleteRoom(ctx, d.roomName, d.receipt); errors.Is(err, store.ErrFenced) {
		if d.ignoresCommits {
			d.reportRefusal(ctx)
		}
		d.refusalCount++
		d.firstRefusalTime = cmp.Or(d.firstRefusalTime, time.Now())
		d.ignoresCommits = time.Since(d.firstRefusalTime) >= maxStrictDeletionDuration
		return fmt.Errorf("room %q has changed after revision %d", d.roomName, d.receipt.Condition.Revision)
	}
	return err
}

// checkRoom reads the room after revision, and sets the condition of the next transaction. isDeleted tells that the
// room has been empty since firstRevision. In a full store that is the only trace of a deletion whose reply was lost.
func (d *forcedDeletion) checkRoom(ctx context.Context, revision int64) (isDeleted bool, err error) {
	isRepeated, precondition := d.firstRevision != 0, getPrecondition(ctx)
	if isRepeated || precondition != 0 {
		log, readErr := d.server.store.ReadLog(ctx, d.roomName)
		state, _ := restoreIfReadable(log)
		switch {
		case isRepeated && readErr != nil && !store.IsPermanent(readErr):
			if precondition != 0 && precondition != computeRoomChecksum(log, readErr) {
				return false, readErr
			}
			revision = d.receipt.Condition.Revision
		case isRepeated && state.Instance-log.InstanceOffset > d.firstRevision:
			return true, nil
		case isRepeated && readErr == nil && len(log.Batches) == 0:
			// At most an owner record remains, and any commit belongs to the next instance.
			d.ignoresCommits = false
		case precondition != 0 && precondition != computeRoomChecksum(log, readErr):
			if stored, err := d.server.store.GetReceipt(ctx, d.receipt.ID); stored != "" || err != nil {
				return err == nil, err
			}
			d.reportRefusal(ctx)
			return false, errOutdatedPrecondition
		}
	}
	d.firstRevision = cmp.Or(d.firstRevision, revision)
	d.receipt.Condition = &store.RoomUnchanged{Room: d.roomName, Revision: revision, IgnoresCommits: d.ignoresCommits}
	return false, nil
}

// reportRefusal lets the owner, if it runs the room, delay the moderations that would outdate the next precondition too.
func (d *forcedDeletion) reportRefusal(ctx context.Context) {
	if ownership, err := d.server.store.GetOwnership(ctx, d.roomName); err == nil && ownership.Epoch != 0 {
		_, _ = d.server.peers.SendCommand(ctx, ownership.Owner, Command{Room: d.roomName, RefusedDeletion: &struct{}{}})
	}
}

// restoreIfReadable counts a log whose replay panics as unreadable, because a forced deletion is the remedy for it.
func restoreIfReadable(log store.Log) (state room.State, isReadable bool) {
	defer func() { _ = recover() }()
	if restored, err := room.Restore(log); err == nil {
		return restored.State, true
	}
	return state, false
}

// sendToOwner replaces the owner's retry with a final error if the room's log is unreadable.
func (s *Server) sendToOwner(ctx context.Context, ownership store.Ownership, command Command) (room.ModerationResult, error) {
	command.Revision = ownership.Revision
	result, err := s.sendCommand(ctx, ownership.Owner, command)
	if reply, isReply := errors.AsType[*protocol.Error](err); isReply && !reply.IsFinal() {
		if _, readErr := s.readState(ctx, ownership); readErr != nil && classifyError(readErr).Code == CodeUnreadableRoom {
			return result, readErr
		}
	}
	return result, err
}
