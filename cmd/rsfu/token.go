package main

import (
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

type tokenCommand struct {
	Room      string               `required:"" help:"Room to admit to."`
	Identity  string               `required:"" help:"Identity of the participant, unique in the room."`
	Name      string               `help:"Display name."`
	Publish   []protocol.TrackKind `default:"audio,video,screen,screen_audio" help:"Kinds of track that may be published; empty for none."`
	Subscribe bool                 `default:"true" negatable:"" help:"Allow subscribing."`
	Send      []string             `default:"*" placeholder:"TOPIC" help:"Topics on which messages may be sent; empty for none. Default: * for all."`
	Groups    []string             `placeholder:"GROUP" help:"Breakout groups that the participant may enter, or * for all. Default: none."`
	attributeGrantFlags
	Attribute []string                 `sep:"none" placeholder:"KEY=VALUE" help:"Attribute of the participant, such as role=tutor; repeat the flag for each."`
	Kind      protocol.ParticipantKind `help:"Makes the participant hidden, without the grant to publish: hidden or recorder."`
	Record    bool                     `help:"Ask that the room be recorded."`
	Region    string                   `placeholder:"NAME" help:"Region in which the room starts. Default: that of the node that its first client reaches."`
	ValidFor  time.Duration            `default:"1h" help:"Time in which the token can join. A session outlives it."`
	KeyFile   string                   `env:"RSFU_KEY_FILE" default:".rsfu-dev/key" help:"File with an HS256 secret or a PEM private key."`
	KeyID     string                   `placeholder:"KID" help:"Name of that key in the nodes' --token-keys directory."`
}

func (c *tokenCommand) Run() error {
	if c.ValidFor <= 0 {
		return fmt.Errorf("--valid-for is %s, expected a positive duration", c.ValidFor)
	}
	attributes, err := parseAttributes(c.Attribute)
	if err != nil {
		return err
	}
	if c.Kind.IsHidden() {
		c.Publish = nil
	}
	signer, err := auth.ReadSigner(c.KeyID, c.KeyFile)
	if err != nil {
		return wrapKeyFileError(c.KeyFile, err)
	}
	token, err := signer.Sign(auth.Claims{
		Room: c.Room, Identity: c.Identity, Name: c.Name, Attributes: attributes, Kind: c.Kind, Record: c.Record, Region: c.Region,
		Grants:    auth.Grants{Publish: c.Publish, Subscribe: c.Subscribe, Send: c.Send, Attributes: c.buildGrants(), Groups: c.Groups},
		ExpiresAt: time.Now().Add(c.ValidFor),
	})
	if err != nil {
		return err
	}
	_, err = fmt.Println(token)
	return err
}
