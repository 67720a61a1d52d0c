package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

type roomCommand struct {
	Flags          adminFlags `embed:""`
	IdempotencyKey string     `placeholder:"KEY" help:"Makes a repetition of a command change nothing."`

	List              roomListCommand              `cmd:"" help:"List the rooms."`
	Show              roomShowCommand              `cmd:"" help:"Show one room."`
	Participants      roomParticipantsCommand      `cmd:"" help:"List a room's participants."`
	Quality           roomQualityCommand           `cmd:"" help:"Show the connection quality of a room's participants, now and since their joins."`
	Restrictions      roomRestrictionsCommand      `cmd:"" help:"List a room's mutes, changed grants, removals and bans."`
	Mute              roomMuteCommand              `cmd:"" help:"Mute a participant's tracks. Only the participant can unmute them."`
	Grant             roomGrantCommand             `cmd:"" help:"Replace a participant's grants."`
	Remove            roomRemoveCommand            `cmd:"" help:"End a participant's session and revoke its tokens."`
	Ban               roomBanCommand               `cmd:"" help:"End a participant's session and refuse its joins."`
	Unban             roomUnbanCommand             `cmd:"" help:"Lift a ban."`
	Close             roomCloseCommand             `cmd:"" help:"End every session of a room and revoke its tokens."`
	Messages          roomMessagesCommand          `cmd:"" help:"List a room's retained messages, private ones included. With --json, export them."`
	Send              roomSendCommand              `cmd:"" help:"Send a durable message to a room."`
	DeleteMessages    roomDeleteMessagesCommand    `cmd:"" help:"Delete the oldest of a room's retained messages."`
	SetAttributes     roomSetAttributesCommand     `cmd:"" help:"Set attributes of a room or of its participants."`
	Groups            roomGroupsCommand            `cmd:"" help:"List a room's breakout groups."`
	Assign            roomAssignCommand            `cmd:"" help:"Assign participants to breakout groups, all in one change."`
	EndGroups         roomEndGroupsCommand         `cmd:"" help:"Return everyone to the main group."`
	StartRecording    roomStartRecordingCommand    `cmd:"" help:"Ask that a room be recorded."`
	StopRecording     roomStopRecordingCommand     `cmd:"" help:"End a room's recording, and refuse its recorders."`
	PendingRecordings roomPendingRecordingsCommand `cmd:"" help:"List the rooms that wait for a recorder."`
	Move              roomMoveCommand              `cmd:"" help:"Hand a room over to another node."`
	ForceDelete       roomForceDeleteCommand       `cmd:"" help:"Erase a room that cannot run, with its sessions, bans and undelivered webhooks."`
}

type roomArgument struct {
	Room string `arg:"" help:"Name of the room."`
}

type identityArguments struct {
	roomArgument
	Identity string `arg:"" help:"Identity of the participant, who need not be in the room."`
}

type (
	roomListCommand         struct{}
	roomShowCommand         roomArgument
	roomParticipantsCommand roomArgument
	roomRestrictionsCommand roomArgument
	roomCloseCommand        roomArgument
	roomForceDeleteCommand  roomArgument
	roomRemoveCommand       identityArguments
	roomBanCommand          identityArguments
	roomUnbanCommand        identityArguments
)

type roomMuteCommand struct {
	identityArguments
	Kinds []protocol.TrackKind `default:"audio,screen_audio" help:"Kinds of track to mute: audio, video, screen, screen_audio."`
}

type roomGrantCommand struct {
	identityArguments
	Publish   []protocol.TrackKind `required:"" placeholder:"KIND" help:"Kinds of track that may be published; empty for none."`
	Subscribe bool                 `default:"true" negatable:"" help:"Allow subscribing."`
	Send      []string             `placeholder:"TOPIC" help:"Topics on which messages may be sent, or * for all. Default: none."`
	Groups    []string             `placeholder:"GROUP" help:"Breakout groups that the participant may enter, or * for all. Default: none."`
	attributeGrantFlags
}

type roomMoveCommand struct {
	roomArgument
	Node string `arg:"" optional:"" help:"Name of the target. Default: the owner chooses one."`
}

// getIdempotencyKey generates a key if the operator gave none, because a call is repeated.
func (c *roomCommand) getIdempotencyKey() string {
	return cmp.Or(c.IdempotencyKey, rand.Text())
}

// sendModeration calls a path below /v1/rooms.
func (c *roomCommand) sendModeration(ctx context.Context, method string, body any, path ...string) error {
	call := admin.Call{Method: method, Path: append([]string{"rooms"}, path...), Body: body, IdempotencyKey: c.getIdempotencyKey()}
	return moderationView.printResponse(ctx, &c.Flags, call)
}

func (*roomListCommand) Run(ctx context.Context, parent *roomCommand) error {
	return roomView.printList(ctx, &parent.Flags, "rooms")
}

func (c *roomShowCommand) Run(ctx context.Context, parent *roomCommand) error {
	return roomView.printResponse(ctx, &parent.Flags, admin.Call{Method: http.MethodGet, Path: []string{"rooms", c.Room}})
}

func (c *roomParticipantsCommand) Run(ctx context.Context, parent *roomCommand) error {
	return participantView.printList(ctx, &parent.Flags, "rooms", c.Room, "participants")
}

func (c *roomRestrictionsCommand) Run(ctx context.Context, parent *roomCommand) error {
	return restrictionView.printList(ctx, &parent.Flags, "rooms", c.Room, "restrictions")
}

func (c *roomMuteCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodPost, admin.MuteRequest{Kinds: c.Kinds}, c.Room, "participants", c.Identity, "mute")
}

func (c *roomGrantCommand) Run(ctx context.Context, parent *roomCommand) error {
	grants := protocol.Grants{Publish: c.Publish, Subscribe: c.Subscribe, Send: c.Send, Attributes: c.buildGrants(), Groups: c.Groups}
	return parent.sendModeration(ctx, http.MethodPut, grants, c.Room, "participants", c.Identity, "grants")
}

func (c *roomRemoveCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodDelete, nil, c.Room, "participants", c.Identity)
}

func (c *roomBanCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodPut, nil, c.Room, "bans", c.Identity)
}

func (c *roomUnbanCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodDelete, nil, c.Room, "bans", c.Identity)
}

func (c *roomCloseCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodPost, nil, c.Room, "close")
}

func (c *roomMoveCommand) Run(ctx context.Context, parent *roomCommand) error {
	call := admin.Call{Method: http.MethodPost, Path: []string{"rooms", c.Room, "move"}, Body: admin.MoveRequest{Node: c.Node}, IdempotencyKey: parent.getIdempotencyKey()}
	return roomView.printResponse(ctx, &parent.Flags, call)
}

// Run generates no idempotency key, because a full store could not save it.
func (c *roomForceDeleteCommand) Run(ctx context.Context, parent *roomCommand) error {
	call := admin.Call{Method: http.MethodPost, Path: []string{"rooms", c.Room, "force-delete"}, IdempotencyKey: parent.IdempotencyKey}
	return deletedRoomView.printResponse(ctx, &parent.Flags, call)
}
