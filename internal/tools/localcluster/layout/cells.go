package layout

import "fmt"

// Cells is the number of cells, or 0 for a plain cluster. The nodes are in the cells in turn, so that each cell spans the regions.
// The members of a cell have consecutive indexes.
type Cells int

// FormatCell returns the name of the cell with index.
func FormatCell(index int) string {
	return fmt.Sprintf("cell-%d", index)
}

// CountStores returns at least 1.
func (c Cells) CountStores() int { return max(int(c), 1) }

// GetNodeCell returns the index of the cell of a node.
func (c Cells) GetNodeCell(nodeIndex int) int { return nodeIndex % c.CountStores() }

// GetMemberCell returns the index of the cell of one of memberCount members.
func (c Cells) GetMemberCell(memberIndex, memberCount int) int {
	return memberIndex * c.CountStores() / memberCount
}

// Validate checks c for a cluster of nodeCount nodes and memberCount members.
func (c Cells) Validate(nodeCount, memberCount int) error {
	if c < 0 || int(c) > nodeCount || memberCount%c.CountStores() != 0 {
		return fmt.Errorf("cell count %d must be between 0 and the node count %d, and divide the store member count %d", c, nodeCount, memberCount)
	}
	return nil
}
