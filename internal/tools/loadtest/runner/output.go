package runner

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const logDirectoryName = "logs"

// outputNames are the entries that a run writes into its history directory.
var outputNames = []string{"run.json", "rooms", logDirectoryName}

// prepareHistoryDirectory creates directory. It fails if the run would overwrite anything but an
// earlier history.
func prepareHistoryDirectory(directory string) error {
	if _, err := history.ReadRun(directory); err == nil {
		return nil
	}
	for _, name := range outputNames {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("history directory %s contains %s but no complete history: remove that or choose another directory", directory, name)
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("create history directory: %w", err)
	}
	return nil
}

// keepHistory moves the history out of the temporary directory, and names destination in a warning.
func (r *run) keepHistory(destination string) {
	if err := os.Rename(r.options.HistoryDirectory, destination); err != nil {
		r.warnf("the history was not kept: %v", err)
		return
	}
	r.warnf("the history is kept in %s", destination)
}

func saveLogs(historyDirectory string, targets []*target) error {
	directory := filepath.Join(historyDirectory, logDirectoryName)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("save logs: %w", err)
	}
	for _, target := range targets {
		if err := copyFile(filepath.Join(directory, target.name+".log"), target.logPath); err != nil {
			return fmt.Errorf("save log of %s: %w", target.name, err)
		}
	}
	return nil
}

func copyFile(destinationPath, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
