// Package roster is the part of a room that every participant sees. Roster.Apply is the one reducer that
// the server and the Go client share. Rosters are immutable values.
package roster

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/protocol"
)

// Roster is the public state of a room after the event Sequence. The slices inside the participants
// that it returns are shared and must not be modified.
type Roster struct {
	Sequence     uint64
	Room         protocol.RoomInfo
	participants []*protocol.Participant // sorted by identity
}

// New returns the roster that has participants after the event sequence.
func New(sequence uint64, participants []protocol.Participant) Roster {
	roster := Roster{Sequence: sequence}
	for _, participant := range participants {
		index, _ := roster.SearchIdentity(participant.Identity)
		roster.participants = slices.Insert(roster.participants, index, &participant)
	}
	return roster
}

// Participants returns the participants sorted by identity.
func (r Roster) Participants() []protocol.Participant {
	participants := make([]protocol.Participant, len(r.participants))
	for index, participant := range r.participants {
		participants[index] = *participant
	}
	return participants
}

// ParticipantsOfKind yields the participants of kind, sorted by identity.
func (r Roster) ParticipantsOfKind(kind protocol.ParticipantKind) iter.Seq[protocol.Participant] {
	return func(yield func(protocol.Participant) bool) {
		for _, participant := range r.participants {
			if participant.Kind == kind && !yield(*participant) {
				return
			}
		}
	}
}

// IsEmpty reports whether r has no participant.
func (r Roster) IsEmpty() bool {
	return len(r.participants) == 0
}

// FindParticipant returns the participant with identity.
func (r Roster) FindParticipant(identity string) (protocol.Participant, bool) {
	index, found := r.SearchIdentity(identity)
	if !found {
		return protocol.Participant{}, false
	}
	return *r.participants[index], true
}

// FindTrack returns the track with trackID and the identity that publishes it.
func (r Roster) FindTrack(trackID string) (track protocol.Track, publisher string, found bool) {
	for _, participant := range r.participants {
		if index := IndexTrack(participant.Tracks, trackID); index >= 0 {
			return participant.Tracks[index], participant.Identity, true
		}
	}
	return protocol.Track{}, "", false
}

// HasTrack reports whether any track satisfies matches.
func (r Roster) HasTrack(matches func(protocol.Track) bool) bool {
	return slices.ContainsFunc(r.participants, func(publisher *protocol.Participant) bool { return slices.ContainsFunc(publisher.Tracks, matches) })
}

// CanReceive reports whether the groups let receiver get the media of sender. A hidden participant receives every group.
func (r Roster) CanReceive(receiver protocol.Participant, sender string) bool {
	return receiver.Kind.IsHidden() || r.Room.Groups.Reaches(sender, receiver.Identity)
}

// Subscriptions yields the tracks that identity subscribes to and that its group receives, muted ones included.
func (r Roster) Subscriptions(identity string) iter.Seq[protocol.Track] {
	subscriber, _ := r.FindParticipant(identity)
	return func(yield func(protocol.Track) bool) {
		exceptions := make(map[string]bool, len(subscriber.Exceptions))
		for _, trackID := range subscriber.Exceptions {
			exceptions[trackID] = true
		}
		for _, publisher := range r.participants {
			if publisher.Identity == identity || !r.CanReceive(subscriber, publisher.Identity) {
				continue
			}
			for _, track := range publisher.Tracks {
				if subscriber.AutoSubscribe != exceptions[track.ID] && !yield(track) {
					return
				}
			}
		}
	}
}

// CountSubscriptions returns the number of tracks that Subscriptions yields.
func (r Roster) CountSubscriptions(identity string) (count int) {
	for range r.Subscriptions(identity) {
		count++
	}
	return count
}

// AllowsMedia reports whether identity subscribes to the track trackID, and that track is not muted.
func (r Roster) AllowsMedia(identity, trackID string) bool {
	track, isSubscribed := r.findSubscription(identity, trackID)
	return isSubscribed && !track.Muted
}

// IsSubscribed reports whether Subscriptions yields the track.
func (r Roster) IsSubscribed(identity, trackID string) bool {
	_, isSubscribed := r.findSubscription(identity, trackID)
	return isSubscribed
}

func (r Roster) findSubscription(identity, trackID string) (protocol.Track, bool) {
	track, publisher, found := r.FindTrack(trackID)
	subscriber, _ := r.FindParticipant(identity)
	isChosen := subscriber.AutoSubscribe != slices.Contains(subscriber.Exceptions, trackID)
	return track, found && publisher != identity && isChosen && r.CanReceive(subscriber, publisher)
}

// Apply returns the roster after event, or an error if event cannot follow r.
func (r Roster) Apply(event protocol.Event) (Roster, error) {
	if event.Sequence != r.Sequence+1 {
		return r, fmt.Errorf("event has sequence %d, expected %d", event.Sequence, r.Sequence+1)
	}
	next, isValid := Roster{Sequence: event.Sequence, Room: r.Room, participants: r.participants}, true
	switch event.Type {
	case protocol.EventMessage, protocol.EventSkipped:
	case protocol.EventRecording:
		next.Room.IsRecording = event.IsRecording
	case protocol.EventGroups:
		next.Room.Groups = r.Room.Groups.Apply(event.GroupChanges)
	case protocol.EventAttributes:
		isValid = event.Attributes != nil && next.applyAttributes(*event.Attributes)
	default:
		next.participants = slices.Clone(r.participants)
		isValid = next.applyInPlace(event)
	}
	if !isValid {
		return r, fmt.Errorf("%s event %d for identity %q does not fit the roster", event.Type, event.Sequence, event.Identity)
	}
	return next, nil
}

// applyInPlace modifies r.participants, but never a participant that it points to.
func (r *Roster) applyInPlace(event protocol.Event) (valid bool) {
	index, found := r.SearchIdentity(event.Identity)
	hasParticipant := event.Participant != nil && event.Participant.Identity == event.Identity
	switch {
	case event.Type == protocol.EventJoined && !found && hasParticipant:
		r.participants = slices.Insert(r.participants, index, event.Participant)
	case !found:
		return false
	case event.Type == protocol.EventReplaced && hasParticipant:
		r.removeExceptions(r.participants[index].Tracks)
		r.participants[index] = event.Participant
	case event.Type == protocol.EventLeft:
		r.removeExceptions(r.participants[index].Tracks)
		r.participants = slices.Delete(r.participants, index, index+1)
	case event.Type == protocol.EventGrantsChanged && event.Grants != nil:
		r.applyGrants(index, *event.Grants, event.AutoSubscribe)
	default:
		if event.Type == protocol.EventUnpublished {
			r.removeExceptions([]protocol.Track{{ID: event.TrackID}})
		}
		r.participants[index] = new(*r.participants[index])
		return updateParticipant(r.participants[index], event)
	}
	return true
}

func (r *Roster) applyGrants(index int, grants protocol.Grants, autoSubscribe bool) {
	participant := *r.participants[index]
	r.removeExceptions(copyWithout(participant.Tracks, func(track protocol.Track) bool { return grants.CanPublish(track.Kind) }))
	participant.Tracks = copyWithout(participant.Tracks, func(track protocol.Track) bool { return !grants.CanPublish(track.Kind) })
	participant.AutoSubscribe = autoSubscribe
	if !grants.Subscribe {
		participant.Exceptions = nil
	}
	r.participants[index] = &participant
}

func updateParticipant(participant *protocol.Participant, event protocol.Event) (valid bool) {
	switch event.Type {
	case protocol.EventPresence:
		participant.Presence = event.Presence
	case protocol.EventSuccession:
		participant.Succession = event.Succession
	case protocol.EventPublished:
		if event.Track == nil {
			return false
		}
		participant.Tracks = append(slices.Clip(participant.Tracks), *event.Track)
	case protocol.EventUnpublished:
		participant.Tracks = copyWithout(participant.Tracks, func(track protocol.Track) bool { return track.ID == event.TrackID })
	case protocol.EventMuted, protocol.EventUnmuted, protocol.EventCodecFallback:
		index := IndexTrack(participant.Tracks, event.TrackID)
		if index < 0 {
			return false
		}
		participant.Tracks = slices.Clone(participant.Tracks)
		if track := &participant.Tracks[index]; event.Type == protocol.EventCodecFallback {
			track.Codec, track.CanFallBack = "", false
		} else {
			track.Muted = event.Type == protocol.EventMuted
		}
	case protocol.EventModeratorMuted:
		participant.Tracks = slices.Clone(participant.Tracks)
		for index, track := range participant.Tracks {
			participant.Tracks[index].Muted = track.Muted || slices.Contains(event.Kinds, track.Kind)
		}
	case protocol.EventSubscribed, protocol.EventUnsubscribed:
		if participant.AutoSubscribe == (event.Type == protocol.EventSubscribed) {
			participant.Exceptions = copyWithout(participant.Exceptions, func(id string) bool { return id == event.TrackID })
		} else if !slices.Contains(participant.Exceptions, event.TrackID) {
			participant.Exceptions = append(slices.Clip(participant.Exceptions), event.TrackID)
		}
	default:
		return false
	}
	return true
}

func (r *Roster) removeExceptions(tracks []protocol.Track) {
	isRemoved := func(trackID string) bool { return IndexTrack(tracks, trackID) >= 0 }
	for index, participant := range r.participants {
		if slices.ContainsFunc(participant.Exceptions, isRemoved) {
			r.participants[index] = new(*participant)
			r.participants[index].Exceptions = copyWithout(participant.Exceptions, isRemoved)
		}
	}
}

// SearchIdentity returns the index in Participants that identity has, or would have.
func (r Roster) SearchIdentity(identity string) (index int, found bool) {
	return slices.BinarySearchFunc(r.participants, identity, func(participant *protocol.Participant, identity string) int {
		return strings.Compare(participant.Identity, identity)
	})
}

// IndexTrack returns the index of trackID in tracks, or -1.
func IndexTrack(tracks []protocol.Track, trackID string) int {
	return slices.IndexFunc(tracks, func(track protocol.Track) bool { return track.ID == trackID })
}

// copyWithout returns a copy of items without those that match, or nil if none remain.
func copyWithout[T any](items []T, matches func(T) bool) []T {
	if remaining := slices.DeleteFunc(slices.Clone(items), matches); len(remaining) > 0 {
		return remaining
	}
	return nil
}
