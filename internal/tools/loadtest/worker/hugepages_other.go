//go:build !linux

package worker

func requestHugePages(int) {}
