package forward

import (
	"maps"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/quality"
)

// QualityHandler takes the ratings that are not good, by transport id. An activated room calls it once it has measured
// its transports, and then at each change. It must not block or modify ratings.
type QualityHandler func(ratings map[uint64]quality.Rating)

// SetQualityHandler replaces the room's handler. A room without one measures nothing.
func (r *Room) SetQualityHandler(handle QualityHandler) { r.qualityHandler.Store(&handle) }

// MeasurementHandler takes the measurements of the connected transports of an activated room, by id, every
// quality.SampleInterval. It must not block.
type MeasurementHandler func(measurements map[uint64]quality.Measurement)

// SetMeasurementHandler replaces the room's handler, which is called only in a room with a QualityHandler.
func (r *Room) SetMeasurementHandler(handle MeasurementHandler) { r.measurementHandler.Store(&handle) }

// qualityWarmUpCount is the number of samples before the first report. The first one discards the counts from before the
// activation, and a quality.Meter needs two more to find a transport that was already degraded at the previous node.
const qualityWarmUpCount = 3

// minWithheldBitrate is below the bitrate of any stream, and above the rounding error of their sum.
const minWithheldBitrate = 1000

// qualityMonitor rates the peers of one room.
type qualityMonitor struct {
	meters       map[*peer]quality.Meter
	reported     map[uint64]quality.Rating
	sampleCount  int
	nextSampleAt time.Time
}

// update runs with the router's timers.
func (m *qualityMonitor) update(r *router) {
	handle := r.room.qualityHandler.Load()
	if handle == nil || !r.isActivated() {
		*m = qualityMonitor{}
		return
	}
	if r.now.Before(m.nextSampleAt) {
		return
	}
	// The samples keep their phase, so that their number measures time.
	m.nextSampleAt, m.sampleCount = m.nextSampleAt.Add(quality.SampleInterval), m.sampleCount+1
	if m.nextSampleAt.Sub(r.now) < quality.SampleInterval/2 {
		m.nextSampleAt = r.now.Add(quality.SampleInterval)
	}
	maps.DeleteFunc(m.meters, func(p *peer, _ quality.Meter) bool { return p.isClosed })
	var ratings map[uint64]quality.Rating
	var measurements map[uint64]quality.Measurement
	handleMeasurements := r.room.measurementHandler.Load()
	if handleMeasurements != nil && m.sampleCount > 1 {
		measurements = make(map[uint64]quality.Measurement, len(r.peers))
	}
	for _, p := range r.peers {
		sample := p.takeQualitySample()
		rating := m.addSample(p, sample)
		if measurements != nil && p.isActive {
			measurements[p.entry.ID] = quality.Measurement{
				Sample: sample, Rating: rating, Limit: p.reportedLimit, IsTCP: p.address.tcp != nil, IsRelayed: p.address.getRelayURL() != "",
			}
		}
		if !rating.IsGood() {
			if ratings == nil {
				ratings = map[uint64]quality.Rating{}
			}
			ratings[p.entry.ID] = rating
		}
	}
	if measurements != nil {
		(*handleMeasurements)(measurements)
	}
	if m.sampleCount == qualityWarmUpCount || m.sampleCount > qualityWarmUpCount && !maps.Equal(ratings, m.reported) {
		m.reported = ratings
		(*handle)(ratings)
	}
}

// addSample stores only the meters that have seen a degraded sample, so a room of good links allocates nothing.
func (m *qualityMonitor) addSample(p *peer, sample quality.Sample) quality.Rating {
	if m.sampleCount == 1 {
		return quality.Rating{}
	}
	meter := m.meters[p]
	rating := meter.AddSample(sample)
	if meter == (quality.Meter{}) {
		delete(m.meters, p)
		return rating
	}
	if m.meters == nil {
		m.meters = map[*peer]quality.Meter{}
	}
	m.meters[p] = meter
	return rating
}

func (p *peer) takeQualitySample() quality.Sample {
	estimator := &p.session.Estimator
	sample := quality.Sample{
		RoundTripTime: p.session.RoundTripTime, LacksBandwidth: estimator.IsBelowDemand(), LacksNodeCapacity: p.shedding.withheldBitrate >= minWithheldBitrate,
	}
	sample.Downlink.LostCount, sample.Downlink.ReceivedCount = estimator.TakeLoss()
	for _, u := range p.uplinks {
		lostCount, receivedCount := u.TakeLoss()
		sample.Uplink.LostCount += lostCount
		sample.Uplink.ReceivedCount += receivedCount
	}
	for _, d := range p.downlinks {
		switch {
		case !d.Stream().IsVideo():
			sample.HasPausedAudio = sample.HasPausedAudio || d.isPaused
		case d.preference.Hidden:
		case d.isPaused:
			sample.VideoCount, sample.PausedCount = sample.VideoCount+1, sample.PausedCount+1
		case d.track.source != nil:
			sample.VideoCount++
		}
	}
	return sample
}
