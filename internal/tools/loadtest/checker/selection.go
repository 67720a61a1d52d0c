package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxNegotiatedCount bounds the tracks toward a client of a large room: the selected audio, and each selected video with
// its publisher's muted microphone.
const maxNegotiatedCount = protocol.MaxSelectedAudio + 2*protocol.MaxSelectedVideo

// trackSelection is an announcement of the only tracks that a client of a large room receives.
type trackSelection struct {
	protocol.Selection
	record *history.Record
	period interval
}

// listTrackSelections returns those of the link that served c, in order. A welcome ends one, unless a pause follows it at once.
func (c *client) listTrackSelections() (selections []trackSelection) {
	for index, record := range c.pauseRecords {
		paused, later := record.Received.Paused, c.pauseRecords[index+1:]
		if paused == nil && len(later) > 0 && later[0].Received.Paused != nil && later[0].Time-record.Time < observationMargin {
			continue
		}
		if last := len(selections) - 1; last >= 0 && selections[last].period.end == never {
			selections[last].period.end = record.Time
		}
		if paused != nil && !paused.Selection.IsZero() {
			selections = append(selections, trackSelection{paused.Selection, record, interval{record.Time, never}})
		}
	}
	return selections
}

func (s trackSelection) getTrackIDs(isVideo bool) []string {
	if isVideo {
		return s.Video
	}
	return s.Audio
}

// applyTrackSelections divides each subscription of s at the periods in which it was not selected. The other checks thus
// treat a change of the selection as one of the subscription. The first part is empty if it was not selected at first.
func (s *stream) applyTrackSelections(selections []trackSelection) {
	for _, selected := range selections {
		if trackIDs := selected.getTrackIDs(s.track.isVideo); len(trackIDs) > 0 && !slices.Contains(trackIDs, s.track.id) {
			s.excluded = append(s.excluded, selected.period)
		}
	}
	if s.excluded = mergeIntervals(s.excluded...); len(s.excluded) == 0 {
		return
	}
	var divided []subscription
	for _, whole := range s.subscriptions {
		start, parts := whole.active.start, whole.active.subtract(s.excluded)
		if len(parts) == 0 || parts[0].start > start {
			parts = slices.Insert(parts, 0, interval{start, min(start, whole.active.end)})
		}
		for _, whole.active = range parts {
			divided = append(divided, whole)
		}
	}
	s.subscriptions = divided
}

// findSettledExclusions returns s.excluded without the first observationMargin of each period, as after a subscription's end.
func (s *stream) findSettledExclusions() (settled intervalSet) {
	for _, period := range s.excluded {
		if period.duration() > observationMargin {
			settled = append(settled, interval{period.start + observationMargin, period.end})
		}
	}
	return settled
}

// checkTrackSelections requires a large room, and that each list is full of tracks that c could receive.
func (k *viewChecker) checkTrackSelections(c *client) {
	for _, selected := range c.trackSelections {
		k.findings.countCase(checkPackets)
		if problem := k.describeSelectionProblem(c, selected); problem != "" {
			k.findings.reportViolation(checkPackets, c, evidence{selected.record}, "the selection of tracks %s", problem)
			return
		}
	}
}

func (k *viewChecker) describeSelectionProblem(c *client, selected trackSelection) string {
	switch audioCount, videoCount := len(selected.Audio), len(selected.Video); {
	case len(k.room.clients) <= protocol.MaxSmallRoomSize:
		return fmt.Sprintf("is for a room of only %d", len(k.room.clients))
	case audioCount != 0 && audioCount != protocol.MaxSelectedAudio, videoCount != 0 && videoCount != protocol.MaxSelectedVideo:
		return fmt.Sprintf("has %d audio and %d video tracks, expected %d and %d, or none", audioCount, videoCount, protocol.MaxSelectedAudio, protocol.MaxSelectedVideo)
	}
	for _, trackID := range slices.Concat(selected.Audio, selected.Video) {
		var subscribed []interval
		if s := c.streams[trackID]; s != nil {
			for _, subscription := range s.subscriptions {
				subscribed = append(subscribed, interval{subscription.start.requested, subscription.end.seen})
			}
		}
		if unused := selected.period.intersect(c.getLifetime()).subtract(mergeIntervals(subscribed...), c.outages); unused.reachesSettleTimeout() {
			return fmt.Sprintf("has track %s for %v in which that was muted or not subscribed", trackID, unused.sumDurations())
		}
	}
	return ""
}

// isLargeFor reports whether identity receives only a selection of its subscriptions.
func (r roster) isLargeFor(identity string) bool {
	visibleCount := 0
	for _, participant := range r {
		if !participant.Kind.IsHidden() {
			visibleCount++
		}
	}
	return visibleCount > protocol.MaxSmallRoomSize && r[identity] != nil && r[identity].Kind != protocol.ParticipantRecorder
}

// describeSelectedMismatch is describeTrackMismatch for a large room. A description must have every unmuted subscription
// that some selection of the quiet period includes, and may have a bounded number of other subscriptions.
func (k *viewChecker) describeSelectedMismatch(c *client, descriptions []description, state roster, expected [sideCount][]string) (mismatch string) {
	for _, selected := range c.listSelectionsIn(k.room.quiet) {
		var required []string
		for _, publisher := range state {
			for _, track := range publisher.Tracks {
				if _, isSubscribed := slices.BinarySearch(expected[serverSide], track.ID); isSubscribed && !track.Muted && !selected.Excludes(track) {
					required = append(required, track.ID)
				}
			}
		}
		for _, candidate := range descriptions {
			received := candidate.tracks[serverSide]
			missing := append(subtractIDs(required, received), subtractIDs(expected[clientSide], candidate.tracks[clientSide])...)
			unexpected := append(subtractIDs(received, expected[serverSide]), subtractIDs(candidate.tracks[clientSide], expected[clientSide])...)
			if len(missing)+len(unexpected) == 0 && len(received) <= maxNegotiatedCount {
				return ""
			}
			mismatch = fmt.Sprintf("negotiated media has %d of at most %d received tracks: missing %v, unexpected %v", len(received), maxNegotiatedCount, missing, unexpected)
		}
	}
	return mismatch
}

// listSelectionsIn includes the zero selection if there was none during a part of period.
func (c *client) listSelectionsIn(period interval) (selections []protocol.Selection) {
	var covered time.Duration
	for _, selected := range c.listTrackSelections() {
		if selected.period.overlaps(period) {
			selections, covered = append(selections, selected.Selection), covered+selected.period.intersect(period).duration()
		}
	}
	if covered < period.duration() || len(selections) == 0 {
		selections = append(selections, protocol.Selection{})
	}
	return selections
}

// listUnmuteTimes returns the times from a publisher's unmute call until the first packet of its microphone at c, where
// that was subscribed and selected, and neither end had an outage.
func (c *client) listUnmuteTimes() (samples []time.Duration) {
	for _, s := range c.streams {
		for index, subscription := range s.subscriptions {
			// A run of packets continues across a short mute, so the history has no time for the first packet after it.
			start := subscription.start
			followsSilence := index == 0 || start.requested-s.subscriptions[index-1].end.seen > history.MaxPacketGap
			if s.track.isVideo || !followsSilence || start.client != s.track.publisher || start.requested == 0 || start.sequence == s.track.created.sequence {
				continue
			}
			waiting := interval{start.requested, s.findUsableMedia(subscription, recovery{})}
			isSelected := s.excluded.intersect(waiting).sumDurations() < observationMargin
			if waiting.end < subscription.end.seen && isSelected && c.getLifetime().contains(waiting) && !c.outages.overlaps(waiting) && !s.track.publisher.outages.overlaps(waiting) {
				samples = append(samples, waiting.duration())
			}
		}
	}
	return samples
}
