// Package wait has the timeouts that the processes of a load run have in common.
package wait

import (
	"time"
)

const (
	// SettleTimeout limits each wait outside the measured phase. It exceeds the 45 s within which
	// an abandoned session expires.
	SettleTimeout = time.Minute
	// PollInterval is the time between two tests of a condition.
	PollInterval = 100 * time.Millisecond
)
