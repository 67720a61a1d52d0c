package storetest

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

func takeReports(t *testing.T, s store.Store, recipient string) (texts []string) {
	t.Helper()
	reports, err := s.TakeReports(t.Context(), recipient)
	require.NoError(t, err)
	for _, data := range reports {
		texts = append(texts, string(data))
	}
	return texts
}

func testReports(t *testing.T, s store.Store) {
	first, second, unregistered := t.Name(), t.Name()+"/second", t.Name()+"-unregistered"
	for _, incarnation := range []string{first, second} {
		require.NoError(t, s.PutNode(t.Context(), store.NodeRecord{Node: NewNode(incarnation)}))
	}
	require.NoError(t, s.PutReports(t.Context(), "a", map[string][]byte{first: []byte("replaced"), second: []byte("a1"), unregistered: []byte("a2")}))
	require.NoError(t, s.PutReports(t.Context(), "b", map[string][]byte{first: []byte("b1")}))
	require.NoError(t, s.PutReports(t.Context(), "a", map[string][]byte{first: []byte("a3")}))
	require.Equal(t, []string{"b1", "a3"}, takeReports(t, s, first))
	require.Empty(t, takeReports(t, s, first))
	require.Equal(t, []string{"a1"}, takeReports(t, s, second))
	require.Empty(t, takeReports(t, s, unregistered))

	require.NoError(t, s.PutReports(t.Context(), "a", map[string][]byte{first: []byte("a4")}))
	require.NoError(t, s.RemoveNode(t.Context(), store.Lapse{Incarnation: first, Revision: math.MaxInt64}))
	require.Empty(t, takeReports(t, s, first))
}

func testReportCountLimit(t *testing.T, s store.Store) {
	reports := map[string][]byte{}
	for index := range 2 * store.MaxReportCount {
		reports[fmt.Sprint(t.Name(), index)] = []byte("oldest")
	}
	recipient := fmt.Sprint(t.Name(), 0)
	require.NoError(t, s.PutNode(t.Context(), store.NodeRecord{Node: NewNode(recipient)}))
	require.NoError(t, s.PutReports(t.Context(), "first sender", reports))
	for index := range store.MaxReportCount {
		require.NoError(t, s.PutReports(t.Context(), fmt.Sprint(index), map[string][]byte{recipient: fmt.Append(nil, index)}))
	}
	taken := takeReports(t, s, recipient)
	require.Len(t, taken, store.MaxReportCount)
	require.Equal(t, "oldest", taken[0])
	require.Equal(t, []string{fmt.Sprint(store.MaxReportCount - 1)}, takeReports(t, s, recipient))
}
