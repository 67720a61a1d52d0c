//go:build !linux

package forward

import "time"

func sleepBriefly(duration time.Duration) { time.Sleep(duration) }
