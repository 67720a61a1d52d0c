package main

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"regexp"
)

// maxLogLineCount bounds a saved log after a collapse.
const maxLogLineCount = 5000

// routineLinePattern matches the lines that every session causes. The metrics count them.
var routineLinePattern = regexp.MustCompile(`"msg":"session (attached|detached|ended)"`)

// saveLogs copies the logs to the results, without their routine lines.
func (h *host) saveLogs() error {
	paths, err := filepath.Glob(filepath.Join(h.Directory, "*.log"))
	nodePaths, nodeErr := filepath.Glob(filepath.Join(h.Directory, "*", "node.log"))
	for _, path := range append(paths, nodePaths...) {
		relativePath, pathErr := filepath.Rel(h.Directory, path)
		text, readErr := os.ReadFile(path)
		err = errors.Join(err, pathErr, readErr, os.WriteFile(h.getResultPath(relativePath+".gz"), compressLog(text), 0o600))
	}
	return errors.Join(err, nodeErr)
}

func compressLog(text []byte) []byte {
	var buffer bytes.Buffer
	writer, lineCount := gzip.NewWriter(&buffer), 0
	for line := range bytes.Lines(text) {
		if lineCount < maxLogLineCount && !routineLinePattern.Match(line) {
			lineCount++
			_, _ = writer.Write(line) // a buffer accepts everything
		}
	}
	_ = writer.Close()
	return buffer.Bytes()
}
