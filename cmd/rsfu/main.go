// Command rsfu runs the nodes and store members of a cluster, and the tools that test one.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"github.com/wovenleaf/rsfu/internal/platform/config"
	"github.com/wovenleaf/rsfu/internal/platform/version"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

const (
	// exitViolation is the status of a run or a history in which a promise was broken.
	exitViolation = 1
	// exitFailure is the status of a command that could not do its work.
	exitFailure = 2
)

type commandLine struct {
	VersionFlag kong.VersionFlag `name:"version" help:"Print the version and exit."`

	Demo        demoCommand        `cmd:"" help:"Start a cluster, put classes through failures, and check the promises."`
	Dev         devCommand         `cmd:"" help:"Run a local cluster for development."`
	Server      serverCommand      `cmd:"" help:"Run a node."`
	Store       storeCommand       `cmd:"" help:"Run a member of the store."`
	StoreStatus storeStatusCommand `cmd:"" help:"Print the status of a store member, or fail if it is not ready."`
	Keygen      keygenCommand      `cmd:"" help:"Generate the keys and certificates of a cluster."`
	Token       tokenCommand       `cmd:"" help:"Print a token that admits one identity to one room."`
	Secret      secretCommand      `cmd:"" help:"Print a secret for the application's backend."`
	Room        roomCommand        `cmd:"" help:"Inspect, moderate and move rooms."`
	Node        nodeCommand        `cmd:"" help:"Inspect and drain nodes."`
	Cell        cellCommand        `cmd:"" help:"List, add and retire the clusters that form one service."`
	Upgrade     upgradeCommand     `cmd:"" help:"Inspect and finalize an upgrade."`
	Record      recordCommand      `cmd:"" help:"Record rooms to files."`
	Compose     composeCommand     `cmd:"" help:"Turn a recorded lesson into one video, with ffmpeg."`
	Load        loadCommand        `cmd:"" help:"Run fault scenarios and check their histories."`
	Version     versionCommand     `cmd:"" help:"Print the version."`
}

type versionCommand struct{}

func (versionCommand) Run(parsed *kong.Context) error {
	_, err := fmt.Fprintln(parsed.Stdout, parsed.Model.Vars()["version"])
	return err
}

func main() {
	err := runCommand(os.Args[1:])
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "rsfu:", err)
	os.Exit(getExitStatus(err))
}

// getExitStatus does not use kong.ExitCoder, which a child process's *exec.ExitError also implements.
func getExitStatus(err error) int {
	if _, ok := errors.AsType[violationError](err); ok {
		return exitViolation
	}
	return exitFailure
}

// printHelp adds the flags of a default subcommand, so that `rsfu store --help` lists a member's settings.
func printHelp(options kong.HelpOptions, parsed *kong.Context) error {
	if selected := parsed.Selected(); selected != nil && selected.DefaultCmd != nil {
		parsed.Path = append(parsed.Path, &kong.Path{Command: selected.DefaultCmd})
	}
	return kong.DefaultHelpPrinter(options, parsed)
}

func runCommand(arguments []string) error {
	for _, argument := range arguments {
		// The parser would replace the invalid bytes, which gives another name.
		if !utf8.ValidString(argument) {
			return fmt.Errorf("argument %q is not valid UTF-8", argument)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(&commandLine{},
		kong.Name("rsfu"),
		kong.Description("A cluster of WebRTC forwarding servers whose calls survive network switches, crashes and upgrades."),
		kong.Vars{"version": "rsfu " + version.Get(), "change_rate": strconv.Itoa(replica.DefaultChangeRate)},
		kong.Help(printHelp),
		config.BindEnvironment(),
		kong.BindTo(ctx, (*context.Context)(nil)))
	command, err := parser.Parse(arguments)
	if err != nil {
		return errors.Join(err, errors.New(`run "rsfu --help" for usage`))
	}
	return command.Run()
}
