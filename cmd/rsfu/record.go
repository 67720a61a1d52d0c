package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/platform/config"
	"github.com/wovenleaf/rsfu/internal/record"
	"github.com/wovenleaf/rsfu/internal/record/archive"
	"github.com/wovenleaf/rsfu/internal/server/admin"
)

type recordCommand struct {
	File config.File `embed:""`

	URLs            []string `name:"urls" required:"" placeholder:"URL" help:"ws:// or wss:// URLs of any nodes, or of their load balancer."`
	OutputDirectory string   `required:"" placeholder:"DIRECTORY" help:"Directory for the lessons. Recorders can share it."`
	Room            string   `help:"Record one lesson of this room and exit. Default: every room that asks to be recorded."`
	KeyFile         string   `env:"RSFU_KEY_FILE" default:".rsfu-dev/key" help:"File with an HS256 secret or a PEM private key, which signs the recorder's tokens."`
	KeyID           string   `placeholder:"KID" help:"Name of that key in the nodes' --token-keys directory."`
	AdminURLs       []string `name:"admin-urls" placeholder:"URL" help:"http:// or https:// URLs of any nodes' --admin-listen addresses. Required without --room."`
	AdminTokenFile  string   `env:"RSFU_ADMIN_TOKEN_FILE" placeholder:"FILE" help:"File with the admin API's bearer token. Required without --room."`
	CAFile          string   `name:"ca-file" env:"RSFU_CA_FILE" placeholder:"FILE" help:"PEM certificates that verify the admin API. Default: the system's."`
	VideoHeight     uint16   `default:"360" placeholder:"ROWS" help:"Record each camera's smallest layer with at least this many rows, or with 0 its largest. Publishers then encode that layer. Default: 360."`
	MaxRooms        int      `default:"200" help:"Number of rooms that this recorder takes at a time."`
	// With the overlap of 3 s, the default is below the 10 s after which Docker kills a container.
	SuccessorTimeout time.Duration `default:"4s" help:"After SIGTERM, how long to wait for another recorder to join, so that the two overlap. 0 stops at once."`
}

func (c *recordCommand) Validate() error {
	for _, text := range c.URLs {
		if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || parsed.Scheme != "ws" && parsed.Scheme != "wss" {
			return fmt.Errorf("--urls has %q, expected ws://HOST:PORT or wss://HOST:PORT", text)
		}
	}
	switch {
	case c.Room == "" && (len(c.AdminURLs) == 0 || c.AdminTokenFile == ""):
		return errors.New("expected --room, or --admin-urls and --admin-token-file for every room that asks to be recorded")
	case c.MaxRooms < 1:
		return fmt.Errorf("--max-rooms is %d, expected at least 1", c.MaxRooms)
	default:
		return nil
	}
}

func (c *recordCommand) Run(ctx context.Context) error {
	signer, err := auth.ReadSigner(c.KeyID, c.KeyFile)
	if err != nil {
		return wrapKeyFileError(c.KeyFile, err)
	}
	var adminClients []admin.Client
	for _, adminURL := range c.AdminURLs {
		adminClient, err := (&adminFlags{AdminURL: adminURL, AdminTokenFile: c.AdminTokenFile, CAFile: c.CAFile}).newClient()
		if err != nil {
			return err
		}
		adminClients = append(adminClients, adminClient)
	}
	_, restoreStandardError, err := queueStandardError()
	if err != nil {
		return err
	}
	defer restoreStandardError()
	recorderConfig := record.Config{
		URLs: c.URLs, Signer: signer, OutputDirectory: c.OutputDirectory, VideoHeight: c.VideoHeight, SuccessorTimeout: c.SuccessorTimeout,
		CreateFile: archive.CreateFile, Logger: slog.New(slog.NewJSONHandler(os.Stderr, nil)),
	}
	if c.Room != "" {
		return record.SaveLesson(ctx, recorderConfig, c.Room)
	}
	return record.NewService(recorderConfig, c.MaxRooms, adminClients).Run(ctx)
}
