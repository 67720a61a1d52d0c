// Package textfile reads and creates the small files that hold keys and certificates.
package textfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// Read returns the content of the file at path, as Trim does.
func Read(path string) (string, error) {
	text, err := os.ReadFile(path)
	return Trim(string(text)), err
}

// Trim removes what editors add: a byte order mark and surrounding white space.
func Trim(text string) string {
	return strings.TrimSpace(strings.TrimPrefix(text, "\uFEFF"))
}

// Create writes a new file, and its missing directories, for access by their owner only. It returns
// fs.ErrExist instead of replacing a file.
func Create(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
