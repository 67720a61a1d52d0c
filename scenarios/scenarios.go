// Package scenarios embeds the built-in load-test scenarios.
package scenarios

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

const extension = ".yaml"

//go:embed *.yaml
var files embed.FS

// ListNames returns the names of the built-in scenarios in alphabetical order.
func ListNames() (names []string) {
	entries, _ := files.ReadDir(".") // the root of an embed.FS always exists
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), extension))
	}
	return names
}

// Load parses the built-in scenario with that name or, if there is none, the file at that path.
func Load(nameOrPath string) (*scenario.Scenario, error) {
	file, err := files.Open(nameOrPath + extension)
	if err != nil {
		file, err = os.Open(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("scenario %q is neither a file nor one of %s", nameOrPath, strings.Join(ListNames(), ", "))
	} else if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	defer file.Close()
	parsed, err := scenario.Parse(file)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", nameOrPath, err)
	}
	return parsed, nil
}
