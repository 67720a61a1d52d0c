package room

import "slices"

// appendBounded returns a copy of items that ends with item and keeps the last limit elements.
func appendBounded[T any](items []T, item T, limit int) []T {
	return append(slices.Clip(items[max(len(items)+1-limit, 0):]), item)
}

func findFirst[T any](items []T, matches func(T) bool) (item T, found bool) {
	if index := slices.IndexFunc(items, matches); index >= 0 {
		return items[index], true
	}
	return item, false
}

// copyWithout returns a copy of items without those that match, or nil if none remain.
func copyWithout[T any](items []T, matches func(T) bool) []T {
	var remaining []T
	for _, item := range items {
		if !matches(item) {
			remaining = append(remaining, item)
		}
	}
	return remaining
}

// convertAll maps items through convert. It returns nil for no items.
func convertAll[From, To any](items []From, convert func(From) To) []To {
	var converted []To
	for _, item := range items {
		converted = append(converted, convert(item))
	}
	return converted
}
