package checker

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	// Video is frozen if the time between two frames exceeds both freezeFrameCount mean frame intervals
	// and one such interval plus freezeMargin, as for freezeCount in a browser's WebRTC statistics.
	freezeFrameCount = 3
	freezeMargin     = 150 * time.Millisecond
	// jitterBufferDelay is how much later than the delay of its links an audio packet can still be played.
	jitterBufferDelay = 200 * time.Millisecond
)

// Playout is what the participants would have seen and heard in the measured phase.
type Playout struct {
	// Presence is the sum of the participants' times in their rooms.
	Presence time.Duration
	// FrozenVideo and MissingAudio are sums over the streams. They include outages and pauses.
	FrozenVideo, MissingAudio time.Duration
	// PinnedLayers covers the pinned cameras, and Layers all other simulcast video. PinnedPresence is the part of
	// Presence of the participants that pin one.
	Layers, PinnedLayers LayerTimes
	PinnedPresence       time.Duration
}

func (p *Playout) add(other Playout) {
	p.Presence += other.Presence
	p.FrozenVideo += other.FrozenVideo
	p.MissingAudio += other.MissingAudio
	p.PinnedPresence += other.PinnedPresence
	p.Layers.add(other.Layers)
	p.PinnedLayers.add(other.PinnedLayers)
}

func (k *meter) measurePlayout(c *client) Playout {
	playout := Playout{Presence: max(c.getLifetime().intersect(k.room.measured).duration(), 0)}
	if c.PinnedIdentity != "" {
		playout.PinnedPresence = playout.Presence
	}
	for _, s := range c.streams {
		if publisher := s.track.publisher; publisher != nil && publisher.Identity == c.PinnedIdentity {
			playout.PinnedLayers.add(k.measureLayers(s))
		} else {
			playout.Layers.add(k.measureLayers(s))
		}
		switch due := s.findPlayoutPeriods().intersect(k.room.measured); {
		case len(due) == 0:
		case s.track.isVideo:
			playout.FrozenVideo += s.findFreezes().intersect(due...).sumDurations()
		default:
			playout.MissingAudio += s.findMissingAudio().intersect(due...).sumDurations()
		}
	}
	return playout
}

// findPlayoutPeriods returns when s should have played. Each subscription counts from its first usable
// media, or from the time by which that was overdue. The join and publish times cover the wait before it.
func (s *stream) findPlayoutPeriods() intervalSet {
	var periods []interval
	for _, subscription := range s.subscriptions {
		active, transit := subscription.active, s.getTransitTime()
		started := min(s.findUsableMedia(subscription, recovery{}), active.start+observationMargin+transit)
		periods = append(periods, interval{max(started, active.start), active.end - transit})
	}
	return s.track.sending.intersect(periods...)
}

// findFreezes returns the arrival times between which a video stream was frozen.
func (s *stream) findFreezes() (freezes intervalSet) {
	frameInterval := s.track.computeFrameInterval()
	for _, period := range (interval{0, never}).subtract(s.findDecodingPeriods()) {
		if period.duration() > max(freezeFrameCount*frameInterval, frameInterval+freezeMargin) {
			freezes = append(freezes, period)
		}
	}
	return freezes
}

// findDecodingPeriods returns when a decoder could have consumed packets. It needs every packet back
// to a complete keyframe.
func (s *stream) findDecodingPeriods() intervalSet {
	var periods []interval
	decodable, nextNumber := never, uint64(0)
	for i, record := range s.runs {
		run := record.Packets
		if run.First > nextNumber || i > 0 && isUndecodableSwitch(s.runs[i-1].Packets, run) {
			decodable = never
		}
		if run.KeyframeArrival != 0 {
			decodable = min(decodable, run.KeyframeArrival)
		}
		if decodable != never {
			periods = append(periods, interval{max(decodable, run.FirstArrival), max(decodable, run.LastArrival)})
		}
		decodable, nextNumber = max(decodable, run.LastArrival), max(nextNumber, run.Last+1)
	}
	return mergeIntervals(periods...)
}

// findMissingAudio returns the send times of the packets that never arrived, or arrived too late to be played.
func (s *stream) findMissingAudio() intervalSet {
	var periods []interval
	for _, missing := range s.listGaps() {
		// missing.sent starts with the packet before the gap, which was played.
		packetDuration := time.Duration(float64(missing.sent.duration()) / (float64(missing.last-missing.first) + 2))
		periods = append(periods, interval{missing.sent.start + packetDuration, missing.sent.end})
	}
	maxDelay := (s.subscriber.RTT+s.track.publisher.RTT)/2 + jitterBufferDelay
	packetDuration := s.track.computeFrameInterval()
	for _, record := range s.runs {
		if late, found := findLatePackets(record.Packets, maxDelay, packetDuration); found {
			periods = append(periods, late)
		}
	}
	return mergeIntervals(periods...)
}

// findLatePackets returns the send times in run whose delay exceeded maxDelay. Only the delays at its ends
// are recorded, so it assumes that a backlog arrives at once and that a queue grows at a constant rate.
func findLatePackets(run *history.PacketRun, maxDelay, packetDuration time.Duration) (late interval, found bool) {
	firstExcess, lastExcess := run.FirstArrival-run.FirstSent-maxDelay, run.LastArrival-run.LastSent-maxDelay
	late = interval{run.FirstSent, run.LastSent + packetDuration}
	if lastExcess <= 0 {
		late.end = run.FirstSent + firstExcess
	} else if firstExcess <= 0 {
		late.start += time.Duration(float64(run.LastSent-run.FirstSent) * float64(-firstExcess) / float64(lastExcess-firstExcess))
	}
	return late, late.duration() > 0
}
