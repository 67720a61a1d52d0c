package admin_test

import (
	"context"
	"crypto/rand"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const deletionPath = "/v1/rooms/algebra/force-delete"

// roomChange is applied to the room "algebra" in one commit.
type roomChange func(*room.BatchBuilder)

func buildJoin(identity string) roomChange {
	return func(batch *room.BatchBuilder) {
		claims := auth.Claims{Identity: identity, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour)}
		batch.Join(room.HashSecret(identity), claims, protocol.Join{})
	}
}

func buildLeave(identity string) roomChange {
	return func(batch *room.BatchBuilder) {
		batch.EndSession(room.HashSecret(identity), protocol.CodeSessionRemoved)
	}
}

func buildModeration(action room.ModerationAction) roomChange {
	return func(batch *room.BatchBuilder) {
		batch.Moderate(room.Moderation{IdempotencyKey: rand.Text(), Action: action, Identity: "alice", Kinds: []protocol.TrackKind{protocol.KindAudio}})
	}
}

// commitChanges commits as the room's current owner, one change every 10 ms.
func (f *fixture) commitChanges(changes ...roomChange) {
	for _, change := range changes {
		time.Sleep(10 * time.Millisecond)
		ownership, err := f.store.GetOwnership(f.t.Context(), "algebra")
		require.NoError(f.t, err)
		log := f.readLog()
		restored, err := room.Restore(log)
		require.NoError(f.t, err)
		batch := restored.State.BeginBatch(ownership.Epoch, time.Now())
		change(batch)
		require.NotEmpty(f.t, batch.Batch.Records)
		fence := store.Fence{Room: "algebra", Epoch: ownership.Epoch, NextIndex: uint64(len(log.Batches) + 1)}
		changesVersion := batch.State.DescribeVersion() != restored.State.DescribeVersion()
		require.NoError(f.t, f.store.Commit(f.t.Context(), store.Commit{Fence: fence, Data: batch.Batch.Encode(), ChangesVersion: changesVersion}))
	}
}

func (f *fixture) readLog() store.Log {
	log, err := f.store.ReadLog(f.t.Context(), "algebra")
	require.NoError(f.t, err)
	return log
}

func TestPreconditionOfAForcedDeletionHoldsUntilACommandOrTheNextLesson(t *testing.T) {
	tutor, ban := []roomChange{buildJoin("tutor")}, buildModeration(room.ModerationBan)
	for name, test := range map[string]struct {
		before, after []roomChange
		holds         bool
	}{
		"idle":                  {before: []roomChange{ban}, holds: true},
		"others join and leave": {before: tutor, after: []roomChange{buildJoin("alice"), buildJoin("bob"), buildLeave("bob")}, holds: true},
		"mute":                  {before: tutor, after: []roomChange{buildModeration(room.ModerationMute)}},
		"ban":                   {before: tutor, after: []roomChange{ban}},
		"repeated ban":          {before: []roomChange{tutor[0], ban}, after: []roomChange{ban}},
		"ban and unban":         {before: tutor, after: []roomChange{ban, buildModeration(room.ModerationUnban)}},
		"removal":               {before: tutor, after: []roomChange{buildModeration(room.ModerationRemove)}},
		"grants":                {before: tutor, after: []roomChange{buildModeration(room.ModerationSetGrants)}},
		"close":                 {before: tutor, after: []roomChange{buildModeration(room.ModerationClose)}},
		"first lesson":          {before: []roomChange{ban}, after: tutor},
		"lesson after a close":  {before: []roomChange{buildModeration(room.ModerationClose)}, after: tutor},
		"next lesson":           {before: tutor, after: []roomChange{buildLeave("tutor"), buildJoin("bob")}},
		"whole lesson":          {before: []roomChange{ban}, after: []roomChange{buildJoin("tutor"), buildLeave("tutor")}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, "algebra")
				f.commitChanges(test.before...)
				precondition := f.sendRequest("POST", deletionPath, "", preconditionHeader, "0").Header().Get(preconditionHeader)
				f.commitChanges(test.after...)
				status := f.sendRequest("POST", deletionPath, "", preconditionHeader, precondition).Code
				if test.holds {
					require.Equal(t, http.StatusOK, status)
					require.Empty(t, f.readLog().Batches)
					return
				}
				require.Equal(t, http.StatusServiceUnavailable, status)
				require.NotEmpty(t, f.readLog().Batches)
				require.Equal(t, []admin.Command{{Room: "algebra", RefusedDeletion: &struct{}{}}}, f.commands)
			})
		})
	}
}

// interceptedStore passes each forced deletion to intercept. If it is full, it saves no receipt.
type interceptedStore struct {
	admin.Store
	isFull bool
	// failedReadCount is the number of the next reads of a log that time out.
	failedReadCount int
	intercept       func(callIndex int, deleteRoom func() error) error
	callCount       int
}

func (s *interceptedStore) ForceDeleteRoom(ctx context.Context, roomName string, receipt store.Receipt) error {
	if s.callCount++; s.isFull {
		receipt.ID = ""
	}
	return s.intercept(s.callCount-1, func() error { return s.Store.ForceDeleteRoom(ctx, roomName, receipt) })
}

func (s *interceptedStore) ReadLog(ctx context.Context, roomName string) (store.Log, error) {
	if s.failedReadCount > 0 {
		s.failedReadCount--
		return store.Log{}, context.DeadlineExceeded
	}
	return s.Store.ReadLog(ctx, roomName)
}

// requireDeletion sends a forced deletion without a key, which must be answered with 200.
func (f *fixture) requireDeletion(usesHeader bool) {
	if usesHeader {
		require.NoError(f.t, f.sendOrderedCall("POST", "rooms", "algebra", "force-delete"))
	} else {
		require.Equal(f.t, http.StatusOK, f.sendRequest("POST", deletionPath, "").Code)
	}
}

func TestForcedDeletionWithoutAKeyIsNotRepeatedAfterALostReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, template := range []interceptedStore{{}, {isFull: true}, {isFull: true, failedReadCount: 2}} {
			for _, usesHeader := range []bool{false, true} {
				f := newFixture(t, "algebra")
				f.commitChanges(buildJoin("tutor"))
				intercepted := &interceptedStore{Store: f.store, isFull: template.isFull}
				intercepted.intercept = func(callIndex int, deleteRoom func() error) error {
					if err := deleteRoom(); callIndex > 0 {
						return err
					}
					f.storeReleasedRoom("algebra", time.Now())
					intercepted.failedReadCount = template.failedReadCount
					return context.DeadlineExceeded
				}
				f.createServer(intercepted)
				f.requireDeletion(usesHeader)
				require.Contains(t, f.sendRequest("GET", "/v1/rooms/algebra/restrictions", "").Body.String(), "alice", "%+v %t", template, usesHeader)
			}
		}
	})
}

func TestForcedDeletionSucceedsIfACommitPrecedesEachTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, usesHeader := range []bool{false, true} {
			f := newFixture(t, "algebra")
			f.commitChanges(buildJoin("tutor"))
			f.createServer(&interceptedStore{Store: f.store, intercept: func(_ int, deleteRoom func() error) error {
				f.commitChanges(buildJoin(rand.Text()))
				return deleteRoom()
			}})
			f.requireDeletion(usesHeader)
			require.Empty(t, f.readLog().Batches)
		}
	})
}

// delayDeletion returns the last transaction of a forced deletion that has failed with 503. A commit overtakes each of
// its first overtakenCount transactions, and the others do not reach the store.
func (f *fixture) delayDeletion(overtakenCount int) (deleteRoom func() error) {
	f.commitChanges(buildJoin("tutor"))
	f.createServer(&interceptedStore{Store: f.store, intercept: func(callIndex int, delayed func() error) error {
		if deleteRoom = delayed; callIndex < overtakenCount {
			f.commitChanges(buildJoin(rand.Text()))
			return delayed()
		}
		return context.DeadlineExceeded
	}})
	require.Equal(f.t, http.StatusServiceUnavailable, f.sendRequest("POST", deletionPath, "").Code)
	return deleteRoom
}

func TestLateTransactionOfAForcedDeletionKeepsALaterBan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// These attempts take 110 ms each, so 20 just exceed 2 s.
		for _, overtakenCount := range []int{0, 10, 20} {
			f := newFixture(t, "algebra")
			deleteRoom := f.delayDeletion(overtakenCount)
			f.commitChanges(buildModeration(room.ModerationBan))
			require.ErrorIs(t, deleteRoom(), store.ErrFenced)
		}
	})
}

// A new precondition would let the sender's next attempt erase a room that has reopened by then.
func TestForcedDeletionWithALostReplyAsksForNoNewPrecondition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		f.commitChanges(buildJoin("tutor"))
		f.createServer(&interceptedStore{Store: f.store, isFull: true, intercept: func(callIndex int, deleteRoom func() error) error {
			if err := deleteRoom(); callIndex > 0 {
				return err
			}
			return context.DeadlineExceeded
		}})
		precondition := f.sendRequest("POST", deletionPath, "", preconditionHeader, "0").Header().Get(preconditionHeader)
		require.Equal(t, http.StatusOK, f.sendRequest("POST", deletionPath, "", preconditionHeader, precondition).Code)
	})
}

func TestFailedReadsDoNotBypassThePreconditionOfAForcedDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		intercepted := &interceptedStore{Store: f.store}
		intercepted.intercept = func(callIndex int, deleteRoom func() error) error {
			if callIndex == 0 {
				f.commitChanges(buildModeration(room.ModerationBan))
				intercepted.failedReadCount = 50
			}
			return deleteRoom()
		}
		f.createServer(intercepted)
		precondition := f.sendRequest("POST", deletionPath, "", preconditionHeader, "0").Header().Get(preconditionHeader)
		require.Equal(t, http.StatusServiceUnavailable, f.sendRequest("POST", deletionPath, "", preconditionHeader, precondition).Code)
		require.NotEmpty(t, f.readLog().Batches)
	})
}

func TestTimeoutOfAForcedDeletionNamesItsRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "algebra")
		f.commitChanges(buildJoin("tutor"))
		f.createServer(&interceptedStore{Store: f.store, intercept: func(callIndex int, _ func() error) error {
			if callIndex < 3 {
				return store.ErrFenced
			}
			return context.DeadlineExceeded
		}})
		response := f.sendRequest("POST", deletionPath, "")
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.Contains(t, response.Body.String(), "refused 3 attempts")
	})
}
