package mirror

// Counts are the totals of a node's moving transports.
type Counts struct {
	// InheritedTransports counts the transports that the node has continued for another one.
	InheritedTransports uint64
	// ContinuedStreams counts their downlinks that have continued without a gap, and RestartedStreams those that were
	// sending and have skipped ahead.
	ContinuedStreams, RestartedStreams uint64
	// Holds counts the times that a downlink has waited for the standby to end a pin, and Skips the waits that have timed out.
	Holds, Skips uint64
	// Reclaims counts the grants that the node has closed without their standby's release.
	Reclaims uint64
	// Messages and MessageBytes count what the node has sent to its standbys.
	Messages, MessageBytes uint64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.InheritedTransports += other.InheritedTransports
	c.ContinuedStreams += other.ContinuedStreams
	c.RestartedStreams += other.RestartedStreams
	c.Holds += other.Holds
	c.Skips += other.Skips
	c.Reclaims += other.Reclaims
	c.Messages += other.Messages
	c.MessageBytes += other.MessageBytes
}
