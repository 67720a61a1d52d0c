package main

import (
	"fmt"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
)

type secretCommand struct {
	Purpose string `arg:"" enum:"admin,webhook" help:"admin for the API's bearer token, or webhook for the secret that verifies webhooks."`
	KeyFile string `env:"RSFU_KEY_FILE" default:".rsfu-dev/key" help:"File with the cluster's key."`
}

func (c *secretCommand) Run() error {
	key, err := auth.ReadKeyFile(c.KeyFile)
	if err != nil {
		return wrapKeyFileError(c.KeyFile, err)
	}
	deriveSecret := admin.DeriveToken
	if c.Purpose == "webhook" {
		deriveSecret = webhook.DeriveSecret
	}
	secret, err := deriveSecret(key)
	if err != nil {
		return err
	}
	_, err = fmt.Println(secret)
	return err
}
