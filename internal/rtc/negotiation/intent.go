package negotiation

import (
	"maps"
	"slices"
)

// intent is the tracks that one side wants to send.
type intent struct {
	// tracks have distinct ids.
	tracks []Track
	// rejected holds the ids of the elements of tracks that the peer refused.
	rejected map[string]bool
	// spareCount is the argument of KeepSpareStreams. areSparesDeclined tells that the peer has refused one.
	spareCount        int
	areSparesDeclined bool
	// dirty is false only if the stable sections are known to match the intent.
	dirty bool
}

func (i *intent) setTracks(tracks []Track) {
	if slices.Equal(tracks, i.tracks) {
		return
	}
	ids := make(map[string]bool, len(tracks))
	i.tracks = make([]Track, 0, len(tracks))
	for _, track := range tracks {
		if !ids[track.ID] {
			ids[track.ID] = true
			i.tracks = append(i.tracks, track)
		}
	}
	maps.DeleteFunc(i.rejected, func(id string, _ bool) bool { return !ids[id] })
	i.dirty = true
}

// rejectTracks excludes the tracks in ids from later offers and reports them in output. It skips
// ids that have left the intent. The empty id is that of a spare stream.
func (i *intent) rejectTracks(ids map[string]bool, reason string, output *Output) {
	i.areSparesDeclined = i.areSparesDeclined || ids[""]
	for _, track := range i.tracks {
		if ids[track.ID] && !i.rejected[track.ID] {
			i.rejected[track.ID] = true
			output.RejectedTrackIDs = append(output.RejectedTrackIDs, track.ID)
			output.RejectionReason = reason
		}
	}
}

// collectOfferable returns a new set of the tracks that are not rejected.
func (i *intent) collectOfferable() map[Track]bool {
	offerable := make(map[Track]bool, len(i.tracks))
	for _, track := range i.tracks {
		if !i.rejected[track.ID] {
			offerable[track] = true
		}
	}
	return offerable
}
