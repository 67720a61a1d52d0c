package forward

import (
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// headerBytes is the size of a packet's IPv4, UDP, RTP and SRTP overhead on a downlink.
const headerBytes = 64

// DemandHandler takes the layers that subscribers need of the simulcast tracks of a transport, whenever they change.
// It must not block.
type DemandHandler func(transportID uint64, demand protocol.Layers)

// SetDemandHandler must precede the first table with a simulcast uplink.
func (r *Room) SetDemandHandler(handle DemandHandler) { r.demandHandler.Store(&handle) }

// simulcast is a published video with several spatial layers. Each layer is a track, and a downlink belongs to
// the one that it receives or waits for.
type simulcast struct {
	simulcastConfig
	// tracks is ordered by size. firstTrack is the one that the SDP lists first, which a single-layer uplink would feed.
	tracks     []*track
	firstTrack *track
	order      layers.Order
	monitor    layers.Monitor
	demand     layers.Demand
	omission   layers.Omission
}

type simulcastConfig struct {
	transportID uint64
	codec       codec.Codec
	layerCount  uint8
	isScreen    bool
	// canOmit is true for a publisher that names its layers by RID, as a browser does. The Go SDK follows only the count.
	canOmit bool
	group   uint32
}

// reconcileSimulcasts runs before the peers open the streams of next.
func (r *router) reconcileSimulcasts(next table.Table) {
	configs := map[string]simulcastConfig{}
	for index := range next.Transports {
		for _, entry := range next.Transports[index].Uplinks {
			if entry.LayerCount > 0 {
				configs[entry.TrackID] = simulcastConfig{next.Transports[index].ID, entry.Codec, entry.LayerCount, entry.Screen, entry.Label.RID != "", next.Transports[index].Group}
			}
		}
	}
	for trackID, s := range r.simulcasts {
		if configs[trackID] != s.simulcastConfig {
			s.close()
			delete(r.simulcasts, trackID)
		}
	}
	for trackID, config := range configs {
		if r.simulcasts[trackID] == nil {
			r.simulcasts[trackID] = r.openSimulcast(trackID, config)
		}
	}
}

func (r *router) openSimulcast(trackID string, config simulcastConfig) *simulcast {
	s := &simulcast{simulcastConfig: config, monitor: layers.NewMonitor(int(config.layerCount), config.isScreen)}
	for layer := range config.layerCount {
		t := r.getTrack(table.Stream{TrackID: trackID, Codec: config.codec, Layer: layer}, config.group)
		t.simulcast, t.layer, s.tracks = s, layer, append(s.tracks, t)
	}
	s.firstTrack = s.tracks[0]
	for _, d := range slices.Clone(s.firstTrack.downlinks) {
		d.selectFirstLayer()
		d.restartFromSource()
	}
	return s
}

// close leaves every downlink on firstTrack.
func (s *simulcast) close() {
	for _, t := range s.tracks {
		for _, d := range slices.Clone(t.downlinks) {
			d.SetTemporalLayer(layers.FullFrameRate)
			d.moveToTrack(s.firstTrack)
			d.restartFromSource()
		}
		t.simulcast = nil
	}
}

// findSource returns the uplink of any layer, or nil while the video is muted.
func (s *simulcast) findSource() *uplink {
	for _, t := range s.tracks {
		if t.source != nil {
			return t.source
		}
	}
	return nil
}

// receivePacket runs before u forwards packet, so that the downlinks that switch to it get it.
func (s *simulcast) receivePacket(u *uplink, packet rtpstream.Packet) {
	if !packet.HasData() {
		return
	}
	sample := layers.Sample{
		Level:     layers.Level{Spatial: u.track.layer, Temporal: packet.TemporalLayer},
		Timestamp: packet.Timestamp, ByteCount: headerBytes + len(packet.Payload), StartsKeyframe: packet.RandomAccess,
	}
	if packet.RandomAccess {
		sample.Height = s.codec.ReadSize(packet.Payload).Height
	}
	s.monitor.AddSample(u.peer.router.now, sample)
	if other, needsSwap := s.order.AddSample(u.peer.router.now, sample); needsSwap {
		s.swapLayers(u.track.layer, other)
	}
	if packet.RandomAccess && packet.Index == u.RandomAccessIndex() && packet.Index >= u.track.firstIndex {
		s.switchDownlinks(u, packet.Index)
	}
}

// swapLayers leaves every downlink on its source. The next allocation chooses among the new numbers.
func (s *simulcast) swapLayers(first, second uint8) {
	s.monitor.SwapLayers(first, second)
	s.tracks[first], s.tracks[second] = s.tracks[second], s.tracks[first]
	for layer, t := range s.tracks {
		t.layer = uint8(layer)
		for _, d := range t.downlinks {
			d.level.Spatial = t.layer
		}
	}
}

func (s *simulcast) switchDownlinks(u *uplink, keyframeIndex uint64) {
	for _, t := range s.tracks {
		// A downlink that moves is removed from t.downlinks.
		for index := len(t.downlinks) - 1; index >= 0 && t != u.track; index-- {
			if d := t.downlinks[index]; d.canSend() && d.acceptsLayer(u.track.layer) {
				d.switchSource(u, keyframeIndex)
			}
		}
	}
}

// acceptsLayer reports whether d switches on a keyframe of another layer. Besides its target's, it takes any that is an
// improvement and that it has the bandwidth for, such as the first of a layer that its publisher has just started.
func (d *downlink) acceptsLayer(layer uint8) bool {
	largest := min(d.demand, layers.FindLargestUseful(d.track.simulcast.monitor.Layers, d.preference.MaxHeight))
	return layer == d.level.Spatial || layer <= largest && (layer > d.track.layer || d.IsWaiting())
}

func (d *downlink) switchSource(next *uplink, keyframeIndex uint64) {
	var previousClock rtpstream.ClockReference
	if previous := d.track.source; previous != nil && !d.IsWaiting() {
		previousClock = previous.ClockReference()
	}
	d.moveToTrack(next.track)
	d.isReplaying = false
	d.endPinning()
	d.SwitchSource(keyframeIndex, previousClock, next.ClockReference())
	if next.track.layer > d.level.Spatial {
		d.level = layers.Level{Spatial: next.track.layer, Temporal: layers.FullFrameRate}
	}
	d.applyTemporalLayer()
	d.peer.engine.incrementCounter(layerSwitches)
}

// moveToTrack must be followed by a restart of d.
func (d *downlink) moveToTrack(next *track) {
	if d.track != next {
		d.track.downlinks = slices.DeleteFunc(d.track.downlinks, func(other *downlink) bool { return other == d })
		d.track, next.downlinks = next, append(next.downlinks, d)
	}
}

// selectFirstLayer must be followed by a restart of d. On a limited link, d starts on the smallest layer.
func (d *downlink) selectFirstLayer() {
	if d.track.simulcast == nil {
		return
	}
	streams := []layers.Stream{{Layers: d.track.simulcast.monitor.Layers, Preference: d.preference}}
	if d.peer.session.Estimator.IsLimited() {
		layers.Allocate(0, 0, streams)
	} else {
		layers.Allocate(math.Inf(1), 0, streams)
	}
	d.level, d.demand = streams[0].Level, streams[0].Demand
	d.moveToTrack(d.track.simulcast.tracks[d.level.Spatial])
	d.EnableLayers()
	d.applyTemporalLayer()
}

// setLevel keeps d on its layer until a keyframe of the new one arrives, unless it sends nothing anyway.
func (d *downlink) setLevel(level layers.Level, demand uint8) {
	if level != d.level {
		d.endPinning()
	}
	d.level, d.demand = level, demand
	switch target := d.track.simulcast.tracks[level.Spatial]; {
	case target == d.track:
	case d.IsWaiting():
		d.moveToTrack(target)
		d.restartFromSource()
	case d.canSend() && target.source != nil && !target.source.IsAwaitingKeyframe() && d.keyframeBudget.AllowRequest(d.peer.router.now):
		target.requestKeyframe()
	}
	d.applyTemporalLayer()
}

// applyTemporalLayer halves the frame rate of a layer that d is about to leave for a smaller one.
func (d *downlink) applyTemporalLayer() {
	switch layer := d.track.layer; {
	case layer == d.level.Spatial:
		d.requestTemporalLayer(d.level.Temporal)
	case layer > d.level.Spatial && d.demand < layer && d.peer.session.Estimator.IsLimited():
		d.requestTemporalLayer(layers.FullFrameRate - 1)
	default:
		d.requestTemporalLayer(layers.FullFrameRate)
	}
}

// isStalled reports whether t is a layer that its publisher has stopped. A keyframe request for it would make a
// browser send keyframes on the other layers.
func (t *track) isStalled() bool { return t.simulcast != nil && t.simulcast.monitor.IsStalled(t.layer) }

// updateLayerDemand runs after the peers' allocations.
func (r *router) updateLayerDemand() {
	var changedTransportIDs []uint64
	for _, s := range r.simulcasts {
		if s.findSource() == nil || !s.monitor.HasStarted() {
			continue
		}
		s.monitor.AdvanceTime(r.now)
		hasNewCount, hasNewOmission := s.demand.UpdateCount(r.now, s.findNeededLayer(), s.monitor.Layers), s.updateOmission(r.now)
		if (hasNewCount || hasNewOmission) && !slices.Contains(changedTransportIDs, s.transportID) {
			changedTransportIDs = append(changedTransportIDs, s.transportID)
		}
	}
	for _, transportID := range changedTransportIDs {
		r.announceLayerDemand(transportID)
	}
}

func (s *simulcast) findNeededLayer() (layer uint8) {
	for _, t := range s.tracks {
		for _, d := range t.downlinks {
			if d.peer.isActive && !d.isPaused {
				layer = max(layer, d.demand, t.layer)
			}
		}
	}
	return layer
}

// updateOmission keeps every layer for a limited link, which may need a smaller one at any time. It also keeps a camera's
// smallest layer: with only one active layer, Chromium adapts that layer's resolution instead of stopping it.
func (s *simulcast) updateOmission(now time.Time) (hasChanged bool) {
	if !s.canOmit {
		return false
	}
	needed, largestUsed := layers.Set(0), uint8(0)
	if !s.isScreen {
		needed = 1
	}
	for _, t := range s.tracks {
		for _, d := range t.downlinks {
			if d.peer.isActive && !d.preference.Hidden && d.peer.session.Estimator.IsLimited() {
				needed = layers.AllLayers
			} else if d.peer.isActive && !d.isPaused {
				needed, largestUsed = needed|1<<t.layer|1<<d.level.Spatial|1<<d.demand, max(largestUsed, t.layer)
			}
		}
	}
	hasChanged = s.omission.Update(now, needed, largestUsed, s.monitor.Layers)
	s.monitor.SetOmitted(now, s.omission.GetOmitted())
	return hasChanged
}

func (r *router) announceLayerDemand(transportID uint64) {
	demand := protocol.Layers{Counts: map[string]int{}, Omitted: map[string]uint8{}}
	for trackID, s := range r.simulcasts {
		if count := s.demand.GetCount(); s.transportID == transportID && count > 0 {
			if demand.Counts[trackID] = count; s.omission.GetOmitted() != 0 {
				demand.Omitted[trackID] = uint8(s.omission.GetOmitted())
			}
		}
	}
	if handle := r.room.demandHandler.Load(); handle != nil {
		(*handle)(transportID, demand)
	}
}
