package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

var faultDescriptions = map[string]string{
	history.KillNode:          "A server crashed",
	history.PauseNode:         "A server stopped responding",
	history.PartitionNode:     "A server was partitioned",
	history.RestartNode:       "A server restarted",
	history.RollingRestart:    "Every server restarted",
	history.StarveNode:        "A server lacked CPU time",
	history.LimitNodeLink:     "A server's link was full",
	history.StarveClients:     "Clients lacked CPU time",
	history.BlockNode:         "Clients lost their path to a server",
	history.SwitchNetwork:     "Clients changed networks",
	history.DisconnectClients: "Clients went offline",
}

// FormatBrief returns one line for each kind of fault, one for each promise, and the totals. Violations
// and warnings precede them.
func (r *Report) FormatBrief() string {
	var text strings.Builder
	r.writeViolations(&text)
	for _, warning := range r.Warnings {
		fmt.Fprintf(&text, "Warning: %s\n", warning)
	}
	text.WriteString("\n")
	var actions []string
	for _, fault := range r.run.Faults {
		if restore := r.Restore[fault.Action]; restore.Count > 0 && !slices.Contains(actions, fault.Action) {
			actions = append(actions, fault.Action)
			fmt.Fprintf(&text, "%s: %d participants had all media again after %.0f ms (median), the slowest after %.0f ms\n",
				faultDescriptions[fault.Action], restore.Count, restore.P50, restore.Max)
		}
	}
	r.writePromises(&text)
	r.writeTotals(&text)
	return text.String()
}
