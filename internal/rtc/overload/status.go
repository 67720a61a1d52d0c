// Package overload decides how much media a node forwards when its processors or its network link cannot carry all of
// it. It is pure. No type is safe for concurrent use.
package overload

// Cause is the resource that a node lacks.
type Cause uint8

// The causes of an overload.
const (
	None Cause = iota
	CPU
	Link
)

func (c Cause) String() string { return [...]string{"none", "cpu", "link"}[c] }

// Status describes a node's overload.
type Status struct {
	// Cause is None unless the node withholds media, or has had to reduce its cameras for long. IsLinkSuspected replaces Link for the first seconds, in which probes
	// may disprove it.
	Cause           Cause
	IsLinkSuspected bool
	// LinkPacketRate and LinkBitrate are the packets and bits per second that reached the subscribers when the node's link
	// was last full. Both are 0 unless that is confirmed and recent. A long audio packet counts as the short ones that it
	// replaces, so that rooms leave only until the cameras fit.
	LinkPacketRate, LinkBitrate float64
}
