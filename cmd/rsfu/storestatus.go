package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/wovenleaf/rsfu/internal/store/member"
)

type storeStatusCommand struct {
	Address      string `arg:"" help:"HOST:PORT of the member's peer port."`
	TLSDirectory string `env:"RSFU_TLS_DIRECTORY" placeholder:"DIRECTORY" help:"Directory with the ca.pem, cert.pem and key.pem of any host."`
}

func (c *storeStatusCommand) Run(ctx context.Context) error {
	security, err := member.LoadSecurity(c.TLSDirectory)
	if err != nil {
		return err
	}
	status, err := security.FetchStatus(ctx, c.Address)
	if err != nil {
		return fmt.Errorf("%w; expected the --peer-listen address of a running member that matches --tls-directory %q", err, c.TLSDirectory)
	}
	if !status.Ready {
		return fmt.Errorf("store member at %s is not ready: its phase is %q", c.Address, status.Phase)
	}
	return json.NewEncoder(os.Stdout).Encode(status)
}
