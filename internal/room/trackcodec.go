package room

import "github.com/wovenleaf/rsfu/protocol"

// resolveCodec returns track as it is stored. Before the finalization it has the default codec, exactly as at a node
// of the previous release, which ignores Track.Codec.
func (s State) resolveCodec(track protocol.Track) protocol.Track {
	if !s.IsFinalized || track.GetCodec() == track.Kind.GetDefaultCodec() {
		track.Codec, track.CanFallBack = "", false
	}
	return track
}

// FallBackToDefaultCodec changes the codec of the track trackID, if it exists and its publisher allows that.
func (b *BatchBuilder) FallBackToDefaultCodec(trackID string) {
	if track, publisher, _ := b.State.FindTrack(trackID); track.CanFallBack {
		b.appendEvent(protocol.Event{Type: protocol.EventCodecFallback, Identity: publisher, TrackID: trackID}, nil)
	}
}
