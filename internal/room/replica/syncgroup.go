package replica

import (
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

// syncGroupsPerSession counts the microphone with the camera, and the screen with its audio. Chromium
// synchronizes only one video track per group.
const syncGroupsPerSession = 2

// assignSyncGroups derives the negotiation.Track.SyncGroup of every committed track. A track keeps its
// group while it lives. Groups are not stored, so each replica has its own.
func (r *Replica) assignSyncGroups() {
	clear(r.syncGroups)
	for _, session := range r.sessions {
		publisher, _ := r.state.FindParticipant(session.identity)
		for _, track := range publisher.Tracks {
			syncGroup := session.number * syncGroupsPerSession
			if track.Kind == protocol.KindScreen || track.Kind == protocol.KindScreenAudio {
				syncGroup++
			}
			r.syncGroups[track.ID] = syncGroup
		}
	}
}

// syncGroupTranslation keeps the groups that another replica has negotiated on an inherited transport, because a change
// would need a new SSRC. The zero value changes no group.
type syncGroupTranslation struct {
	inherited map[uint32]uint32
	// offset exceeds every inherited group.
	offset uint32
}

func newSyncGroupTranslation(sent []negotiation.Track, groupByTrackID map[string]uint32) syncGroupTranslation {
	translation := syncGroupTranslation{inherited: map[uint32]uint32{}}
	for _, track := range sent {
		if group, isKnown := groupByTrackID[track.ID]; isKnown {
			translation.inherited[group] = track.SyncGroup
		}
		translation.offset = max(translation.offset, track.SyncGroup+1)
	}
	return translation
}

func (t syncGroupTranslation) translateGroup(group uint32) uint32 {
	if inherited, found := t.inherited[group]; found {
		return inherited
	}
	return t.offset + group
}
