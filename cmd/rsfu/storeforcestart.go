package main

import (
	"context"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/store/member"
)

const forceStartRisk = `A restarted member waits for absent members because it cannot tell whether its own disk is current.
If a remaining disk was restored, rolled back or truncated, a forced start loses acknowledged changes for good:
bans and mutes can be undone, and sessions can end with store_lost. If the disks are intact, it loses nothing.
Start an absent member instead if you can. Otherwise it must be stopped, not merely cut off or paused;
when it restarts, it erases its data and rejoins.`

type storeForceStartCommand struct {
	Address      string `arg:"" help:"HOST:PORT of the peer port of any waiting member."`
	TLSDirectory string `env:"RSFU_TLS_DIRECTORY" placeholder:"DIRECTORY" help:"Directory with the ca.pem, cert.pem and key.pem of any host."`
}

// Help is the text that kong adds to --help.
func (*storeForceStartCommand) Help() string { return forceStartRisk }

func (c *storeForceStartCommand) Run(ctx context.Context) error {
	security, err := member.LoadSecurity(c.TLSDirectory)
	if err != nil {
		return err
	}
	if err := security.ForceStart(ctx, c.Address); err != nil {
		return err
	}
	_, err = fmt.Printf("%s\n\nThe start is forced. `rsfu store-status %s` succeeds once the member is ready.\n", forceStartRisk, c.Address)
	return err
}
