package protocol

import "cmp"

// A link is a client's connection and transport to one replica of its room. The link to the owner carries
// events and requests. Every link is fully negotiated, so any replica can forward the room's media.

// CapabilityLinks in Hello.Capabilities tells that the client keeps links to several replicas. A client
// without it is redirected when the room moves, and resumes with a new transport.
const CapabilityLinks = "links"

// CapabilityAudioCopies in Hello.Capabilities tells that the client's audio toward a replica that is not active is a copy,
// and that the client plays copies without merging them. In Welcome.Capabilities it tells that the node honors that.
const CapabilityAudioCopies = "audio_copies"

// CapabilityPreviousCredentials in Welcome.Capabilities tells that the node still answers checks with the
// credentials that an ICE restart has replaced.
const CapabilityPreviousCredentials = "previous_credentials"

// Link names the standby: the node at which the client keeps a second link.
type Link struct {
	// URL is empty while the room has no standby.
	URL string `json:"url"`
	// Urgent tells that the room is about to move there. The client connects at once, even if it keeps no
	// second link otherwise, and reports success in Ping.ReadyURL.
	Urgent bool `json:"urgent,omitzero"`
}

// Activation is a replica's request that publishers send to it. A client follows the highest one. The owner's
// has Number 0. A standby's has the epoch of the owner that named it, and the number of that naming.
type Activation struct {
	Epoch  int64  `json:"epoch"`
	Number uint64 `json:"number,omitzero"`
}

// Compare orders activations by Epoch, then by Number.
func (a Activation) Compare(other Activation) int {
	return cmp.Or(cmp.Compare(a.Epoch, other.Epoch), cmp.Compare(a.Number, other.Number))
}
