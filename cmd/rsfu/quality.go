package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

type roomQualityCommand roomArgument

// qualityView has the current measurement first, and then the times of the whole session.
var qualityView = view[admin.ParticipantQuality]{
	headings: []string{"IDENTITY", "LEVEL", "RTT", "LOSS UP", "LOSS DOWN", "LIMIT", "TRANSPORT", "IN ROOM", "POOR", "VIDEO PAUSED", "RECONNECTING"},
	listCells: func(p admin.ParticipantQuality) []any {
		summary := p.Summary
		return append(append([]any{p.Identity}, listCurrentCells(p)...),
			formatQuantity(uint64(summary.DurationSeconds), "s"), formatQuantity(summary.PoorSeconds, "s"),
			formatQuantity(summary.VideoPausedSeconds, "s"), formatQuantity(uint64(summary.ReconnectingSeconds), "s"))
	},
}

func listCurrentCells(p admin.ParticipantQuality) []any {
	current := p.Current
	if current == nil {
		return []any{"unmeasured(" + p.Presence + ")", "", "", "", "", ""}
	}
	level, transport := string(current.Level), current.Transport
	if current.Cause != "" {
		level += "(" + string(current.Cause) + ")"
	}
	if current.IsRelayed {
		transport += "(relayed)"
	}
	return []any{
		level, formatQuantity(current.RoundTripMs, "ms"), formatPercentage(current.UplinkLoss), formatPercentage(current.DownlinkLoss),
		formatQuantity(current.LimitKbps, "kbit/s"), transport,
	}
}

// formatQuantity returns "" for 0.
func formatQuantity(value uint64, unit string) string {
	if value == 0 {
		return ""
	}
	return fmt.Sprint(value, unit)
}

func formatPercentage(fraction float64) string {
	return strings.TrimSuffix(fmt.Sprintf("%.1f", 100*fraction), ".0") + "%"
}

func (c *roomQualityCommand) Run(ctx context.Context, parent *roomCommand) error {
	return qualityView.printList(ctx, &parent.Flags, "rooms", c.Room, "quality")
}
