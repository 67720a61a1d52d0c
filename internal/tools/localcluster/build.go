package localcluster

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildBinary builds rsfu into directory, and returns its path. The working directory must be inside this module.
func BuildBinary(ctx context.Context, directory string) (string, error) {
	path := filepath.Join(directory, "rsfu")
	output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/wovenleaf/rsfu/cmd/rsfu").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build rsfu: %w\n%s", err, output)
	}
	return path, nil
}
