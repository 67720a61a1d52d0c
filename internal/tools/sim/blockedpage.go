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
		c.reportActivity(c.findPath(c.selection.CurrentID))
	}
	c.world.schedule(reachabilityInterval, c.sendWhileBlocked)
}

// hasMediaAtOwner reports whether the client's packets reach the node that the store names as the room's owner.
func (c *client) hasMediaAtOwner() bool {
	path := c.findPath(c.selection.CurrentID)
	ownership, _ := c.world.store.GetOwnership(context.Background(), c.claims.Room)
	_, entry := c.findServerEnd(path)
	return entry != nil && ownership.Epoch == c.attachedEpoch
}
