package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/wovenleaf/rsfu/internal/localcluster"
)

// defaultDevDirectory holds the key file that `rsfu token` reads by default.
const defaultDevDirectory = ".rsfu-dev"

type devCommand struct {
	Nodes        int    `default:"3" help:"Number of nodes."`
	StoreMembers int    `default:"3" help:"Number of store members."`
	Directory    string `default:".rsfu-dev" help:"Directory for the key, which is kept across runs, and for the logs and store data, which are not."`
	FirstPort    int    `default:"7880" help:"First of the consecutive TCP ports, two for each process; 0 chooses free ports."`
}

func (c *devCommand) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Binary:           binary,
		Directory:        c.Directory,
		NodeCount:        c.Nodes,
		StoreMemberCount: c.StoreMembers,
		FirstPort:        c.FirstPort,
	})
	if err != nil {
		return err
	}
	c.printSummary(cluster)
	<-ctx.Done()
	return cluster.Close()
}

func (c *devCommand) printSummary(cluster *localcluster.Cluster) {
	const row = "  %-8s %s\n"
	fmt.Println("The cluster is ready. Press Ctrl-C to stop it.")
	for _, node := range cluster.Nodes {
		fmt.Printf(row, node.Name, node.URL)
	}
	fmt.Printf(row, "store", strings.Join(cluster.StoreEndpoints(), ","))
	fmt.Printf(row, "logs", c.Directory)
	command := "rsfu token --room R --identity I"
	if c.Directory != defaultDevDirectory {
		command += fmt.Sprintf(" --key-file %q", cluster.KeyPath)
	}
	fmt.Printf("Get a token that admits identity I to room R:\n  %s\n", command)
}
