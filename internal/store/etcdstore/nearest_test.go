package etcdstore

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// Both endpoints lead to one member. The first, with which a Store begins, is distant.
func TestRequestsAndTheWatchMoveToTheNearestMember(t *testing.T) {
	endpoint := clustertest.StartStore(t, 1).StoreEndpoints()[0]
	distant, err := netem.StartProxy(netem.ProxyConfig{Target: endpoint, Gate: &netem.Gate{}, RTT: 100 * time.Millisecond})
	require.NoError(t, err)
	defer distant.Close()
	s := openStore(t, distant.Address(), endpoint)
	s.pool.hedger.setPreferredMember(time.Now(), 0)

	ctx, cancel := context.WithTimeout(t.Context(), storetest.Timeout)
	defer cancel()
	go distanceMonitor{s}.preferNearestMember(ctx)
	require.Eventually(t, func() bool {
		preferred, _ := s.pool.hedger.getPreferredMember()
		return preferred == 1
	}, storetest.Timeout, storetest.PollInterval)

	// On a busy machine, a watch may first end for its lag.
	w := watcher{store: s, handle: func(store.Update) {}}
	for !errors.Is(w.followMember(ctx, 0), errNearerMember) {
		require.NoError(t, ctx.Err())
	}
}

func TestMembersOfOneRegionAreEquallyNear(t *testing.T) {
	distances := &memberDistances{80 * time.Millisecond, 3 * time.Millisecond, time.Millisecond}
	require.Equal(t, []int{2, 1, 2}, []int{distances.findNearer(0), distances.findNearer(1), distances.findNearer(2)})
	require.Equal(t, 0, (*memberDistances)(nil).findNearer(0))
}
