// Command compare measures rsfu, LiveKit and mediasoup alternately on loopback and prints Markdown tables.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commandLine struct {
	Run            runCommand            `cmd:"" default:"withargs" help:"Run the comparison. This is the default command."`
	DriveLiveKit   driveLiveKitCommand   `cmd:"" name:"drive-livekit" hidden:""`
	DriveMediasoup driveMediasoupCommand `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commandLine{},
		kong.Name("compare"),
		kong.Description("Measures rsfu, LiveKit and mediasoup alternately on loopback, under the same load."),
		kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
