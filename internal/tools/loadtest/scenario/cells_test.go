package scenario

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cell"
)

const cellsText = `{duration: 9s, cluster: {nodes: 6, cells: 3}, rooms: [{count: 20, size: 1, cell: 1, start_at: 0s, repeat_every: 5s}]}`

func TestRoomsOfAGroupHaveTheirHomeInItsCell(t *testing.T) {
	parsed := parseText(t, cellsText)
	parsed.RoomPrefix = "run-7-"
	cellMap := cell.Map{Cells: []cell.Cell{{Name: "cell-0", Weight: 10}, {Name: "cell-1", Weight: 10}, {Name: "cell-2", Weight: 10}}}
	homeByRoom := map[string]string{}
	for _, p := range parsed.ExpandParticipants() {
		homeByRoom[p.Room] = cellMap.SelectHome(p.Room)
		require.Equal(t, "cell-1", homeByRoom[p.Room])
	}
	require.Len(t, homeByRoom, 40)
}

func TestParseRejectsCellsThatTheClusterLacks(t *testing.T) {
	_, err := Parse(strings.NewReader(strings.Replace(cellsText, "cell: 1", "cell: 3", 1)))
	require.ErrorContains(t, err, "expected an integer from 0 to 2")
	_, err = Parse(strings.NewReader(strings.Replace(cellsText, ", cells: 3", "", 1)))
	require.ErrorContains(t, err, "rooms[0].cell: key cells of the cluster is required")
}
