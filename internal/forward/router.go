package forward

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/hedge"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// maintenanceInterval is the resolution of the report, consent and congestion timers. They run only while
// datagrams arrive, because nothing is forwarded otherwise.
const maintenanceInterval = 100 * time.Millisecond

// router is the media state of one room: its peers, and the tracks that connect them. One worker at a
// time runs it.
type router struct {
	engine       *Engine
	room         *Room
	peers        map[peerKey]*peer
	peersByUfrag map[string]*peer
	tracks       map[trackKey]*track
	// simulcasts is keyed by track id.
	simulcasts map[string]*simulcast
	table      table.Table
	// feedbackQueue holds the uplinks that may have a NACK or keyframe request pending.
	feedbackQueue []*uplink
	// announcementQueue holds the peers that are being told activation, which the room has had since activatedAt.
	announcementQueue []*peer
	activation        table.Activation
	activatedAt       time.Time
	replays           []*replay
	checkSchedule     checkSchedule
	// pacedPeers have a pacer. isPacing is true if one of them had something to send in the last batch.
	pacedPeers        []*peer
	isPacing          bool
	output            output
	shedding          shedding
	speakers          announcedSpeakers
	quality           qualityMonitor
	nextMaintenanceAt time.Time
	// Until tailProbesEndAt, maintenance runs even if nothing follows a screen's packet or a deactivation.
	tailProbesEndAt time.Time
	// isPermitted is true if the current batch may forward, in the period that began at permitStart.
	isPermitted bool
	permitStart time.Time
	// hedgeWindow is opened by the owner's late heartbeats. hasSilenceReports is true if a peer's window may be open.
	hedgeWindow       hedge.Window
	hasSilenceReports bool
	hedgedActivation  table.Activation
	// mirror is nil until the room has a standby or a transport that may move.
	mirror *roomMirror
	// outages are the inherited uplinks that are resending.
	outages []*uplink

	// worker runs the current batch, which started at now.
	worker *worker
	now    time.Time
}

// peerKey includes the fingerprint, because another certificate needs another handshake.
type peerKey struct {
	transportID uint64
	fingerprint string
}

func newRouter(room *Room) *router {
	return &router{engine: room.engine, room: room, output: output{room: room}, tracks: map[trackKey]*track{}, simulcasts: map[string]*simulcast{}}
}

// processBatch handles all that has arrived since the last batch, and sends the result.
func (r *router) processBatch(w *worker, now time.Time, batch *inputBatch) {
	r.worker, r.now, w.payloads = w, now, w.payloads[:0]
	r.applyPermit()
	if batch.table != nil {
		r.applyTable(*batch.table)
	}
	for _, task := range batch.tasks {
		task()
	}
	r.hedgeAfterActivation()
	if !now.Before(r.nextMaintenanceAt) {
		r.runMaintenance()
	}
	if r.mirror != nil {
		r.mirror.applyReductions()
	}
	r.receiveDatagrams(batch.datagrams)
	r.advanceReplays()
	if r.mirror != nil {
		r.mirror.releaseHeldDownlinks()
		r.repairOutages()
	}
	r.feedbackQueue = slices.DeleteFunc(r.feedbackQueue, func(u *uplink) bool {
		isDone := true
		if r.engine.callGuarded(func() { isDone = u.sendFeedback() }) {
			u.peer.disable()
		}
		return isDone
	})
	r.sendDueChecks()
	r.sendAnnouncements()
	r.schedulePacers()
	r.schedulePadding()
	r.output.flush(w)
	if r.mirror != nil {
		r.mirror.finishBatch()
	}
}

func (r *router) runMaintenance() {
	r.nextMaintenanceAt = r.now.Add(maintenanceInterval)
	r.beginReport()
	for _, p := range r.peers {
		if r.engine.callGuarded(p.runTimers) {
			p.disable()
		}
	}
	r.finishReport()
	r.updateLayerDemand()
	r.announceSpeakers()
	r.quality.update(r)
	r.closeSilenceReports()
	if r.mirror != nil {
		r.mirror.runMaintenance()
	}
}

// needsTimer reports whether a batch must run within rtpstream.FeedbackInterval even if nothing arrives.
func (r *router) needsTimer() bool {
	return r.isPacing || r.now.Before(r.tailProbesEndAt) || len(r.feedbackQueue)+len(r.announcementQueue)+len(r.replays)+len(r.outages) > 0 ||
		r.mirror.needsTimer()
}

// applyTable makes the room match next. Streams that did not change keep their state.
func (r *router) applyTable(next table.Table) {
	if r.table = next; len(next.Transports) == 0 {
		r.nextMaintenanceAt = r.now // The last report frees the room's share of the node.
	}
	r.reconcileSimulcasts(next)
	previousPeers := r.peers
	r.peers = make(map[peerKey]*peer, len(next.Transports))
	r.peersByUfrag = make(map[string]*peer, len(next.Transports))
	sources := make(map[*track]*uplink, len(r.tracks))
	var started *takeover
	for _, entry := range next.Transports {
		key := peerKey{entry.ID, entry.RemoteFingerprint}
		p := previousPeers[key]
		if p == nil {
			p = newPeer(r)
		}
		delete(previousPeers, key)
		r.peers[key] = p
		for credentials := range entry.ListCredentials {
			r.peersByUfrag[credentials.Ufrag] = p
		}
		if p.group = entry.Group; p.needsInheritance(&entry) {
			started = r.inheritTransport(started, p, &entry)
		}
		for _, uplink := range entry.Uplinks {
			p.session.ExpectInbound(uplink.Stream)
		}
		entry.Uplinks = p.bindings.resolveUplinks(entry.Uplinks)
		p.applyEntry(entry)
		for _, stream := range entry.Uplinks {
			if u := p.uplinks[stream.SSRC]; !stream.Muted && u.Stream() == stream.Stream {
				sources[u.track], u.isScreen = u, stream.Screen
			}
		}
	}
	for _, p := range previousPeers {
		p.close()
	}
	r.updateTracks(sources)
	r.applyActivation(next.Activation)
	if r.mirror != nil {
		r.mirror.applyTable()
	}
	if started != nil && len(started.peers) > 0 {
		started.finishInheritance()
	}
}

// updateTracks gives each track its source, and deletes the tracks to which no stream refers.
func (r *router) updateTracks(sources map[*track]*uplink) {
	for key, t := range r.tracks {
		t.setSource(sources[t])
		if t.uplinkCount == 0 && len(t.downlinks) == 0 && t.simulcast == nil {
			delete(r.tracks, key)
		}
	}
}

// getTrack returns the track of stream within group, which it creates if necessary.
func (r *router) getTrack(stream table.Stream, group uint32) *track {
	key := trackKey{stream.TrackID, stream.Codec, stream.Layer, group}
	if r.tracks[key] == nil {
		r.tracks[key] = &track{}
	}
	return r.tracks[key]
}
