package selection

import "slices"

const (
	// displacementMargin is how much louder than another speaker one must be in order to pass it, in dB.
	displacementMargin = 6
	// protectedCount publishers keep their rank when others unmute, so a lecturer who pauses is not displaced by a class that does.
	protectedCount = 3
)

// Order has the identities that have spoken or unmuted: first those that speak, the clearly louder ones before the others,
// and then the rest by recency. It is immutable, because reports and feeds share it.
type Order []string

// Speakers has the loudness of each identity that speaks, in dBov.
type Speakers map[string]float64

// SortIdentities returns all identities, which are in the order of their joins, with those of o first.
func (o Order) SortIdentities(identities []string) []string {
	isRemaining := make(map[string]bool, len(identities))
	for _, identity := range identities {
		isRemaining[identity] = true
	}
	sorted := make([]string, 0, len(identities))
	for _, identity := range slices.Concat(o, identities) {
		if isRemaining[identity] {
			sorted, isRemaining[identity] = append(sorted, identity), false
		}
	}
	return sorted
}

// AdvanceSpeakers returns o with each speaker ahead of those that are silent or clearly quieter. ranked is the current
// result of SortIdentities. The result omits the identities that have left.
func (o Order) AdvanceSpeakers(ranked []string, speakers Speakers) Order {
	isListed := make(map[string]bool, len(o))
	for _, identity := range o {
		isListed[identity] = true
	}
	var speaking, silent Order
	for _, identity := range ranked {
		loudness, isSpeaking := speakers[identity]
		if !isSpeaking {
			if isListed[identity] {
				silent = append(silent, identity)
			}
			continue
		}
		index := len(speaking)
		for index > 0 && speakers[speaking[index-1]]+displacementMargin < loudness {
			index--
		}
		speaking = slices.Insert(speaking, index, identity)
	}
	return append(speaking, silent...)
}

// AdvanceUnmuted returns o with identity ahead of the silent ones, so that it is heard before its speech
// is detected. ranked is as for AdvanceSpeakers.
func (o Order) AdvanceUnmuted(ranked []string, speakers Speakers, identity string) Order {
	o = o.AdvanceSpeakers(ranked, speakers)
	index := min(max(len(speakers), protectedCount), len(o))
	if slices.Contains(o[:index], identity) {
		return o
	}
	o = slices.DeleteFunc(o, func(other string) bool { return other == identity })
	return slices.Insert(o, index, identity)
}
