package sim

import "context"

// blockPage pauses a client's SDK while its transport keeps sending, as a browser does while a dialog is open.
func (f fault) blockPage() {
	f.client.pause(f.duration)
	f.client.sendWhileBlocked()
}

func (c *client) sendWhileBlocked() {
	if c.pauses == 0 || c.dead {
		return
	}
	if c.hasMediaAtOwner() {
		c.reportActivity(c.findPath(c.selection.SendID))
	}
	c.simulation.schedule(reachabilityInterval, c.sendWhileBlocked)
}

// hasMediaAtOwner reports whether the client's packets reach the node that the store names as the room's owner.
func (c *client) hasMediaAtOwner() bool {
	path := c.findPath(c.selection.SendID)
	ownership, _ := c.simulation.store.GetOwnership(context.Background(), c.claims.Room)
	running, _ := c.findServerEnd(path)
	return running != nil && running.report.IsOwner && running.report.Position.Epoch == ownership.Epoch
}
