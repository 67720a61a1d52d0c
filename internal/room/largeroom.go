package room

import (
	"slices"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/protocol"
)

// These are the bytes that a snapshot needs beyond the text of an item. It stores an exception as an index.
const (
	trackFramingBytes     = 32
	attributeFramingBytes = 16
	exceptionBytes        = 2
)

// IsLarge reports whether the room's clients receive only a selection of their subscriptions.
func (s State) IsLarge() bool {
	return s.hasMoreVisibleThan(protocol.MaxSmallRoomSize)
}

func (s State) hasMoreVisibleThan(count int) bool {
	return len(s.sessions) > count && s.CountVisibleParticipants() > count
}

// checkJoinCost returns the refusal of a visible participant for which the room would exceed protocol.MaxBaseParticipants,
// and either protocol.MaxRosterBytes or what a node of release 0.3.0 can serve.
func (s State) checkJoinCost(claims auth.Claims, grants auth.Grants, tracks []protocol.Track) *protocol.Error {
	if claims.Kind.IsHidden() || len(s.sessions) < protocol.MaxBaseParticipants || s.countOthers(claims.Identity, "") < protocol.MaxBaseParticipants {
		return nil
	}
	if !s.IsFinalized {
		return protocol.Errorf(protocol.CodeRoomFull, "room has %d participants; more need `rsfu upgrade finalize`", protocol.MaxBaseParticipants)
	}
	joining := protocol.Participant{Identity: claims.Identity, Name: claims.Name, Attributes: claims.Attributes, Tracks: tracks}
	var addedBytes int
	if index, isPresent := s.SearchIdentity(claims.Identity); isPresent {
		replaced, _ := s.FindParticipant(claims.Identity)
		joining, addedBytes = inheritAttributes(joining, replaced), -countParticipantBytes(replaced, s.sessions[index].Grants)
	}
	return s.checkRosterBytes(protocol.CodeRoomFull, addedBytes+countParticipantBytes(joining, grants))
}

// checkTrackCount returns the rejection of a new track of identity, which then has ownCount.
func (s State) checkTrackCount(identity string, ownCount int) *protocol.Error {
	if len(s.sessions)*protocol.MaxTracksPerParticipant < protocol.MaxRoomTracks {
		return nil
	}
	for publisher := range s.ParticipantsOfKind("") {
		if publisher.Identity != identity {
			ownCount += len(publisher.Tracks)
		}
	}
	if ownCount > protocol.MaxRoomTracks {
		return protocol.Errorf(protocol.CodeTooManyTracks, "room has %d tracks", protocol.MaxRoomTracks)
	}
	return nil
}

// checkRequestCost returns the rejection of an otherwise valid request of identity that would exceed protocol.MaxRosterBytes.
func (s State) checkRequestCost(identity string, request protocol.Request) *protocol.Error {
	switch subscriber, _ := s.FindParticipant(identity); request.Action {
	case protocol.ActionPublish:
		return s.checkGrowth(protocol.CodeTooManyTracks, len(request.Track.ID)+trackFramingBytes)
	case protocol.ActionSubscribe, protocol.ActionUnsubscribe:
		if subscriber.AutoSubscribe != (request.Action == protocol.ActionSubscribe) && !slices.Contains(subscriber.Exceptions, request.TrackID) {
			return s.checkGrowth(protocol.CodeRoomFull, exceptionBytes)
		}
	}
	return nil
}

// checkAttributeCost is checkRequestCost for a change that names only present participants.
func (s State) checkAttributeCost(change protocol.AttributeChange) *protocol.Error {
	var addedBytes int
	for identity, values := range change.Participants {
		participant, _ := s.FindParticipant(identity)
		addedBytes += countParticipantBytes(roster.SetAttributes(participant, values, 0), auth.Grants{}) - countParticipantBytes(participant, auth.Grants{})
	}
	return s.checkGrowth(protocol.CodeAttributesTooLarge, addedBytes)
}

func (s State) checkGrowth(code protocol.ErrorCode, addedBytes int) *protocol.Error {
	if !s.hasMoreVisibleThan(protocol.MaxBaseParticipants) {
		return nil
	}
	return s.checkRosterBytes(code, addedBytes)
}

// checkRosterBytes accepts whatever does not enlarge the roster.
func (s State) checkRosterBytes(code protocol.ErrorCode, addedBytes int) *protocol.Error {
	if addedBytes <= 0 {
		return nil
	}
	byteCount := addedBytes
	for index, participant := range s.Participants() {
		if !participant.Kind.IsHidden() {
			byteCount += countParticipantBytes(participant, s.sessions[index].Grants)
		}
	}
	if byteCount > protocol.MaxRosterBytes {
		return protocol.Errorf(code, "identities, names, attributes, grants, tracks and exceptions would have %d bytes; a room of over %d participants may have %d",
			byteCount, protocol.MaxBaseParticipants, protocol.MaxRosterBytes)
	}
	return nil
}

// countParticipantBytes counts the key of an attribute twice, because it is stored with its sequence too.
func countParticipantBytes(participant protocol.Participant, grants auth.Grants) int {
	byteCount := len(participant.Identity) + len(participant.Name) + exceptionBytes*len(participant.Exceptions)
	for _, track := range participant.Tracks {
		byteCount += len(track.ID) + trackFramingBytes
	}
	for key, value := range participant.Attributes {
		byteCount += 2*len(key) + len(value) + attributeFramingBytes
	}
	for _, names := range [][]string{grants.Send, grants.Groups, grants.Attributes.Own, grants.Attributes.Others, grants.Attributes.Room} {
		for _, name := range names {
			byteCount += len(name) + topicFramingBytes
		}
	}
	return byteCount
}
