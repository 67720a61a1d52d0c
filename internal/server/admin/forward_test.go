package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedPagesListEveryItemOnce(t *testing.T) {
	cells := []map[string]string{{"a": "a", "b": "b", "c": "c", "f": "f", "g": "g", "h": "h", "i": "i"}, {"d": "d", "e": "e"}, {}}
	var listed []string
	for after, isFirst := "", true; isFirst || after != ""; isFirst = false {
		request := httptest.NewRequest(http.MethodGet, "/v1/rooms?limit=2&after="+after, nil)
		pages := make([]Page[string], len(cells))
		for index, items := range cells {
			pages[index], _ = selectPage(request, items)
		}
		merged, err := mergePages(request, pages, func(item string) string { return item })
		require.NoError(t, err)
		listed, after = append(listed, merged.Items...), merged.Next
	}
	require.Equal(t, []string{"a", "b", "c", "d", "e", "f", "g", "h", "i"}, listed)
}
