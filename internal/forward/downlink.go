package forward

import (
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// maxBackfillCount bounds the cached packets that follow a late first packet. The subscriber can NACK the rest.
const maxBackfillCount = 64

// maxCachedKeyframeAge bounds the age of the keyframe from which a resumed downlink starts.
const maxCachedKeyframeAge = time.Second

// downlink is a stream to a subscriber.
type downlink struct {
	peer  *peer
	track *track
	// grant is nil unless the transport may move. steadyStream is its stream while a packet needs only ExtendRun.
	grant        *grantedStream
	steadyStream *mirror.Stream
	// isPaused withholds a stream that is hidden, or for which the subscriber's link or this node has no capacity.
	isPaused bool
	// mayStartFromCache holds for the first downlinks of a resumed transport, until they can send.
	mayStartFromCache bool
	// isStartLimited holds for a reopened downlink until keyframeBudget has allowed it a request.
	isStartLimited bool
	// isReplaying withholds the source packets from replayIndex on, which a replay sends.
	isReplaying bool
	preference  table.Preference
	// level and demand are as in layers.Stream. The downlink reaches level at a keyframe.
	level  layers.Level
	demand uint8
	// Sender is not a pointer, which saves a cache miss per packet.
	rtpstream.Sender
	keyframeBudget rtpstream.KeyframeBudget
	replayIndex    uint64
}

func (p *peer) reconcileDownlinks(streams []table.Stream) {
	if !slices.Equal(p.entry.Downlinks, streams) {
		rtpstream.ReconcileStreams(p.downlinks, streams, p.openDownlink, p.closeDownlink)
	}
}

func (p *peer) openDownlink(stream table.Stream) *downlink {
	d := &downlink{peer: p, track: p.router.getTrack(stream, p.group)}
	if p.mirror == nil {
		d.Sender = *p.session.OpenSender(stream)
	} else {
		g := p.mirror.getGrant(stream.SSRC)
		d.Sender = g.newSender(stream)
		g.attachDownlink(d)
	}
	d.mayStartFromCache = p.isResuming && stream.IsVideo()
	d.track.downlinks = append(d.track.downlinks, d)
	d.restoreKeyframeBudget()
	if stream.IsVideo() {
		d.preference = p.entry.Preferences.GetPreference(stream.TrackID)
		d.isPaused = d.preference.Hidden
		d.selectFirstLayer()
	}
	d.restartFromSource()
	return d
}

func (p *peer) closeDownlink(d *downlink) {
	d.track.downlinks = slices.DeleteFunc(d.track.downlinks, func(other *downlink) bool { return other == d })
	d.isReplaying = false
	d.saveKeyframeBudget()
	if p.pacer != nil {
		p.pacer.RemoveStream(&d.Sender)
	}
	if d.grant != nil {
		d.grant.detachDownlink()
	} else {
		p.session.CloseSender(&d.Sender)
	}
}

func (d *downlink) canSend() bool { return d.peer.isActive && !d.isPaused && d.peer.router.isPermitted }

// restartFromSource makes d continue at the source's next random access point. Packets that the source
// received earlier, for example while it was muted, are never sent.
func (d *downlink) restartFromSource() {
	d.trimPacedPackets()
	d.endPinning()
	useCache := d.mayStartFromCache
	d.mayStartFromCache, d.isReplaying = useCache && !d.peer.isActive, false
	if d.track.source == nil {
		return
	}
	if d.track.source.isResending {
		d.Restart(math.MaxUint64)
		return
	}
	d.Restart(d.track.source.NextIndex())
	if d.canSend() && (!useCache || !d.startFromCache()) {
		d.requestStartKeyframe()
	}
}

// startFromCache sends the source's last keyframe and what has followed it, if that is recent. After a
// takeover, one keyframe thus serves all subscribers, however far apart their answers arrive.
func (d *downlink) startFromCache() (started bool) {
	source := d.track.source
	index := source.RandomAccessIndex()
	first, found := source.cache.FindRecent(d.peer.router.now, index, maxCachedKeyframeAge)
	if !found || !first.RandomAccess || index < d.track.firstIndex || source.NextIndex()-index > maxBackfillCount {
		return false
	}
	d.Restart(index)
	d.backfillPackets(index, maxBackfillCount)
	return true
}

// forwardPacket sends a packet that the track's source just received.
func (d *downlink) forwardPacket(source rtpstream.Packet) {
	if d.isReplaying && source.Index >= d.replayIndex {
		return
	}
	wasWaiting := d.IsWaiting()
	packet, ok := d.Rewrite(d.peer.router.now, source)
	if !ok {
		if d.IsWaiting() && !d.track.source.isResending {
			d.requestStartKeyframe()
		}
		return
	}
	d.repeatPreviousAudio(packet)
	d.protectResentPacket(&packet)
	if d.maySend(&source, &packet) {
		d.peer.queueRTP(&d.Sender, packet)
	}
	if wasWaiting {
		d.backfillPackets(source.Index+1, maxBackfillCount)
	}
}

// backfillPackets sends up to maxCount source packets from firstIndex on, which arrived before the stream started.
func (d *downlink) backfillPackets(firstIndex, maxCount uint64) {
	now, u := d.peer.router.now, d.track.source
	for index := firstIndex; index < min(u.NextIndex(), firstIndex+maxCount); index++ {
		if source, found := u.cache.Find(now, index); found {
			if packet, ok := d.Rewrite(now, source); ok && d.maySend(&source, &packet) {
				d.queueCachedPacket(packet)
				u.extendRetention()
			}
		}
	}
}

func (d *downlink) retransmitPacket(sequenceNumber uint16, isSpeculative bool) {
	p := d.peer
	if d.track.source == nil || !p.router.isPermitted || !d.Stream().IsVideo() && p.session.Estimator.IsQueueing() {
		return
	}
	if !d.allowsRepair() || d.repairFromPacer(sequenceNumber) {
		return
	}
	if packet, ok := d.Retransmit(p.router.now, sequenceNumber, &d.track.source.cache, &p.session.RetransmissionBudget); ok && d.mayRepeat(packet.Index) {
		if p.countRetransmission(); d.grant != nil {
			d.recordRepair(sequenceNumber)
		}
		packet.IsSpeculative = isSpeculative
		d.queueCachedPacket(packet)
	} else if !ok && !isSpeculative && d.track.source.outage != nil {
		d.fetchPacket(sequenceNumber)
	}
}

// queueCachedPacket takes a packet that the grant has allowed. It drops a copy that the subscriber does not expect.
func (d *downlink) queueCachedPacket(packet rtpstream.Packet) {
	if !packet.ID.IsCopy() || d.peer.mergesCopy(packet.ID) || d.peer.entry.UsesAudioCopies {
		d.peer.queueRTP(&d.Sender, d.peer.router.worker.retainPacket(packet))
	}
}
