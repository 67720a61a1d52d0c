package store

import "slices"

// AddNode appends record to Nodes, replacing any earlier change of its incarnation.
func (u *Update) AddNode(record NodeRecord) {
	u.deleteNodeChange(record.Incarnation)
	u.Nodes = append(u.Nodes, record)
}

// AddRemovedNode appends incarnation to RemovedNodes, replacing any earlier change of it.
func (u *Update) AddRemovedNode(incarnation string) {
	u.deleteNodeChange(incarnation)
	u.RemovedNodes = append(u.RemovedNodes, incarnation)
}

func (u *Update) deleteNodeChange(incarnation string) {
	u.Nodes = slices.DeleteFunc(u.Nodes, func(record NodeRecord) bool { return record.Incarnation == incarnation })
	u.RemovedNodes = slices.DeleteFunc(u.RemovedNodes, func(removed string) bool { return removed == incarnation })
}
