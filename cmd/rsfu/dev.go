package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/internal/tools/devserver"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

// defaultDevDirectory holds the key file that `rsfu token` reads by default.
const defaultDevDirectory = ".rsfu-dev"

type devCommand struct {
	Nodes        int             `default:"3" help:"Number of nodes."`
	StoreMembers int             `default:"3" help:"Number of store members."`
	Cells        layout.Cells    `placeholder:"COUNT" help:"Number of cells, cell-0 and so on, among which the nodes and members are divided. Default: none."`
	Regions      int             `placeholder:"COUNT" help:"Number of regions, region-0 and so on, among which the nodes and members are divided. Default: none."`
	RegionRTT    time.Duration   `default:"80ms" help:"Round-trip time between two regions."`
	ClientRTT    []time.Duration `placeholder:"DURATION" help:"Round-trip time from every client to each region, such as 10ms,90ms,90ms. It needs the loopback address 127.0.0.2. Default: none."`
	Directory    string          `default:".rsfu-dev" help:"Directory for the key, which is kept across runs, and for the logs and store data, which are not."`
	FirstPort    int             `default:"7880" help:"First of the consecutive TCP ports, three for each node and two for each store member. The classroom uses the port below it. 0 chooses free ports."`

	NodeArguments []string `arg:"" optional:"" help:"Flags of rsfu server for every node, after --."`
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
		Regions:          layout.Regions{Count: c.Regions, RTT: c.RegionRTT},
		Cells:            c.Cells,
		ClientRTTs:       c.ClientRTT,
		FirstPort:        c.FirstPort,
		NodeArguments:    c.NodeArguments,
	})
	if err != nil {
		return err
	}
	return errors.Join(c.serveClassroom(ctx, cluster), cluster.Close())
}

func (c *devCommand) serveClassroom(ctx context.Context, cluster *localcluster.Cluster) error {
	config := devserver.Config{Key: cluster.Key, Region: c.findNearestRegion()}
	for endpoints := range slices.Chunk(cluster.StoreEndpoints(), c.StoreMembers/c.Cells.CountStores()) {
		etcd, err := etcdstore.Open(ctx, etcdstore.Config{Endpoints: endpoints, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			return err
		}
		defer etcd.Close()
		config.Watches = append(config.Watches, etcd.Watch)
	}
	for _, node := range cluster.Nodes {
		config.Nodes = append(config.Nodes, devserver.Node{Name: node.Name, URL: node.URL, AdminURL: node.AdminURL, Process: node})
	}
	server, err := devserver.Listen(max(c.FirstPort-1, 0), config)
	if err != nil {
		return err
	}
	c.printSummary(cluster, server.URL())
	return server.Serve(ctx)
}

// findNearestRegion returns "" without regions.
func (c *devCommand) findNearestRegion() string {
	switch {
	case c.Regions == 0:
		return ""
	case len(c.ClientRTT) == 0:
		return layout.FormatRegion(0)
	default:
		return layout.FormatRegion(slices.Index(c.ClientRTT, slices.Min(c.ClientRTT)))
	}
}

func (c *devCommand) printSummary(cluster *localcluster.Cluster, classroomURL string) {
	const row = "  %-8s %s\n"
	fmt.Println("The cluster is ready. Press Ctrl-C to stop it.")
	fmt.Println("Open the example classroom at", classroomURL)
	for index, node := range cluster.Nodes {
		labels := node.Region
		if c.Cells > 0 {
			labels = layout.FormatCell(c.Cells.GetNodeCell(index)) + "  " + labels
		}
		fmt.Printf(row, node.Name, strings.TrimSpace(node.URL+"  admin API: "+node.AdminURL+"  "+labels))
	}
	fmt.Printf(row, "store", strings.Join(cluster.StoreEndpoints(), ","))
	fmt.Printf(row, "logs", c.Directory)
	command := "rsfu token --room R --identity I"
	if c.Directory != defaultDevDirectory {
		command += fmt.Sprintf(" --key-file %q", cluster.KeyPath)
	}
	fmt.Printf("Get a token that admits identity I to room R:\n  %s\n", command)
}

// wrapKeyFileError names the flag and, if its default file is missing, the command that creates it.
func wrapKeyFileError(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) && path == filepath.Join(defaultDevDirectory, "key") {
		return fmt.Errorf(`--key-file: %w; run "rsfu dev" in this directory first, or name another key file`, err)
	}
	return fmt.Errorf("--key-file: %w", err)
}
