//go:build !linux

package forward

import "time"

type sleeper struct{}

func (*sleeper) sleepUntil(deadline time.Time) { time.Sleep(time.Until(deadline)) }
