package cells

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cell"
)

// replacedStore is not finalized, which ends an initialization before its first read.
type replacedStore struct{ Store }

func (replacedStore) ID() string        { return "new" }
func (replacedStore) IsFinalized() bool { return false }

func TestCellThatLostItsStoreIsNotInitializedWhileAnotherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Service{config: Config{Name: "own", Store: replacedStore{}}}
		_, err := s.answerMessage(t.Context(), message{Name: "own", StoreID: "lost"})
		require.ErrorIs(t, err, cell.ErrMismatch)
		_, err = s.InitializeCell(t.Context(), "own")
		require.ErrorIs(t, err, cell.ErrRefused)
		require.ErrorContains(t, err, "rsfu cell restore")

		time.Sleep(mismatchTimeout)
		_, err = s.InitializeCell(t.Context(), "own")
		require.ErrorContains(t, err, "finalize")
	})
}
