package admin

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	defaultPageSize = 100
	maxPageSize     = 1000
)

// Page is part of a list that is sorted by name, identity or sequence.
type Page[T any] struct {
	Items []T `json:"items"`
	// Next is the after parameter of the next page, or empty on the last one.
	Next string `json:"next,omitempty"`
	// UnavailableCells have not answered, so their items are missing.
	UnavailableCells []string `json:"unavailable_cells,omitempty"`
}

// selectPage returns the items that the request's after and limit parameters select, sorted by key.
func selectPage[T any](request *http.Request, items map[string]T) (Page[T], error) {
	limit, err := parseLimit(request)
	if err != nil {
		return Page[T]{}, err
	}
	after := request.URL.Query().Get("after")
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(items)), func(key string) bool { return key <= after })
	page := Page[T]{Items: []T{}}
	if len(keys) > limit {
		keys, page.Next = keys[:limit], keys[limit-1]
	}
	for _, key := range keys {
		page.Items = append(page.Items, items[key])
	}
	return page, nil
}

func parseLimit(request *http.Request) (int, error) {
	limitText := request.URL.Query().Get("limit")
	limit, err := strconv.Atoi(cmp.Or(limitText, strconv.Itoa(defaultPageSize)))
	if err != nil || limit < 1 || limit > maxPageSize {
		return 0, protocol.Errorf(CodeInvalidRequest, "limit is %.80q, expected 1 to %d", limitText, maxPageSize)
	}
	return limit, nil
}
