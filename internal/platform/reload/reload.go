// Package reload keeps values that come from files, such as certificates and keys, up to date.
package reload

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// interval is the time between two loads. Polling works with every way to replace a file, including
// the symbolic links of a Kubernetes volume.
const interval = 2 * time.Second

// Group is a set of values that reload together. The zero Group is empty.
type Group struct {
	entries     []*entry
	failedCount atomic.Int64
}

type entry struct {
	setting string
	load    func() error
	failed  bool
}

// Add calls load, and returns a function that gives the result of its latest successful call. setting
// names the value in errors and logs. Add must not be called after Run.
func Add[T any](group *Group, setting string, load func() (T, error)) (getValue func() T, err error) {
	return addEntry(group, setting, load, false)
}

// AddPartial is Add for a load whose result replaces the previous one also if it comes with an error,
// unless that error tells nothing about the files.
func AddPartial[T any](group *Group, setting string, load func() (T, error)) (getValue func() T, err error) {
	return addEntry(group, setting, load, true)
}

func addEntry[T any](group *Group, setting string, load func() (T, error), acceptsPartial bool) (getValue func() T, err error) {
	var current atomic.Pointer[T]
	added := &entry{setting: setting, load: func() error {
		value, err := load()
		if err == nil || acceptsPartial && !isTransient(err) {
			current.Store(&value)
		}
		return err
	}}
	if err := added.load(); err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	group.entries = append(group.entries, added)
	return func() T { return *current.Load() }, nil
}

// isTransient reports whether err is a shortage of the process or a fault of the file system.
func isTransient(err error) bool {
	causes := []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EIO}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// Run reloads the values until ctx ends. It logs when a value starts and stops failing to load.
func (g *Group) Run(ctx context.Context, logger *slog.Logger) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		for _, entry := range g.entries {
			err := entry.load()
			if err != nil && !entry.failed {
				g.failedCount.Add(1)
				logger.Error("reload failed", "setting", entry.setting, "error", err)
			} else if err == nil && entry.failed {
				g.failedCount.Add(-1)
				logger.Info("reload recovered", "setting", entry.setting)
			}
			entry.failed = err != nil
		}
	}
}

// FailedCount returns the number of values whose latest load failed.
func (g *Group) FailedCount() int64 {
	return g.failedCount.Load()
}
