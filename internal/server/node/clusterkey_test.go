package node

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// keyCheckStore has one node for each entry of results, which is that node's answer to a key check.
// The nodes whose names start with "renewing" renew their leases.
type keyCheckStore struct {
	store.Store
	results    map[string]error
	leaseError error
	revision   int64
}

func (s *keyCheckStore) Watch(ctx context.Context, handle func(store.Update)) error {
	update := store.Update{Reset: true}
	for name := range s.results {
		update.Nodes = append(update.Nodes, store.NodeRecord{Node: store.Node{Node: protocol.Node{Name: name, Incarnation: name}}})
	}
	handle(update)
	<-ctx.Done()
	return ctx.Err()
}

func (s *keyCheckStore) ListLeases(context.Context) (map[string]int64, error) {
	s.revision++
	leases := map[string]int64{}
	for name := range s.results {
		if leases[name] = 1; strings.HasPrefix(name, "renewing") {
			leases[name] = s.revision
		}
	}
	return leases, s.leaseError
}

func (s *keyCheckStore) checkKey(_ context.Context, node store.Node) error {
	if errors.Is(s.results[node.Name], context.DeadlineExceeded) {
		time.Sleep(time.Second)
	}
	return s.results[node.Name]
}

func TestKeyCheckFailsOnlyIfMostNodesRefuseAndNoneAccepts(t *testing.T) {
	refused, silent := peer.ErrKeyRefused, context.DeadlineExceeded
	for name, test := range map[string]struct {
		results          map[string]error
		expectedError    string
		expectedDuration time.Duration
	}{
		"first node":            {},
		"one accepts":           {results: map[string]error{"renewing-1": refused, "renewing-2": refused, "accepting": nil, "silent": silent}},
		"refusal without lease": {results: map[string]error{"renewing": refused, "crashed": refused}, expectedDuration: 5 * time.Second},
		"one refusal":           {results: map[string]error{"renewing": refused}},
		"half refuse": {
			results:          map[string]error{"renewing-1": refused, "renewing-2": refused, "silent-1": silent, "silent-2": silent},
			expectedDuration: time.Second,
		},
		"most refuse": {
			results:       map[string]error{"renewing-1": refused, "renewing-2": refused, "renewing-3": refused, "crashed": refused, "silent": silent},
			expectedError: `running nodes ["renewing-`, expectedDuration: time.Second + leasePollInterval,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				roomStore, startTime := &keyCheckStore{results: test.results}, time.Now()
				err := checkClusterKey(t.Context(), roomStore, roomStore.checkKey)
				if test.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.expectedError)
				}
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				// The bubble requires that the calls to silent nodes have ended.
				time.Sleep(time.Second)
			})
		})
	}
}

func TestRefusedKeyStopsTheProcessIfTheStoreIsLostDuringTheCheck(t *testing.T) {
	roomStore := &keyCheckStore{results: map[string]error{"a": peer.ErrKeyRefused, "b": peer.ErrKeyRefused}, leaseError: store.ErrStoreLost}
	err := checkClusterKey(t.Context(), roomStore, roomStore.checkKey)
	require.ErrorContains(t, err, "refuses the key")
	require.NotErrorIs(t, err, store.ErrStoreLost)
}

// A node that reaches at most one peer has to start, because it cannot learn which key the cluster has.
func TestKnownIssueKeyOfANodeThatReachesOnePeerIsNotChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roomStore := &keyCheckStore{results: map[string]error{"renewing-1": peer.ErrKeyRefused, "renewing-2": context.DeadlineExceeded}}
		require.NoError(t, checkClusterKey(t.Context(), roomStore, roomStore.checkKey))
	})
}

// The previous incarnation has exited and removed its record, so nothing shows that its key was the cluster's.
func TestKnownIssueTwoNodesWithAWrongKeyStopTheOnlyCorrectOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roomStore := &keyCheckStore{results: map[string]error{"renewing-1": peer.ErrKeyRefused, "renewing-2": peer.ErrKeyRefused}}
		require.ErrorContains(t, checkClusterKey(t.Context(), roomStore, roomStore.checkKey), "another key than the running nodes")
	})
}
