package scenario

import (
	"fmt"

	"github.com/wovenleaf/rsfu/internal/cell"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

func (g *Group) parseCell(v value, cluster Cluster) {
	if cluster.Cells == 0 {
		v.failf("key cells of the cluster is required with it")
	}
	g.Cell = layout.FormatCell(v.parseInteger(0, int(cluster.Cells)-1))
}

// newRoomNamer returns a function that returns the next name of a room of group, without RoomPrefix. It skips the names whose
// home is not the group's cell.
func (s *Scenario) newRoomNamer(group *Group) func() string {
	var cellMap cell.Map
	for index := range int(s.Cluster.Cells) {
		cellMap.Cells = append(cellMap.Cells, cell.Cell{Name: layout.FormatCell(index), Weight: cell.DefaultWeight})
	}
	number := -1
	return func() string {
		for {
			number++
			if name := fmt.Sprintf("%s-%d", group.Name, number); group.Cell == "" || cellMap.SelectHome(s.RoomPrefix+name) == group.Cell {
				return name
			}
		}
	}
}
