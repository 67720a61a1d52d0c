package replica

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// decideCodecFallbacks adds an event for each track that can fall back, and that an attached subscriber cannot decode.
func decideCodecFallbacks(batch *room.BatchBuilder, sessions []*session) {
	if !batch.State.HasTrack(func(track protocol.Track) bool { return track.CanFallBack }) {
		return
	}
	for _, session := range sessions {
		if session.transport == nil || slices.Contains(session.transport.codecs, protocol.CodecH264) {
			continue
		}
		for track := range batch.State.Subscriptions(session.identity) {
			if !track.IsDecodable(session.transport.codecs) {
				batch.FallBackToDefaultCodec(track.ID)
			}
		}
	}
}

// selectKnownCodecs returns the elements of a protocol.Hello.Codecs that a track can have, which bounds their memory.
func selectKnownCodecs(codecs []protocol.Codec) []protocol.Codec {
	if slices.Contains(codecs, protocol.CodecH264) {
		return []protocol.Codec{protocol.CodecH264}
	}
	return nil
}
