package main

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/protocol"
)

type (
	roomGroupsCommand    roomArgument
	roomEndGroupsCommand roomArgument
)

type roomAssignCommand struct {
	roomArgument
	Assignments []string `arg:"" name:"group=identity" sep:"none" help:"Group of one identity. Group main returns it, and * makes every group receive it."`
	Replace     bool     `help:"Also return every identity that is not listed to the main group."`
}

type groupRow struct {
	group      string
	identities []string
}

var groupView = view[groupRow]{
	headings:  []string{"GROUP", "IDENTITIES"},
	listCells: func(row groupRow) []any { return []any{row.group, strings.Join(row.identities, ",")} },
}

func (c *roomGroupsCommand) Run(ctx context.Context, parent *roomCommand) error {
	client, err := parent.Flags.newClient()
	if err != nil {
		return err
	}
	members, err := admin.SendCall[protocol.GroupMembers](ctx, client, admin.Call{Method: http.MethodGet, Path: []string{"rooms", c.Room, "groups"}})
	if err != nil {
		return err
	}
	if parent.Flags.JSON {
		return printJSON(members)
	}
	var rows []groupRow
	for _, group := range slices.Sorted(maps.Keys(members)) {
		rows = append(rows, groupRow{group: group, identities: members[group]})
	}
	return groupView.printTable(rows...)
}

func (c *roomAssignCommand) Run(ctx context.Context, parent *roomCommand) error {
	members, method := protocol.GroupMembers{}, http.MethodPatch
	for _, assignment := range c.Assignments {
		group, identity, hasIdentity := strings.Cut(assignment, "=")
		if !hasIdentity {
			return fmt.Errorf("assignment is %.80q, expected group=identity", assignment)
		}
		members[group] = append(members[group], identity)
	}
	// The JSON encoder would replace invalid UTF-8 instead of refusing it.
	if err := members.Validate(); err != nil {
		return err
	}
	if c.Replace {
		method = http.MethodPut
	}
	return parent.sendModeration(ctx, method, members, c.Room, "groups")
}

func (c *roomEndGroupsCommand) Run(ctx context.Context, parent *roomCommand) error {
	return parent.sendModeration(ctx, http.MethodPut, protocol.GroupMembers{}, c.Room, "groups")
}
