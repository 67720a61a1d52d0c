package protocol

// CapabilitySpeakers in Hello.Capabilities asks for Speakers messages.
const CapabilitySpeakers = "speakers"

// Speakers tells whose microphones the replica receives speech from. It holds until the next one on its connection.
type Speakers struct {
	// Identities are sorted, and may include the client's own.
	Identities []string `json:"identities,omitempty"`
}
