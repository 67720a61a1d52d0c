package clientstate

import "slices"

// SpeakersChanged is the Effect that reports who speaks, according to the replica to which the client sends.
type SpeakersChanged struct{ Identities []string }

func (SpeakersChanged) isEffect() {}

func (c *Client) reportSpeakers() {
	var identities []string
	if c.activeLink != nil && c.activeLink.connection != nil {
		identities = c.activeLink.connection.speakers
	}
	if !slices.Equal(identities, c.speakers) {
		c.speakers = identities
		c.emit(SpeakersChanged{Identities: identities})
	}
}
