package budget_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/budget"
)

// newPeakBudget returns the budget of 60 nodes with 100 rooms each.
func newPeakBudget() *budget.Budget {
	b := budget.New()
	b.Resize(0, 60, 100)
	return b
}

// countGrants asks for 1,000 new rooms at the time now, spread over targetCount nodes.
func countGrants(b *budget.Budget, now time.Duration, targetCount int, kind budget.Kind) (count int) {
	for index := range 1000 {
		move := budget.Move{Room: fmt.Sprint(now, targetCount, kind, index), Target: fmt.Sprint(index % targetCount), Kind: kind}
		if b.TryMove(now, move) {
			count++
		}
	}
	return count
}

func TestClusterAndTargetHaveABurstAndARate(t *testing.T) {
	for targetCount, burst := range map[int]int{60: 200, 1: 50} {
		b := newPeakBudget()
		require.Equal(t, burst, countGrants(b, 0, targetCount, budget.Fault))
		require.Equal(t, burst/10, countGrants(b, 2*time.Second, targetCount, budget.Fault))
	}
}

func TestAllRoomsOfOneNodeFitInASmallCluster(t *testing.T) {
	for nodeCount := 2; nodeCount <= 9; nodeCount++ {
		b := budget.New()
		b.Resize(0, nodeCount, 400)
		require.GreaterOrEqual(t, countGrants(b, 0, nodeCount-1, budget.Fault), 400)
	}
}

func TestMovesForLoadLeaveHalfOfTheClustersBucket(t *testing.T) {
	b := newPeakBudget()
	require.Equal(t, 100, b.CountTokens(0, budget.Load))
	for index := range 120 {
		b.RecordMove(0, budget.Move{Room: fmt.Sprint("other-", index), Target: "0", Kind: budget.Load})
	}
	require.Zero(t, b.CountTokens(2*time.Second, budget.Load), "the excess is a debt")
	require.Equal(t, 10, b.CountTokens(3*time.Second, budget.Load))
	require.Equal(t, 50, countGrants(b, 0, 1, budget.Fault))
	require.Equal(t, 30, countGrants(b, 0, 60, budget.Fault))
}

func TestReturnsNeedNoToken(t *testing.T) {
	b := newPeakBudget()
	require.Equal(t, 1000, countGrants(b, 0, 20, budget.Return))
	require.Equal(t, 200, countGrants(b, 0, 60, budget.Fault))
}

func TestMovesOfOtherNodesSpendTheBudgetWithoutADebt(t *testing.T) {
	b := newPeakBudget()
	for index := range 6000 {
		b.RecordMove(0, budget.Move{Room: fmt.Sprint("other-", index), Target: "other"})
	}
	require.Zero(t, countGrants(b, 0, 60, budget.Fault))
	require.Equal(t, 10, countGrants(b, time.Second, 60, budget.Fault))
}

func TestBackoffOfARoomDoublesAndEnds(t *testing.T) {
	b, move := newPeakBudget(), budget.Move{Room: "algebra", Target: "a"}
	var seconds []int
	for second := range 100 {
		if now := time.Duration(second) * time.Second; b.TryMove(now, move) {
			b.RecordMove(now, move)
			seconds = append(seconds, second)
		}
	}
	require.Equal(t, []int{0, 4, 12, 28, 60, 92}, seconds)

	const later = 10 * time.Minute
	b.Resize(later, 60, 100)
	b.RecordMove(later, move)
	require.True(t, b.TryMove(later+4*time.Second, move))
}

func TestGrantedMoveIsChargedOnce(t *testing.T) {
	b, move := newPeakBudget(), budget.Move{Room: "algebra", Target: "0"}
	require.True(t, b.TryMove(0, move))
	require.True(t, b.TryMove(0, move), "the claim may be repeated")
	b.RecordMove(0, move)
	require.False(t, b.TryMove(0, move))
	require.Equal(t, 49, countGrants(b, 0, 1, budget.Fault))
}
