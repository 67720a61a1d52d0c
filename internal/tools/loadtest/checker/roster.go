package checker

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// roster is the checker's own model of a room's state, keyed by identity. It follows the table of
// events in docs/protocol.md.
type roster map[string]*protocol.Participant

var errDuplicateSession = errors.New("the identity already has a live session")

func newRoster(participants []protocol.Participant) roster {
	state := roster{}
	for _, participant := range participants {
		state.addParticipant(participant)
	}
	return state
}

func (r roster) addParticipant(participant protocol.Participant) {
	participant.Tracks = slices.Clone(participant.Tracks)
	participant.Exceptions = slices.Clone(participant.Exceptions)
	r[participant.Identity] = &participant
}

// applyEvent returns an error if event is impossible in this state.
func (r roster) applyEvent(event *protocol.Event) error {
	participant := r[event.Identity]
	switch {
	case event.Type == protocol.EventJoined || event.Type == protocol.EventReplaced:
		return r.applyJoin(event)
	case participant == nil:
		return errors.New("the identity is not in the room")
	case event.Type == protocol.EventLeft:
		r.removeParticipant(participant)
	case event.Type == protocol.EventPresence:
		participant.Presence = event.Presence
	case event.Type == protocol.EventPublished:
		if _, existing := r.findTrack(getTrackID(event)); existing != nil || event.Track == nil {
			return errors.New("the track is missing or already exists")
		}
		participant.Tracks = append(participant.Tracks, *event.Track)
	case event.Type == protocol.EventModeratorMuted:
		for i, track := range participant.Tracks {
			participant.Tracks[i].Muted = track.Muted || slices.Contains(event.Kinds, track.Kind)
		}
	case event.Type == protocol.EventGrantsChanged && event.Grants != nil:
		r.applyGrants(participant, event)
	default:
		return r.applyTrackChange(participant, event)
	}
	return nil
}

func (r roster) applyGrants(participant *protocol.Participant, event *protocol.Event) {
	for _, track := range slices.Clone(participant.Tracks) {
		if !slices.Contains(event.Grants.Publish, track.Kind) {
			r.removeTrack(participant, track.ID)
		}
	}
	if participant.AutoSubscribe = event.AutoSubscribe; !event.Grants.Subscribe {
		participant.Exceptions = nil
	}
}

// copyParticipant returns the zero value if identity is not in the room. Later events do not change the copy's tracks.
func (r roster) copyParticipant(identity string) (participant protocol.Participant) {
	if r[identity] != nil {
		participant = *r[identity]
		participant.Tracks = slices.Clone(participant.Tracks)
	}
	return participant
}

func (r roster) applyJoin(event *protocol.Event) error {
	if event.Participant == nil || event.Participant.Identity != event.Identity {
		return errors.New("the participant is missing or has another identity")
	}
	previous := r[event.Identity]
	if previous != nil {
		r.removeParticipant(previous)
	}
	r.addParticipant(*event.Participant)
	switch {
	case previous != nil && event.Type == protocol.EventJoined:
		return errDuplicateSession
	case previous == nil && event.Type == protocol.EventReplaced:
		return errors.New("the identity has no session to replace")
	default:
		return nil
	}
}

func (r roster) applyTrackChange(participant *protocol.Participant, event *protocol.Event) error {
	publisher, track := r.findTrack(event.TrackID)
	isSubscription := event.Type == protocol.EventSubscribed || event.Type == protocol.EventUnsubscribed
	switch {
	case track == nil:
		return errors.New("the track does not exist")
	case isSubscription:
		isException := (event.Type == protocol.EventSubscribed) != participant.AutoSubscribe
		if !isException {
			removeException(participant, track.ID)
		} else if !slices.Contains(participant.Exceptions, track.ID) {
			participant.Exceptions = append(participant.Exceptions, track.ID)
		}
	case publisher != participant:
		return fmt.Errorf("the track belongs to %q", publisher.Identity)
	case event.Type == protocol.EventUnpublished:
		r.removeTrack(publisher, track.ID)
	case event.Type == protocol.EventMuted || event.Type == protocol.EventUnmuted:
		track.Muted = event.Type == protocol.EventMuted
	default:
		return errors.New("the event type is unknown")
	}
	return nil
}

func (r roster) removeParticipant(participant *protocol.Participant) {
	for len(participant.Tracks) > 0 {
		r.removeTrack(participant, participant.Tracks[0].ID)
	}
	delete(r, participant.Identity)
}

func (r roster) removeTrack(publisher *protocol.Participant, trackID string) {
	publisher.Tracks = slices.DeleteFunc(publisher.Tracks, func(track protocol.Track) bool { return track.ID == trackID })
	for _, participant := range r {
		removeException(participant, trackID)
	}
}

func removeException(participant *protocol.Participant, trackID string) {
	participant.Exceptions = slices.DeleteFunc(participant.Exceptions, func(id string) bool { return id == trackID })
}

// findTrack returns nil twice if the track does not exist.
func (r roster) findTrack(trackID string) (publisher *protocol.Participant, track *protocol.Track) {
	for _, participant := range r {
		for i := range participant.Tracks {
			if participant.Tracks[i].ID == trackID {
				return participant, &participant.Tracks[i]
			}
		}
	}
	return nil, nil
}

func isSubscribed(subscriber, publisher *protocol.Participant, trackID string) bool {
	return subscriber != publisher && subscriber.AutoSubscribe != slices.Contains(subscriber.Exceptions, trackID)
}

// listTracks returns the sorted ids of the tracks that each side of identity's transport should send.
func (r roster) listTracks(identity string, groups assignment) (tracks [sideCount][]string) {
	subscriber := r[identity]
	if subscriber == nil {
		return tracks
	}
	for _, publisher := range r {
		for _, track := range publisher.Tracks {
			if publisher == subscriber {
				tracks[clientSide] = append(tracks[clientSide], track.ID)
			} else if isSubscribed(subscriber, publisher, track.ID) && groups.receivesMedia(identity, publisher.Identity) {
				tracks[serverSide] = append(tracks[serverSide], track.ID)
			}
		}
	}
	slices.Sort(tracks[clientSide])
	slices.Sort(tracks[serverSide])
	return tracks
}

// findDifference returns the first identity whose state differs in other.
func (r roster) findDifference(other roster) (identity string, found bool) {
	identities := slices.AppendSeq(slices.Collect(maps.Keys(r)), maps.Keys(other))
	slices.Sort(identities)
	for _, identity := range identities {
		if a, b := r[identity], other[identity]; !hasSameSession(a, b) || !hasSameAttributes(a, b) {
			return identity, true
		}
	}
	return "", false
}

// differsOnlyInAttributes takes a result of findDifference.
func (r roster) differsOnlyInAttributes(other roster, identity string) bool {
	return hasSameSession(r[identity], other[identity])
}

func hasSameSession(a, b *protocol.Participant) bool {
	return hasSameMedia(a, b) && a.SessionID == b.SessionID && a.Presence == b.Presence
}

// hasSameMedia reports whether a and b exist and have the same tracks, mute flags and subscriptions.
func hasSameMedia(a, b *protocol.Participant) bool {
	return a != nil && b != nil && a.AutoSubscribe == b.AutoSubscribe &&
		slices.Equal(a.Tracks, b.Tracks) && slices.Equal(a.Exceptions, b.Exceptions)
}

// getTrackID returns the track that event changes, or "".
func getTrackID(event *protocol.Event) string {
	if event.Track != nil {
		return event.Track.ID
	}
	return event.TrackID
}
