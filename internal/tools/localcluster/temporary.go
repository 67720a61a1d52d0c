package localcluster

import (
	"context"
	"fmt"
	"os"
)

// RunTemporary calls use with a cluster in a new temporary directory, and then removes both. It builds rsfu if config has no Binary.
// The config that use gets has the Binary and the Directory.
func RunTemporary(ctx context.Context, config Config, use func(*Cluster, Config) error) (err error) {
	if config.Directory, err = os.MkdirTemp("", "rsfu-cluster-"); err != nil {
		return err
	}
	defer os.RemoveAll(config.Directory)
	if config.Binary == "" {
		if config.Binary, err = BuildBinary(ctx, config.Directory); err != nil {
			return fmt.Errorf("build rsfu, because no binary is given: %w", err)
		}
	}
	cluster, err := Start(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return use(cluster, config)
}
