// Package checkpoint keeps a node's one file: the evidence of which store it has used, and up to which revision.
// With it, a lost or restored store is noticed although every node has restarted. See journal/bugs/loss-without-a-survivor.md.
package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/platform/jsonfile"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

const (
	// saveInterval is how much of the store's history a restore can drop unnoticed, except for moderations.
	saveInterval = time.Second
	// flushTimeout bounds the delay that a slow disk adds to a moderation's reply.
	flushTimeout = 250 * time.Millisecond
)

// Store is the part of etcdstore.Store that a File uses.
type Store interface {
	WriteCheckpoint(ctx context.Context, writerID string) (etcdstore.Checkpoint, error)
	VerifyCheckpoint(ctx context.Context, checkpoint etcdstore.Checkpoint) error
}

// File is the checkpoint file of one node.
type File struct {
	// paths has one name for each of the cluster's keys. The first is written.
	paths  []string
	logger *slog.Logger
	// flushes has a channel from each waiting Flush, which Run closes.
	flushes chan chan struct{}
}

// NewFile names the file after key and nodeURL, so that nodes and clusters can share directory. It fails if directory
// is not writable. An empty directory selects the default, whose errors Run logs, because a node can serve without it.
func NewFile(directory string, key auth.Key, nodeURL string, logger *slog.Logger) (*File, error) {
	ids, err := key.DeriveSecrets("checkpoint " + nodeURL)
	if err != nil {
		return nil, err
	}
	f := &File{logger: logger, flushes: make(chan chan struct{})}
	for _, id := range ids {
		f.paths = append(f.paths, filepath.Join(cmp.Or(directory, getDefaultDirectory()), "checkpoint-"+id[:16]+".json"))
	}
	if directory != "" {
		testPath := f.paths[0] + ".test"
		if err := cmp.Or(writeFile(testPath, nil), os.Remove(testPath)); err != nil {
			return nil, fmt.Errorf("state-directory %q is not writable: %w", directory, err)
		}
	}
	return f, nil
}

// getDefaultDirectory follows systemd's StateDirectory and then the XDG base directory specification.
func getDefaultDirectory() string {
	if directory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":"); directory != "" {
		return directory
	}
	if base := os.Getenv("XDG_STATE_HOME"); base != "" {
		return filepath.Join(base, "rsfu")
	}
	if home, err := os.UserHomeDir(); err == nil {
		return filepath.Join(home, ".local", "state", "rsfu")
	}
	return "/var/lib/rsfu-node"
}

func writeFile(path string, value any) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return jsonfile.Write(path, value)
}

// Verify returns store.ErrStoreLost and the lost generation if roomStore does not continue the history in the file.
// A file that is missing or damaged proves nothing.
func (f *File) Verify(ctx context.Context, roomStore Store) (lost etcdstore.Generation, err error) {
	for _, path := range f.paths {
		var saved etcdstore.Checkpoint
		if err = jsonfile.Read(path, &saved); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err == nil {
			err = roomStore.VerifyCheckpoint(ctx, saved)
		}
		if err == nil || errors.Is(err, store.ErrStoreLost) || ctx.Err() != nil {
			return etcdstore.Generation(saved.Generation), err
		}
		f.logger.Error("checkpoint is unreadable", "path", path, "error", err)
	}
	return "", nil
}

// Run saves a checkpoint of roomStore every saveInterval and for each Flush, until ctx ends. A disk that hangs blocks it,
// so a shutdown must not wait for it.
func (f *File) Run(ctx context.Context, roomStore Store) {
	var isFailing bool
	for waiting := []chan struct{}{}; ctx.Err() == nil; waiting = f.waitForFlushes(ctx) {
		if checkpoint, err := roomStore.WriteCheckpoint(ctx, filepath.Base(f.paths[0])); err == nil {
			if err = f.replaceFiles(checkpoint); err != nil && !isFailing {
				f.logger.Error("checkpoint not saved; set --state-directory to a writable directory", "path", f.paths[0], "error", err)
			}
			isFailing = err != nil
		}
		for _, done := range waiting {
			close(done)
		}
	}
}

// replaceFiles also removes the file of the secondary key, which would be outdated if the keys were swapped back.
func (f *File) replaceFiles(checkpoint etcdstore.Checkpoint) error {
	if err := writeFile(f.paths[0], checkpoint); err != nil {
		return err
	}
	for _, path := range f.paths[1:] {
		if path != f.paths[0] {
			_ = os.Remove(path)
		}
	}
	return nil
}

// waitForFlushes returns the channels of all waiting calls of Flush, or none after saveInterval.
func (f *File) waitForFlushes(ctx context.Context) (waiting []chan struct{}) {
	select {
	case done := <-f.flushes:
		waiting = append(waiting, done)
	case <-time.After(saveInterval):
	case <-ctx.Done():
	}
	for {
		select {
		case done := <-f.flushes:
			waiting = append(waiting, done)
		default:
			return waiting
		}
	}
}

// Flush waits, for at most flushTimeout, until the file covers every write that this node has seen committed.
func (f *File) Flush(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	done := make(chan struct{})
	select {
	case f.flushes <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}
