// Package recovery turns a panic into an error, so that a bug in handling one client's input ends only that
// client's connection or transport.
package recovery

import (
	"fmt"
	"path"
	"runtime"
	"strings"
)

// maxFrameCount keeps the message of a PanicError to one line.
const maxFrameCount = 8

// PanicError is a recovered panic.
type PanicError struct {
	value any
	// locations are the innermost frames outside the runtime, as FILE:LINE.
	locations []string
}

func (e *PanicError) Error() string {
	return fmt.Sprintf("internal error: %.200v at %s", e.value, strings.Join(e.locations, ", "))
}

// Call returns the error of function, or a *PanicError if it panics. It does not allocate otherwise.
func Call(function func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = &PanicError{value, listLocations()}
		}
	}()
	return function()
}

func listLocations() (locations []string) {
	const skippedFrameCount = 3 // runtime.Callers, listLocations and the deferred function
	counters := make([]uintptr, maxFrameCount)
	frames := runtime.CallersFrames(counters[:runtime.Callers(skippedFrameCount, counters)])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		if frame, hasMore = frames.Next(); !strings.HasPrefix(frame.Function, "runtime.") {
			locations = append(locations, fmt.Sprintf("%s:%d", path.Base(frame.File), frame.Line))
		}
	}
	return locations
}
