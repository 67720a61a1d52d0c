//go:build !linux

package hugepage

// AdviseHeap does nothing on this system.
func AdviseHeap() {}
