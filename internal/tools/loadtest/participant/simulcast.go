package participant

import (
	"maps"
	"math"
	"sync"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/synthetic"
	"github.com/wovenleaf/rsfu/protocol"
)

// frameAssemblers has one assembler for each simulcast track that a participant has received.
type frameAssemblers struct {
	mutex     sync.Mutex
	byTrackID map[string]*synthetic.FrameAssembler
}

// recordLayerPacket records the frame that content completes, if any.
func (p *Participant) recordLayerPacket(packet client.Packet, content history.Packet, arrival history.Time) {
	p.assemblers.mutex.Lock()
	defer p.assemblers.mutex.Unlock()
	assembler := p.assemblers.byTrackID[packet.TrackID]
	if assembler == nil {
		assembler = &synthetic.FrameAssembler{}
		p.assemblers.byTrackID[packet.TrackID] = assembler
	}
	if frame, isComplete, err := assembler.AddPacket(content); err != nil {
		p.record.RecordCorruptPacket(packet.TrackID, err)
	} else if isComplete {
		p.record.RecordPacketReceived(packet.TrackID, packet.Node, frame, arrival)
	}
}

// buildPreferences returns nil if the participant has none. roster may be nil.
func (p *Participant) buildPreferences(roster []protocol.Participant) *protocol.Preferences {
	if p.Plan.Group.MaxHeight == 0 && p.Plan.PinnedIdentity == "" {
		return nil
	}
	preferences := &protocol.Preferences{Default: protocol.VideoPreference{MaxHeight: uint16(p.Plan.Group.MaxHeight)}}
	for _, member := range roster {
		for _, track := range member.Tracks {
			if member.Identity == p.Plan.PinnedIdentity && track.Kind == protocol.KindVideo {
				preferences.Tracks = map[string]protocol.VideoPreference{track.ID: {Priority: math.MaxUint8}}
			}
		}
	}
	return preferences
}

// updatePinnedTrack follows a change of the pinned participant's camera.
func (p *Participant) updatePinnedTrack() {
	session := p.session.Load()
	if next := p.buildPreferences(session.Participants()); !maps.Equal(next.Tracks, p.pinnedTracks) {
		p.pinnedTracks = next.Tracks
		_ = session.SetVideoPreferences(*next) // the track ids come from the roster, so only an ended session refuses them
	}
}
