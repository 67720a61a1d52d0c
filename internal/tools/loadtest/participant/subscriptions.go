package participant

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/protocol"
)

// remoteTrack is another participant's track with this one's intent, which may not be acknowledged yet.
type remoteTrack struct {
	id           string
	isCamera     bool
	isSubscribed bool
	// isDeclined marks a track that a random change unsubscribed. Only another one subscribes it again.
	isDeclined bool
}

// subscriptionSet decides a participant's subscriptions: every track, but at most cameraLimit
// cameras. Its methods return the tracks whose new isSubscribed the caller must request.
type subscriptionSet struct {
	// isAutomatic tells that the server subscribes the participant to each new track.
	isAutomatic bool
	cameraLimit int
	random      *rand.Rand
	tracks      []*remoteTrack
}

// newSubscriptionSet chooses the mode that needs fewer requests in the full room.
func newSubscriptionSet(plan scenario.Participant, random *rand.Rand) *subscriptionSet {
	limit := plan.Group.VideoSubscriptions
	if limit == scenario.Unlimited {
		limit = math.MaxInt
	}
	unsubscribeCount := max(plan.RemoteVideoCount-limit, 0)
	subscribeCount := plan.RemoteTrackCount - unsubscribeCount
	return &subscriptionSet{
		isAutomatic: unsubscribeCount <= subscribeCount && !plan.IsObserver, cameraLimit: limit, random: random,
	}
}

// updateTracks takes the room's live remote tracks. It keeps the existing subscriptions and fills
// free camera slots at random.
func (s *subscriptionSet) updateTracks(live []protocol.Track) (changed []*remoteTrack) {
	previous := make(map[string]*remoteTrack, len(s.tracks))
	for _, track := range s.tracks {
		previous[track.id] = track
	}
	s.tracks = make([]*remoteTrack, len(live))
	for index, track := range live {
		if s.tracks[index] = previous[track.ID]; s.tracks[index] == nil {
			s.tracks[index] = &remoteTrack{id: track.ID, isCamera: track.Kind == protocol.KindVideo}
		}
	}
	freeSlotCount := s.countFreeSlots()
	for _, index := range s.random.Perm(len(s.tracks)) {
		track := s.tracks[index]
		wasSubscribed := track.isSubscribed || (s.isAutomatic && previous[track.id] == nil)
		if !track.isSubscribed && !track.isDeclined && (!track.isCamera || freeSlotCount > 0) {
			track.isSubscribed = true
			if track.isCamera {
				freeSlotCount--
			}
		}
		if track.isSubscribed != wasSubscribed {
			changed = append(changed, track)
		}
	}
	return changed
}

// toggleRandomTrack subscribes or unsubscribes one track, if any allows that within the limit.
func (s *subscriptionSet) toggleRandomTrack() (changed []*remoteTrack) {
	isFull := s.countFreeSlots() == 0
	candidates := slices.DeleteFunc(slices.Clone(s.tracks), func(track *remoteTrack) bool {
		return isFull && track.isCamera && !track.isSubscribed
	})
	if len(candidates) == 0 {
		return nil
	}
	track := candidates[s.random.IntN(len(candidates))]
	track.isDeclined, track.isSubscribed = track.isSubscribed, !track.isSubscribed
	return []*remoteTrack{track}
}

func (s *subscriptionSet) countFreeSlots() int {
	count := s.cameraLimit
	for _, track := range s.tracks {
		if track.isCamera && track.isSubscribed {
			count--
		}
	}
	return count
}
