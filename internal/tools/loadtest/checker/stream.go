package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// track is one published track and the packets that its publisher generated.
type track struct {
	id string
	// sentRuns are ordered by number, and sending is the time that they cover without a mute by the user.
	sentRuns []*history.PacketRun
	sending  intervalSet
	// muted is when the publisher wrote packets although its user had muted the track.
	muted intervalSet

	// replayLog sets these. log is nil if the track was never in a roster, and publisher is nil if no
	// client holds its session.
	log              *eventLog
	publisher        *client
	isVideo          bool
	created, removed commit
}

func (r *room) getTrack(id string) *track {
	if r.tracks[id] == nil {
		r.tracks[id] = &track{id: id, removed: noCommit}
	}
	return r.tracks[id]
}

func (t *track) addSentRun(run *history.PacketRun) error {
	if count := len(t.sentRuns); count > 0 && run.First != t.sentRuns[count-1].Last+1 {
		return fmt.Errorf("track %s sent number %d after %d", t.id, run.First, t.sentRuns[count-1].Last)
	}
	t.sentRuns = append(t.sentRuns, run)
	if run.IsMuted {
		t.muted = mergeIntervals(append(t.muted, interval{run.FirstSent, run.LastSent})...)
		return nil
	}
	if last := len(t.sending) - 1; last >= 0 && run.FirstSent-t.sending[last].end <= history.MaxPacketGap {
		t.sending[last].end = run.LastSent
	} else {
		t.sending = append(t.sending, interval{run.FirstSent, run.LastSent})
	}
	return nil
}

// listSentRuns returns the sent runs that have a number from first to last.
func (t *track) listSentRuns(first, last uint64) []*history.PacketRun {
	start, _ := slices.BinarySearchFunc(t.sentRuns, first, func(run *history.PacketRun, number uint64) int { return cmp.Compare(run.Last, number) })
	end := start
	for end < len(t.sentRuns) && t.sentRuns[end].First <= last {
		end++
	}
	return t.sentRuns[start:end]
}

// hasSent reports whether the publisher generated number in a run that includes the send time.
func (t *track) hasSent(number uint64, sent history.Time) bool {
	runs := t.listSentRuns(number, number)
	return len(runs) > 0 && runs[0].FirstSent <= sent && sent <= runs[0].LastSent
}

// findNextSend returns the send time of the first packet from since on. Within a run it is an upper bound.
func (t *track) findNextSend(since history.Time) history.Time {
	index := slices.IndexFunc(t.sentRuns, func(run *history.PacketRun) bool { return run.LastSent >= since })
	if index >= 0 && t.sentRuns[index].FirstSent >= since {
		return t.sentRuns[index].FirstSent
	}
	return since + history.MaxPacketGap
}

// computeFrameInterval returns the mean time between frames while the track was sending.
func (t *track) computeFrameInterval() time.Duration {
	intervalCount := -len(t.sending)
	for _, run := range t.sentRuns {
		intervalCount += int(run.FrameCount)
	}
	if intervalCount <= 0 {
		return 0
	}
	return t.sending.sumDurations() / time.Duration(intervalCount)
}

// stream is one track as one subscriber receives it.
type stream struct {
	// runs are the records of the received runs. resolveStreams orders them by number.
	runs          []*history.Record
	subscriptions []subscription
	// requests are the subscriber's requests to subscribe and unsubscribe, in order.
	requests []*request

	// resolveStreams sets these.
	track      *track
	subscriber *client
	// pauses are the announced periods in which the node withheld the stream.
	pauses intervalSet
	// excluded are the periods in which the subscriber's selection lacked the track. No subscription is active then.
	excluded intervalSet
	// declined is when an SDK dropped the stream for its user, whatever the room's state was. withheld adds the time in
	// which the subscriber had no owner from which to learn of the stream.
	declined, withheld intervalSet
}

// subscription is a part of the log in which the track is live, unmuted and subscribed.
type subscription struct {
	start, end commit
	// active is when it certainly was in effect and both clients were in the room.
	active interval
}

// gap is a range of numbers that were sent and never delivered. previous and next are the received
// runs around it, or nil.
type gap struct {
	first, last    uint64
	previous, next *history.Record
	// sent includes the send times of the missing packets, and dropped the times of their loss.
	sent, dropped interval
}

func (c *client) getStream(trackID string) *stream {
	if c.streams[trackID] == nil {
		c.streams[trackID] = &stream{}
	}
	return c.streams[trackID]
}

func (c *client) listStreams() []*stream {
	return slices.SortedFunc(maps.Values(c.streams), func(a, b *stream) int { return cmp.Compare(a.track.id, b.track.id) })
}

func (s *stream) isSubscribed() bool {
	return len(s.subscriptions) > 0 && s.subscriptions[len(s.subscriptions)-1].end == noCommit
}

func (s *stream) startSubscription(start commit) {
	if !s.isSubscribed() {
		s.subscriptions = append(s.subscriptions, subscription{start: start, end: noCommit})
	}
}

func (s *stream) endSubscription(end commit) {
	if s.isSubscribed() {
		s.subscriptions[len(s.subscriptions)-1].end = end
	}
}

// resolveStreams completes the streams of c after the logs have been replayed.
func (r *room) resolveStreams(c *client) (videoPauseCount int) {
	for _, q := range c.listRequests() {
		if s := c.streams[q.TrackID]; s != nil && (q.Action == protocol.ActionSubscribe || q.Action == protocol.ActionUnsubscribe) {
			s.requests = append(s.requests, q)
		}
	}
	c.trackSelections = c.listTrackSelections()
	for trackID, s := range c.streams {
		s.track, s.subscriber = r.getTrack(trackID), c
		slices.SortStableFunc(s.runs, func(a, b *history.Record) int { return cmp.Compare(a.Packets.First, b.Packets.First) })
		if s.track.isVideo {
			s.pauses = c.findPauses(trackID)
			videoPauseCount += len(s.pauses)
		}
		if s.track.publisher == nil {
			s.subscriptions = nil // a client that never got its welcome has no transport
		}
		for i, subscription := range s.subscriptions {
			committed := interval{subscription.start.seen, cmp.Or(subscription.end.requested, subscription.end.seen)}
			s.subscriptions[i].active = committed.intersect(c.getLifetime()).intersect(s.track.publisher.getLifetime())
		}
		s.declined = s.findDeclinedPeriods()
		s.withheld = s.findWithheldPeriods()
		s.applyTrackSelections(c.trackSelections)
	}
	c.resolveAudioPauses()
	return videoPauseCount
}

// findConnectedPeriods returns the parts of period in which the stream was neither paused nor withheld, and neither end had an outage.
func (s *stream) findConnectedPeriods(period interval) intervalSet {
	return period.subtract(s.subscriber.mediaOutages, s.track.publisher.mediaOutages, s.pauses, s.withheld)
}

// listGaps returns the gaps in number order.
func (s *stream) listGaps() []gap {
	sentRuns := s.track.sentRuns
	if len(sentRuns) == 0 {
		return nil
	}
	var gaps []gap
	var previous *history.Record
	expected, since := sentRuns[0].First, sentRuns[0].FirstSent
	for _, record := range s.runs {
		run := record.Packets
		if run.First > expected {
			gaps = append(gaps, gap{expected, run.First - 1, previous, record, interval{since, run.FirstSent}, interval{since, run.FirstArrival}})
		}
		if run.Last >= expected {
			previous, expected, since = record, run.Last+1, run.LastSent
		}
	}
	if final := sentRuns[len(sentRuns)-1]; final.Last >= expected {
		gaps = append(gaps, gap{expected, final.Last, previous, nil, interval{since, final.LastSent}, interval{since, never}})
	}
	return gaps
}
