package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// flow is a part of the log in which a session is subscribed to an unmuted track.
type flow struct {
	publisher *history.Session
	isVideo   bool
	// last is nil if the flow outlasts the run.
	first, last *logEntry
}

// collectFlows returns the flows of session by track id.
func (c *roomChecker) collectFlows(session *history.Session) map[string][]*flow {
	flows, open := map[string][]*flow{}, map[string]*flow{}
	for _, entry := range c.listEntries() {
		state, stillOpen := c.rosters[entry.Sequence], map[string]*flow{}
		own := state[session.Identity]
		for _, publisher := range state {
			if own.SessionID != getSessionID(session) || publisher.Identity == own.Identity {
				continue
			}
			for _, track := range publisher.Tracks {
				if track.Muted || own.AutoSubscribe == slices.Contains(own.Exceptions, track.ID) {
					continue
				}
				if open[track.ID] == nil {
					open[track.ID] = &flow{publisher: c.sessionsByID[publisher.SessionID], isVideo: track.Kind.IsVideo(), first: entry}
					flows[track.ID] = append(flows[track.ID], open[track.ID])
				}
				stillOpen[track.ID] = open[track.ID]
			}
		}
		for trackID, ended := range open {
			if stillOpen[trackID] == nil {
				ended.last = entry
			}
		}
		open = stillOpen
	}
	return flows
}

func (c *roomChecker) checkLocalMutes() {
	for trackID, writes := range c.Writes {
		for number, write := range writes {
			if write.IsMuted && !c.expect(PacketPrivacy, !write.IsAccepted, write.At, "the SDK sent packet %d of track %s, which its user had muted", number, trackID) {
				break
			}
		}
	}
}

// checkLocalLeave requires that a session neither sends nor receives from transitMargin after its call of Leave.
func (c *roomChecker) checkLocalLeave(session *history.Session) {
	if session.LeftAt == 0 {
		return
	}
	stoppedAt := session.LeftAt + transitMargin
	for trackID, runs := range session.Streams {
		last := runs[len(runs)-1].Last
		c.expect(PacketPrivacy, last.At <= stoppedAt, last.At, "%s received track %s after it had left at %v", session.Identity, trackID, session.LeftAt)
	}
	if own := c.rosters[c.findLastSequenceBefore(session.LeftAt)][session.Identity]; own.SessionID == getSessionID(session) {
		for _, track := range own.Tracks {
			isSent := slices.ContainsFunc(c.Writes[track.ID], func(write history.Write) bool { return write.IsAccepted && write.At > stoppedAt })
			c.expect(PacketPrivacy, !isSent, stoppedAt, "%s sent track %s after it had left at %v", session.Identity, track.ID, session.LeftAt)
		}
	}
}

func (c *roomChecker) checkStreams(session *history.Session) {
	c.expect(PacketIntegrity, session.CorruptPacketCount == 0, session.Join.Start, "%s received %d corrupt packets", session.Identity, session.CorruptPacketCount)
	c.result.Totals["duplicates that the SDK filtered"] += session.FilteredDuplicateCount
	c.result.Totals["changes of the sending link"] += len(session.Activations)
	flows := c.collectFlows(session)
	for trackID := range session.Streams {
		c.expect(PacketPrivacy, flows[trackID] != nil, session.Streams[trackID][0].First.At, "%s received track %s, which it never should have", session.Identity, trackID)
	}
	for trackID := range flows {
		s := stream{roomChecker: c, subscriber: session, trackID: trackID, flows: flows[trackID], writes: c.Writes[trackID]}
		s.runs = slices.SortedFunc(slices.Values(session.Streams[trackID]), func(a, b history.PacketRun) int { return a.First.Number - b.First.Number })
		if s.checkIntegrity() {
			s.checkPrivacy()
			s.checkDelivery()
			s.checkContinuity()
		}
	}
}

// stream is one track at one subscriber.
type stream struct {
	*roomChecker
	subscriber *history.Session
	trackID    string
	flows      []*flow
	writes     []history.Write
	// runs are sorted by number.
	runs []history.PacketRun
}

// findNumberAt returns the number of the first packet that was written at that time or later.
func (s stream) findNumberAt(at time.Duration) int {
	number, _ := slices.BinarySearchFunc(s.writes, at, func(write history.Write, at time.Duration) int { return cmp.Compare(write.At, at) })
	return number
}

func (s stream) checkIntegrity() bool {
	nextNumber := 0
	for _, run := range s.runs {
		s.result.Totals["received packets"] += run.Last.Number - run.First.Number + 1
		wasSent := run.Last.Number < len(s.writes) &&
			!slices.ContainsFunc(s.writes[run.First.Number:run.Last.Number+1], func(write history.Write) bool { return !write.IsAccepted })
		if !s.expect(PacketIntegrity, wasSent && run.First.Number >= nextNumber, run.First.At,
			"%s received packets of track %s twice, or that were not sent: %+v", s.subscriber.Identity, s.trackID, run) {
			return false
		}
		nextNumber = run.Last.Number + 1
	}
	return true
}

// checkPrivacy looks for packets that were written between two flows. After a confirmed moderation
// command there is no margin.
func (s stream) checkPrivacy() {
	s.forbidPackets(PacketPrivacy, 0, s.flows[0].first.requestedAt)
	for index, ended := range s.flows {
		if ended.last == nil {
			continue
		}
		reopenedAt := never
		if index+1 < len(s.flows) {
			reopenedAt = s.flows[index+1].first.requestedAt
		}
		if command := s.findCommand(ended.last); command != nil {
			s.forbidPackets(Moderation, command.End, reopenedAt)
		} else {
			s.forbidPackets(PacketPrivacy, ended.last.seenAt+transitMargin, reopenedAt)
		}
	}
}

// forbidPackets allows a packet that was written shortly before end only if it also arrived after end.
func (s stream) forbidPackets(promise Promise, start, end time.Duration) {
	s.result.CaseCounts[promise]++
	for _, run := range s.runs {
		number := max(run.First.Number, s.findNumberAt(start))
		if number > run.Last.Number {
			continue
		}
		writtenAt := s.writes[number].At
		delay := max(run.First.At-s.writes[run.First.Number].At, run.Last.At-s.writes[run.Last.Number].At)
		if run.Last.At < end || number == run.First.Number && run.First.At < end || writtenAt+delay+transitMargin < end {
			s.expect(promise, false, writtenAt, "%s received packets %d to %d of track %s through %s, written from %v after the track was forbidden",
				s.subscriber.Identity, number, run.Last.Number, s.trackID, run.Node, writtenAt-start)
			return
		}
	}
}

// checkDelivery requires every audio packet that was written outside an outage. Video may be paused,
// and then continues at a keyframe, so it must only deliver in each period of settleTimeout.
func (s stream) checkDelivery() {
	for _, current := range s.flows {
		if current.publisher == nil {
			continue
		}
		end := s.run.Quiet.End
		if current.last != nil {
			end = cmp.Or(current.last.requestedAt, current.last.seenAt)
		}
		// A leave stops the media at once, long before it commits if the store is down.
		end = min(end, cmp.Or(s.subscriber.LeftAt, never), cmp.Or(current.publisher.LeftAt, never))
		outages := append(s.listOutages(s.subscriber, current.publisher), s.listMoves()...)
		if current.isVideo {
			outages = append(outages, s.listPauses()...)
		}
		for _, period := range outages.listGaps(current.first.seenAt+settleTimeout, end-transitMargin) {
			s.requirePackets(PacketDelivery, current, period, settleTimeout)
		}
		for _, period := range s.listFailovers(s.subscriber, current.publisher) {
			// The standby has had transitMargin to negotiate the flow before the crash.
			isDue := current.first.seenAt < period.Start-settleTimeout-transitMargin && period.End <= end-transitMargin
			if isDue && (!current.isVideo || !s.listPauses().overlaps(period.Start, period.End)) {
				s.requirePackets(Failover, current, period, transitMargin)
			}
		}
	}
}

// requirePackets requires all audio that was written in period, and some video if period lasts minVideoDuration.
func (s stream) requirePackets(promise Promise, current *flow, period history.Interval, minVideoDuration time.Duration) {
	first, next := s.findNumberAt(period.Start), s.findNumberAt(period.End)
	receivedCount := 0
	for _, run := range s.runs {
		receivedCount += max(0, min(run.Last.Number+1, next)-max(run.First.Number, first))
	}
	isDelivered := receivedCount == next-first || current.isVideo && (receivedCount > 0 || period.End-period.Start < minVideoDuration)
	s.result.Totals["packets outside outages"] += next - first
	s.expect(promise, isDelivered, period.Start, "%s received %d of packets %d to %d of track %s of %s in %v, which has no outage",
		s.subscriber.Identity, receivedCount, first, next-1, s.trackID, current.publisher.Identity, period)
}

// listPauses returns when any link had announced a pause. The welcome of an owner ends all of them.
func (s stream) listPauses() (pauses intervals) {
	openIndexes := map[uint64]int{}
	for _, received := range s.subscriber.Received {
		paused, isWelcome := received.Value.Paused, received.Value.Welcome != nil
		for generation, index := range openIndexes {
			if paused != nil && generation == received.Generation || isWelcome && received.Value.Epoch != 0 {
				pauses[index].End = received.At + transitMargin
				delete(openIndexes, generation)
			}
		}
		if paused != nil && slices.Contains(paused.TrackIDs, s.trackID) {
			openIndexes[received.Generation] = len(pauses)
			pauses = append(pauses, history.Interval{Start: received.At - transitMargin, End: never})
		}
	}
	return pauses
}

// checkContinuity requires the RTP headers to advance across a gap as the packets did. The receiver
// can estimate the gap only from arrival times, so a change of the delay is tolerated.
func (s stream) checkContinuity() {
	// maxSkippedCount is the MAX_MISORDER of RFC 3550, appendix A.1.
	const maxSkippedCount = 100
	clockRate := time.Duration(history.GetClockRate(s.flows[0].isVideo))
	for index := 1; index < len(s.runs); index++ {
		before, after := s.runs[index-1].Last, s.runs[index].First
		expected := s.writes[after.Number].At - s.writes[before.Number].At
		elapsed := time.Duration(int32(after.RTPTimestamp-before.RTPTimestamp)) * time.Second / clockRate
		step := int(int16(after.RTPSequenceNumber - before.RTPSequenceNumber))
		isContinuous := (elapsed-expected).Abs() <= transitMargin+(after.At-before.At-expected).Abs() &&
			step > -maxSkippedCount && step <= after.Number-before.Number+maxSkippedCount
		if !s.expect(RTPContinuity, isContinuous, after.At, "track %s at %s advanced by %v and %d sequence numbers from %+v to %+v",
			s.trackID, s.subscriber.Identity, elapsed, step, before, after) {
			return
		}
	}
}
