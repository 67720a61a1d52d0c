//go:build !linux

package eventloop

import "time"

// ReserveProcessors has no effect on this system.
func ReserveProcessors() {}

func sleep(duration time.Duration) { time.Sleep(duration) }
