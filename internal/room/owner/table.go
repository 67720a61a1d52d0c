package owner

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

func (o *Owner) publishTable() {
	if o.tableChanged {
		o.tableChanged, o.effects.Table = false, o.buildTable(o.sessions)
	}
}

func (o *Owner) buildTable(sessions []*session) *table.Table {
	next := BuildStandbyTable(o.standbys)
	next.Transports = slices.Grow(next.Transports, len(sessions))
	for _, session := range sessions {
		if session.transport == nil {
			continue
		}
		if session.transport.entry == nil {
			session.transport.entry = o.buildTableEntry(session)
		}
		if entry := session.transport.entry; entry != nil {
			next.Transports = append(next.Transports, *entry)
		}
	}
	return &next
}

// buildTableEntry returns the streams that are both negotiated and committed, or nil before the
// transport's first exchange.
func (o *Owner) buildTableEntry(session *session) *table.Transport {
	negotiator := session.transport.negotiator
	entry := buildIdleEntry(session.transport.connection, negotiator)
	if entry == nil {
		return nil
	}
	entry.Resumed = session.transport.resumed
	participant, _ := o.state.FindParticipant(session.identity)
	for _, stream := range negotiator.Receiving() {
		for _, track := range participant.Tracks {
			if track.ID == stream.TrackID && track.Kind.IsVideo() == stream.Video {
				entry.Uplinks = append(entry.Uplinks, table.Uplink{Stream: stream, Muted: track.Muted, Screen: track.Kind == protocol.KindScreen})
			}
		}
	}
	entry.Downlinks = o.listDownlinks(session.transport)
	return entry
}

// listDownlinks returns the negotiated streams that have a subscription. Usually that is all, and nothing is allocated.
// A renewed subscription does not resume a stream that is ending, which would start, stop and start again.
func (o *Owner) listDownlinks(transport *transport) []table.Stream {
	clear(o.isVideoByTrackID)
	for _, track := range transport.subscriptions {
		o.isVideoByTrackID[track.ID] = track.Video
	}
	isUnsubscribed := func(stream table.Stream) bool {
		isVideo, found := o.isVideoByTrackID[stream.TrackID]
		return !found || isVideo != stream.Video || transport.negotiator.IsEnding(stream)
	}
	streams := transport.negotiator.Sending()
	if slices.ContainsFunc(streams, isUnsubscribed) {
		return slices.DeleteFunc(slices.Clone(streams), isUnsubscribed)
	}
	return streams
}

// buildIdleEntry returns the transport without streams, or nil before its first exchange.
func buildIdleEntry(id ConnectionID, negotiator *negotiation.Negotiator) *table.Transport {
	remote, negotiated := negotiator.Remote()
	if !negotiated {
		return nil
	}
	local := negotiator.Local()
	return &table.Transport{
		ID:         uint64(id),
		LocalUfrag: local.Ufrag, LocalPassword: local.Password,
		RemoteUfrag: remote.Ufrag, RemoteFingerprint: remote.Fingerprint,
	}
}
