//go:build !linux

package member

// setPeerSocketTimeouts does nothing, because only Linux has TCP_USER_TIMEOUT.
func setPeerSocketTimeouts(string, map[string]bool) {}
