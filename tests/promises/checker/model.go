package checker

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/protocol"
)

// roster is the model of a room, by identity. It follows the event table of docs/protocol.md.
type roster map[string]protocol.Participant

func newRoster(participants []protocol.Participant) roster {
	result := roster{}
	for _, participant := range participants {
		result[participant.Identity] = participant
	}
	return result
}

// applyEvent returns the next roster, and an error if event is impossible in r.
func (r roster) applyEvent(event protocol.Event) (roster, error) {
	participant, isPresent := r[event.Identity]
	if isPresent == (event.Type == protocol.EventJoined) {
		return r, fmt.Errorf("identity has a session: %t", isPresent)
	}
	next := maps.Clone(r)
	switch event.Type {
	case protocol.EventJoined, protocol.EventReplaced:
		next[event.Identity] = *event.Participant
	case protocol.EventLeft:
		delete(next, event.Identity)
	default:
		if err := r.changeParticipant(&participant, event); err != nil {
			return r, err
		}
		next[event.Identity] = participant
	}
	for _, track := range r[event.Identity].Tracks {
		if !next.hasTrack(track.ID) {
			for identity, other := range next {
				other.Exceptions = copyWithout(other.Exceptions, track.ID)
				next[identity] = other
			}
		}
	}
	return next, nil
}

func (r roster) changeParticipant(p *protocol.Participant, event protocol.Event) error {
	p.Tracks = slices.Clone(p.Tracks)
	switch event.Type {
	case protocol.EventPresence:
		p.Presence = event.Presence
	case protocol.EventPublished:
		if r.hasTrack(event.Track.ID) {
			return errors.New("track exists")
		}
		p.Tracks = append(p.Tracks, *event.Track)
	case protocol.EventUnpublished, protocol.EventMuted, protocol.EventUnmuted:
		index := slices.IndexFunc(p.Tracks, func(track protocol.Track) bool { return track.ID == event.TrackID })
		if index < 0 {
			return errors.New("participant has no such track")
		}
		p.Tracks[index].Muted = event.Type == protocol.EventMuted
		if event.Type == protocol.EventUnpublished {
			p.Tracks = slices.Delete(p.Tracks, index, index+1)
		}
	case protocol.EventSubscribed, protocol.EventUnsubscribed:
		if !r.hasTrack(event.TrackID) {
			return errors.New("room has no such track")
		}
		if p.AutoSubscribe == (event.Type == protocol.EventSubscribed) {
			p.Exceptions = copyWithout(p.Exceptions, event.TrackID)
		} else if !slices.Contains(p.Exceptions, event.TrackID) {
			p.Exceptions = append(p.Exceptions, event.TrackID)
		}
	case protocol.EventModeratorMuted:
		for index, track := range p.Tracks {
			p.Tracks[index].Muted = track.Muted || slices.Contains(event.Kinds, track.Kind)
		}
	case protocol.EventGrantsChanged:
		p.Tracks = slices.DeleteFunc(p.Tracks, func(track protocol.Track) bool { return !slices.Contains(event.Grants.Publish, track.Kind) })
		p.AutoSubscribe = event.AutoSubscribe
		if !event.Grants.Subscribe {
			p.Exceptions = nil
		}
	default:
		return errors.New("unknown event type")
	}
	return nil
}

func (r roster) hasTrack(trackID string) bool {
	for _, participant := range r {
		for _, candidate := range participant.Tracks {
			if candidate.ID == trackID {
				return true
			}
		}
	}
	return false
}

// describeDifference returns "" if actual equals r.
func (r roster) describeDifference(actual []protocol.Participant) string {
	var differences []string
	if len(actual) != len(r) {
		differences = append(differences, fmt.Sprintf("%d participants, expected %d", len(actual), len(r)))
	}
	actualRoster := newRoster(actual)
	for identity, expected := range r {
		// The text form does not distinguish a nil slice from an empty one.
		if fmt.Sprint(actualRoster[identity]) != fmt.Sprint(expected) {
			differences = append(differences, fmt.Sprintf("%v, expected %v", actualRoster[identity], expected))
		}
	}
	return strings.Join(differences, "; ")
}

func copyWithout(values []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(values), func(value string) bool { return value == removed })
}
