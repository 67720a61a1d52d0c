package clientstate

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

// pauseSet has the tracks that the active replica withholds.
type pauseSet struct {
	// trackIDs is sorted and immutable. It is derived from announced and from the roster at sequence.
	trackIDs  []string
	announced *protocol.Paused
	sequence  uint64
}

// update takes the replica's last announcement, which may be nil, and reports whether trackIDs has changed.
func (p *pauseSet) update(announced *protocol.Paused, current roster.Roster, welcome *protocol.Welcome) (hasChanged bool) {
	if announced == p.announced && (announced == nil || announced.Selection.IsZero() || current.Sequence == p.sequence) {
		return false
	}
	var trackIDs []string
	if announced != nil {
		trackIDs = slices.Clone(announced.TrackIDs)
		for track := range current.Subscriptions(welcome.Identity) {
			if announced.Selection.Excludes(track) {
				trackIDs = append(trackIDs, track.ID)
			}
		}
		slices.Sort(trackIDs)
		trackIDs = slices.Compact(trackIDs)
	}
	hasChanged = !slices.Equal(trackIDs, p.trackIDs)
	*p = pauseSet{trackIDs: trackIDs, announced: announced, sequence: current.Sequence}
	return hasChanged
}
