//go:build !linux && !darwin

package tcpsocket

func setUnsentLimit(int, int) {}

func isWritable(uintptr) bool { return true }

func isAtEnd(int) bool { return false }
