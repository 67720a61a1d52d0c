package forward

import (
	"github.com/wovenleaf/rsfu/internal/forward/table"
)

// router is the worker's state of one room: its peers, and the tracks that connect them.
type router struct {
	worker *worker
	peers  map[peerKey]*peer
	tracks map[trackKey]*track
}

// peerKey includes the fingerprint, because another certificate needs another handshake.
type peerKey struct {
	transportID uint64
	fingerprint string
}

// trackKey includes the kind, so that a reused track id never feeds one codec into another's stream.
type trackKey struct {
	id      string
	isVideo bool
}

// track connects a publisher's uplink to its subscribers' downlinks.
type track struct {
	// source is nil while the track has no uplink or is muted.
	source *uplink
	// firstIndex is the first packet of source since the track was last unmuted.
	firstIndex uint64
	downlinks  []*downlink
	// uplinkCount includes muted uplinks.
	uplinkCount int
}

func newRouter(w *worker) *router {
	return &router{worker: w, tracks: map[trackKey]*track{}}
}

// applyTable makes the room match next. Streams that did not change keep their state.
func (r *router) applyTable(next table.Table) {
	previousPeers := r.peers
	r.peers = make(map[peerKey]*peer, len(next.Transports))
	sources := make(map[*track]*uplink, len(r.tracks))
	for _, entry := range next.Transports {
		key := peerKey{entry.ID, entry.RemoteFingerprint}
		p := previousPeers[key]
		if p == nil {
			p = newPeer(r)
		}
		delete(previousPeers, key)
		r.peers[key] = p
		p.applyEntry(entry)
		for _, stream := range entry.Uplinks {
			if u := p.uplinks[stream.SSRC]; !stream.Muted && u.Stream() == stream.Stream {
				sources[u.track] = u
			}
		}
	}
	for _, p := range previousPeers {
		p.close()
	}
	r.updateTracks(sources)
}

// updateTracks gives each track its source, and deletes the tracks to which no stream refers.
func (r *router) updateTracks(sources map[*track]*uplink) {
	for key, t := range r.tracks {
		t.setSource(sources[t])
		if t.uplinkCount == 0 && len(t.downlinks) == 0 {
			delete(r.tracks, key)
		}
	}
}

// getTrack returns the track of stream, which it creates if necessary.
func (r *router) getTrack(stream table.Stream) *track {
	key := trackKey{stream.TrackID, stream.Video}
	if r.tracks[key] == nil {
		r.tracks[key] = &track{}
	}
	return r.tracks[key]
}

func (t *track) setSource(source *uplink) {
	if t.source == source {
		return
	}
	if t.source = source; source != nil {
		t.firstIndex = source.NextIndex()
	}
	for _, d := range t.downlinks {
		d.restartFromSource()
	}
}

func (t *track) requestKeyframe() {
	if t.source != nil {
		t.source.RequestKeyframe()
		t.source.scheduleFeedback()
	}
}
