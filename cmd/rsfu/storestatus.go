package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/wovenleaf/rsfu/internal/store/member"
)

type storeStatusCommand struct {
	Addresses    []string `arg:"" help:"HOST:PORT of each member's peer port."`
	TLSDirectory string   `env:"RSFU_TLS_DIRECTORY" placeholder:"DIRECTORY" help:"Directory with the ca.pem, cert.pem and key.pem of any host."`
}

func (c *storeStatusCommand) Run(ctx context.Context) error {
	security, err := member.LoadSecurity(c.TLSDirectory)
	if err != nil {
		return err
	}
	for _, address := range c.Addresses {
		err = errors.Join(err, c.printStatus(ctx, security, address))
	}
	return err
}

func (c *storeStatusCommand) printStatus(ctx context.Context, security member.Security, address string) error {
	status, err := security.FetchStatus(ctx, address)
	if err != nil {
		return fmt.Errorf("%w; expected the --peer-listen address of a running member that matches --tls-directory %q", err, c.TLSDirectory)
	}
	if !status.Ready {
		return fmt.Errorf("store member at %s is not ready: its phase is %q: %s", address, status.Phase, status.Reason)
	}
	return json.NewEncoder(os.Stdout).Encode(status)
}
