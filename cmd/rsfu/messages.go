package main

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

type roomMessagesCommand struct {
	roomArgument
	Topic string `help:"List only this topic."`
	After uint64 `placeholder:"SEQUENCE" help:"List only later messages."`
}

type roomSendCommand struct {
	roomArgument
	Topic string   `arg:"" help:"Topic of the message."`
	Data  string   `arg:"" help:"Text of the message."`
	To    []string `placeholder:"IDENTITY" sep:"none" help:"Recipient of a private message; repeat the flag for each. Default: everyone."`
	Group string   `help:"Breakout group that gets the message. Default: all."`
}

type roomDeleteMessagesCommand struct {
	roomArgument
	Through uint64 `required:"" placeholder:"SEQUENCE" help:"Sequence of the last message to delete."`
}

var messageView = view[protocol.Message]{
	headings: []string{"SEQUENCE", "TIME", "FROM", "TO", "GROUP", "TOPIC", "DATA"},
	listCells: func(message protocol.Message) []any {
		sentAt := time.UnixMilli(message.TimeUnixMs).UTC().Format(time.RFC3339)
		return []any{message.Sequence, sentAt, message.From, strings.Join(message.To, ","), message.Group, message.Topic, message.Data}
	},
}

var savedEventView = view[admin.SavedEvent]{
	headings:  []string{"SEQUENCE"},
	listCells: func(sent admin.SavedEvent) []any { return []any{sent.Sequence} },
}

// Run prints nothing unless it has read every page, so that a failed export cannot pass for a complete one.
func (c *roomMessagesCommand) Run(ctx context.Context, parent *roomCommand) error {
	client, err := parent.Flags.newClient()
	if err != nil {
		return err
	}
	query := url.Values{"after": {strconv.FormatUint(c.After, 10)}, "topic": {c.Topic}}
	messages, err := admin.ListMatching[protocol.Message](ctx, client, query, "rooms", c.Room, "messages")
	if err != nil {
		return err
	}
	if parent.Flags.JSON {
		return printJSON(messages)
	}
	return messageView.printTable(messages...)
}

func (c *roomSendCommand) Run(ctx context.Context, parent *roomCommand) error {
	content := protocol.MessageContent{Topic: c.Topic, Data: c.Data, To: c.To, Group: c.Group}
	// The JSON encoder would replace invalid UTF-8 instead of refusing it.
	if err := content.Validate(protocol.MaxContentBytes); err != nil {
		return err
	}
	call := admin.Call{Method: http.MethodPost, Path: []string{"rooms", c.Room, "messages"}, Body: content, IdempotencyKey: parent.getIdempotencyKey()}
	return savedEventView.printResponse(ctx, &parent.Flags, call)
}

func (c *roomDeleteMessagesCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodPost, admin.DeleteMessagesRequest{Through: c.Through}, c.Room, "delete-messages")
}
