package replica

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

func (r *Replica) publishTable() {
	if !r.tableChanged {
		return
	}
	next := table.Table{Transports: make([]table.Transport, 0, len(r.sessions)), Activation: table.Activation(r.activation)}
	next.NeedsLoudness = r.ranking.isLarge && r.isActive()
	next.Sequence, next.ChangedAt = r.state.Sequence, r.mover.changedAt
	for _, session := range r.sessions {
		if session.transport == nil {
			continue
		}
		if session.transport.entry == nil {
			session.transport.setEntry(r.buildTableEntry(session, session.transport))
		}
		if entry := session.transport.entry; entry != nil {
			r.refreshSignaling(session)
			entry.Move = session.transport.move.Move
			next.Transports = append(next.Transports, *entry)
		}
		next.Transports = r.appendMoveEntries(next.Transports, session)
	}
	r.tableChanged, r.effects.Table = false, &next
}

// buildEmptyEntry returns t without streams, or nil before its first exchange.
func (t *transport) buildEmptyEntry() *table.Transport {
	remote, negotiated := t.negotiator.Remote()
	if !negotiated {
		return nil
	}
	local := t.negotiator.Local()
	return &table.Transport{
		ID: uint64(t.connection), Resumed: t.resumed, Move: t.move.Move,
		LocalUfrag: local.Ufrag, LocalPassword: local.Password, RemoteUfrag: remote.Ufrag, RemotePassword: remote.Password, RemoteFingerprint: remote.Fingerprint,
		PreviousCredentials: t.negotiator.GetPreviousCredentials(), InheritedLimit: t.inheritedLimit, UsesAudioCopies: t.usesAudioCopies,
	}
}

// buildTableEntry returns the streams of t that are both negotiated and committed, or nil before its first exchange. An uplink
// that awaits its commit is muted, or its packets would be reported as lost.
func (r *Replica) buildTableEntry(session *session, t *transport) *table.Transport {
	entry, negotiator := t.buildEmptyEntry(), t.negotiator
	if entry == nil {
		return nil
	}
	entry.Preferences = session.preferences
	participant, _ := r.state.FindParticipant(session.identity)
	for _, stream := range negotiator.Receiving() {
		if r.mayAwaitCommit(session, stream) {
			entry.Uplinks = append(entry.Uplinks, table.Uplink{Stream: stream, Label: negotiator.GetLabel(stream), Muted: true})
		}
		for _, track := range participant.Tracks {
			if track.ID == stream.TrackID && track.Kind.IsVideo() == stream.IsVideo() {
				entry.Uplinks = append(entry.Uplinks, table.Uplink{
					Stream: stream, Label: negotiator.GetLabel(stream), Muted: track.Muted,
					Screen: track.Kind == protocol.KindScreen || track.Kind == protocol.KindScreenAudio,
				})
			}
		}
	}
	entry.Downlinks = r.listDownlinks(t)
	return entry
}

// mayAwaitCommit reports whether stream has no track in the room, and the grants of session allow one.
func (r *Replica) mayAwaitCommit(session *session, stream table.Stream) bool {
	_, _, isPublished := r.state.FindTrack(stream.TrackID)
	saved, isLive := r.state.FindSession(session.hash)
	return isLive && !isPublished &&
		slices.ContainsFunc(saved.Grants.Publish, func(kind protocol.TrackKind) bool { return kind.IsVideo() == stream.IsVideo() })
}

// listDownlinks returns the negotiated streams that have a subscription. Usually that is all, and nothing is allocated.
// A renewed subscription does not resume a stream that is ending, which would start, stop and start again.
func (r *Replica) listDownlinks(transport *transport) []table.Stream {
	clear(r.codecByTrackID)
	for _, track := range transport.subscriptions {
		r.codecByTrackID[track.ID] = track.Codec
	}
	isUnsubscribed := func(stream table.Stream) bool {
		subscribedCodec, found := r.codecByTrackID[stream.TrackID]
		return !found || subscribedCodec != stream.Codec || transport.negotiator.IsEnding(stream)
	}
	streams := transport.negotiator.Sending()
	if slices.ContainsFunc(streams, isUnsubscribed) {
		return slices.DeleteFunc(slices.Clone(streams), isUnsubscribed)
	}
	return streams
}
