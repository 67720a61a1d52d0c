// Package selection chooses the tracks that each client of a large room receives. It is pure.
//
// A room has one Order of its publishers, which follows their speech. A client's selection is derived from that order and
// from its own subscriptions and preferences, so a standby that knows the order selects the same unmuted tracks as the owner.
package selection

import (
	"math"
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// Candidate is a track to which a client subscribes.
type Candidate struct {
	Track protocol.Track
	// Rank is the index of the track's publisher among all participants, as from Order.SortIdentities.
	Rank int
	// Priority and IsHidden are the client's preferences. Only a video can be hidden.
	Priority uint8
	IsHidden bool
	// IsSelected is the previous result of Select, which replaces it.
	IsSelected bool
}

// isPlayable reports whether the node would send packets of c.
func (c *Candidate) isPlayable() bool { return !c.Track.Muted && !c.IsHidden }

// Selector has the buffers of Select. The zero value is ready to use.
type Selector struct {
	keys []sortKey
	// cameraRanks are those of the selected cameras.
	cameraRanks []int
}

// sortKey orders candidates: playable ones first, then by priority, screens before others, and by rank.
// Its low indexBits are the candidate's index.
type sortKey uint64

const indexBits = 16

func newSortKey(c *Candidate, index int) sortKey {
	key := sortKey(math.MaxUint8-c.Priority)<<(2*indexBits+1) | sortKey(c.Rank)<<indexBits | sortKey(index)
	if c.Track.Kind == protocol.KindAudio || c.Track.Kind == protocol.KindVideo {
		key |= 1 << (2 * indexBits)
	}
	if !c.isPlayable() {
		key |= 1 << 63
	}
	return key
}

func (k sortKey) getIndex() int { return int(k % (1 << indexBits)) }

// Select sets IsSelected of the candidates to negotiate, and returns the announcement of that.
func (s *Selector) Select(candidates []Candidate) protocol.Selection {
	announced := protocol.Selection{
		Audio: s.selectMedia(candidates, false, protocol.MaxSelectedAudio),
		Video: s.selectMedia(candidates, true, protocol.MaxSelectedVideo),
	}
	s.addMicrophonesOfCameras(candidates)
	return announced
}

// selectMedia selects up to limit of the audio or video candidates. If a playable one does not fit, it returns their ids.
// A track that is not playable stays selected while it fits, so that neither a mute nor the next unmute needs an offer.
func (s *Selector) selectMedia(candidates []Candidate, isVideo bool, limit int) (trackIDs []string) {
	var count, playableCount int
	for index := range candidates {
		if candidates[index].Track.Kind.IsVideo() == isVideo {
			count++
		}
	}
	s.keys = s.keys[:0]
	for index := range candidates {
		c := &candidates[index]
		if c.Track.Kind.IsVideo() != isVideo {
			continue
		}
		if c.isPlayable() {
			playableCount++
		}
		if c.isPlayable() || c.IsSelected || count <= limit {
			s.keys = append(s.keys, newSortKey(c, index))
		}
		c.IsSelected = false
	}
	slices.Sort(s.keys)
	for _, key := range s.keys[:min(len(s.keys), limit)] {
		c := &candidates[key.getIndex()]
		if c.IsSelected = true; playableCount > limit {
			trackIDs = append(trackIDs, c.Track.ID)
		}
	}
	slices.Sort(trackIDs)
	return trackIDs
}

// addMicrophonesOfCameras selects one muted microphone for each selected camera. It shares the camera's synchronization
// group, so at its unmute it could not use a spare stream.
func (s *Selector) addMicrophonesOfCameras(candidates []Candidate) {
	s.cameraRanks = s.cameraRanks[:0]
	for index := range candidates {
		if c := &candidates[index]; c.IsSelected && c.Track.Kind == protocol.KindVideo {
			s.cameraRanks = append(s.cameraRanks, c.Rank)
		}
	}
	for index := 0; index < len(candidates) && len(s.cameraRanks) > 0; index++ {
		if c := &candidates[index]; c.Track.Muted && c.Track.Kind == protocol.KindAudio {
			if cameraIndex := slices.Index(s.cameraRanks, c.Rank); cameraIndex >= 0 {
				c.IsSelected, s.cameraRanks = true, slices.Delete(s.cameraRanks, cameraIndex, cameraIndex+1)
			}
		}
	}
}
