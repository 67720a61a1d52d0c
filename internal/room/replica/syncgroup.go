package replica

import "github.com/wovenleaf/rsfu/protocol"

// syncGroupsPerSession counts the microphone with the camera, and the screen with its audio. Chromium
// synchronizes only one video track per group.
const syncGroupsPerSession = 2

// assignSyncGroups derives the negotiation.Track.SyncGroup of every committed track. A track keeps its
// group while it lives. Groups are not stored, because no transport outlives its Owner.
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
