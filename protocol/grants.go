package protocol

import (
	"fmt"
	"slices"
)

// Grants are what a participant may do.
type Grants struct {
	// Publish lists the kinds of track that the participant may publish.
	Publish   []TrackKind `json:"publish,omitempty"`
	Subscribe bool        `json:"subscribe,omitzero"`
}

// CanPublish reports whether g allows publishing a track of kind.
func (g Grants) CanPublish(kind TrackKind) bool {
	return slices.Contains(g.Publish, kind)
}

// Validate checks the kinds in Publish.
func (g Grants) Validate() error {
	return ValidateKinds("publish grant", g.Publish)
}

// ValidateKinds checks that kinds are known and distinct. field names them in the error.
func ValidateKinds(field string, kinds []TrackKind) error {
	for index, kind := range kinds {
		if err := kind.Validate(); err != nil {
			return fmt.Errorf("%s: %w", field, err)
		}
		if slices.Contains(kinds[:index], kind) {
			return fmt.Errorf("%s lists %s twice", field, kind)
		}
	}
	return nil
}
