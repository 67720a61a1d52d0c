package main

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

// attributeGrantFlags are the flags of protocol.AttributeGrants.
type attributeGrantFlags struct {
	SetOwn    []string `placeholder:"KEY" help:"Attributes that the participant may set on itself. The key name is its display name."`
	SetOthers []string `placeholder:"KEY" help:"Attributes that it may set on other participants."`
	SetRoom   []string `placeholder:"KEY" help:"Attributes that it may set on the room."`
}

func (f attributeGrantFlags) buildGrants() protocol.AttributeGrants {
	return protocol.AttributeGrants{Own: f.SetOwn, Others: f.SetOthers, Room: f.SetRoom}
}

type roomSetAttributesCommand struct {
	roomArgument
	Attributes []string `arg:"" name:"key=value" sep:"none" help:"Attributes to set. An empty value deletes its key."`
	Identity   []string `sep:"none" help:"Participant whose attributes are set; repeat the flag for each. Default: those of the room."`
}

type (
	roomStartRecordingCommand    roomArgument
	roomStopRecordingCommand     roomArgument
	roomPendingRecordingsCommand struct{}
)

var pendingRecordingView = view[admin.PendingRecording]{
	headings: []string{"ROOM", "STARTED", "PENDING SINCE", "RECORDER RECONNECTING"},
	listCells: func(r admin.PendingRecording) []any {
		return []any{r.Room, formatTime(r.StartedAt), formatTime(r.Since), r.IsRecorderReconnecting}
	},
}

// parseAttributes parses arguments of the form key=value. It returns nil for none.
func parseAttributes(arguments []string) (attributes protocol.Attributes, _ error) {
	for _, argument := range arguments {
		key, value, hasValue := strings.Cut(argument, "=")
		if _, isRepeated := attributes[key]; !hasValue || isRepeated {
			return nil, fmt.Errorf("attribute is %.80q, expected key=value with a distinct key", argument)
		}
		if attributes == nil {
			attributes = protocol.Attributes{}
		}
		attributes[key] = value
	}
	return attributes, nil
}

func formatAttributes(attributes protocol.Attributes) string {
	var pairs []string
	for _, key := range attributes.ListKeys() {
		pairs = append(pairs, key+"="+attributes[key])
	}
	return strings.Join(pairs, ",")
}

func (c *roomSetAttributesCommand) Run(ctx context.Context, parent *roomCommand) error {
	values, err := parseAttributes(c.Attributes)
	if err != nil {
		return err
	}
	change := protocol.AttributeChange{Participants: map[string]protocol.Attributes{}}
	for _, identity := range c.Identity {
		change.Participants[identity] = values
	}
	if len(c.Identity) == 0 {
		change.Room = values
	}
	// The JSON encoder would replace invalid UTF-8 instead of refusing it.
	if err := change.Validate(); err != nil {
		return err
	}
	call := admin.Call{Method: http.MethodPatch, Path: []string{"rooms", c.Room, "attributes"}, Body: change, IdempotencyKey: parent.getIdempotencyKey()}
	return savedEventView.printResponse(ctx, &parent.Flags, call)
}

func (c *roomStartRecordingCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodPut, nil, c.Room, "recording")
}

func (c *roomStopRecordingCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodDelete, nil, c.Room, "recording")
}

func (*roomPendingRecordingsCommand) Run(ctx context.Context, parent *roomCommand) error {
	return pendingRecordingView.printList(ctx, &parent.Flags, "pending-recordings")
}
