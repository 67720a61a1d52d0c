package promises_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

// cellFaults change the home of most rooms. The history has no record of them, so they exempt nothing.
var cellFaults = faultSet{
	"cell-weight": func(i *injection) {
		name, weight := layout.FormatCell(drawCell(i.random)), strconv.Itoa(drawElement(i.random, []int{0, 1, 10, 100}))
		// The change fails while a cell does not answer, or if no weight would remain.
		_, err := i.runCommand(i.random, "cell", "set-weight", name, weight)
		i.logFault(fmt.Sprint(name, " ", weight, ": ", err))
	},
}

func getCells() layout.Cells {
	return layout.Cells(*cellCount)
}

func drawCell(random generator) (cellIndex int) {
	if *cellCount == 0 {
		return 0
	}
	return random.IntN(*cellCount)
}

func drawNodeOfSameCell(random generator, nodeIndex int) int {
	storeCount := getCells().CountStores()
	return random.IntN(*nodeCount/storeCount)*storeCount + getCells().GetNodeCell(nodeIndex)
}

// shuffleMembers returns the indexes in Cluster.Members of one cell's members.
func (i *injection) shuffleMembers(cellIndex int) (indexes []int) {
	for _, index := range i.random.Perm(*memberCount) {
		indexes = append(indexes, cellIndex**memberCount+index)
	}
	return indexes
}

// splitHistoryByCell writes a history for each cell with only its own rooms and faults, so that no fault exempts anything
// in another cell. Without cells it returns the run's history.
func (r *run) splitHistoryByCell() (directories []string) {
	if *cellCount == 0 {
		return []string{r.historyDirectory}
	}
	content, err := os.ReadFile(filepath.Join(r.historyDirectory, "run.json"))
	require.NoError(r.t, err)
	var whole history.Run
	require.NoError(r.t, json.Unmarshal(content, &whole))
	cellsByName := map[string]string{}
	for index, node := range r.cluster.Nodes {
		cellsByName[node.Name] = layout.FormatCell(getCells().GetNodeCell(index))
	}
	for index, member := range r.cluster.Members {
		cellsByName[member.Name] = layout.FormatCell(index / *memberCount)
	}
	for _, room := range r.rooms {
		require.NotEmpty(r.t, room.cellName, "the cell of %s", room.name)
		cellsByName[room.name] = room.cellName
	}
	for index := range *cellCount {
		cellName := layout.FormatCell(index)
		directories = append(directories, r.writePartialHistory(whole, cellName, func(name string) bool { return cellsByName[name] == cellName }))
	}
	return directories
}

// writePartialHistory keeps the rooms, and the faults of the rooms and processes, whose names isIncluded accepts.
func (r *run) writePartialHistory(whole history.Run, suffix string, isIncluded func(name string) bool) (directory string) {
	getRoomPath := func(directory string, index int) string {
		return filepath.Join(directory, "rooms", fmt.Sprintf("%05d.jsonl", index))
	}
	directory = r.historyDirectory + "-" + suffix
	require.NoError(r.t, os.RemoveAll(directory))
	require.NoError(r.t, os.MkdirAll(filepath.Join(directory, "rooms"), 0o700))
	part := whole
	part.Settings.NodeCount, part.Rooms = *nodeCount / *cellCount, nil
	part.Faults = slices.DeleteFunc(slices.Clone(whole.Faults), func(f history.Fault) bool { return !isIncluded(f.Node + f.StoreMember + f.Room) })
	for index, file := range whole.Rooms {
		if isIncluded(file.Name) {
			require.NoError(r.t, os.Link(getRoomPath(r.historyDirectory, index), getRoomPath(directory, len(part.Rooms))))
			part.Rooms = append(part.Rooms, file)
		}
	}
	content, err := json.Marshal(part)
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(filepath.Join(directory, "run.json"), content, 0o600))
	return directory
}
