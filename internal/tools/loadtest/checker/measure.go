package checker

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// UnaffectedAckWindow is how long after the start of a node fault a request counts in UnaffectedRooms.Ack.
const UnaffectedAckWindow = 2 * time.Second

// meter derives a room's latencies, interruptions and playout. It judges nothing.
type meter struct {
	room       *room
	findings   *findings
	faultModel *faultModel
}

// measureClient adds the measurements of c that no check produces.
func (k *meter) measureClient(c *client) {
	measurements := &k.findings.result.Measurements
	measurements.Participants++
	for i, attachment := range c.attachments[1:] {
		measurements.Resumes++
		if attachment.isRebuildOf(c.attachments[i]) {
			measurements.TransportRebuilds++
		}
	}
	measurements.Ack = append(measurements.Ack, c.listAckTimes(intervalSet{{0, never}})...)
	joined := c.findJoinEnd()
	k.measurePeriods(c, joined)
	if joined < c.end {
		measurements.Join = append(measurements.Join, joined-c.joinCall.Time)
	}
	measurements.Publish = append(measurements.Publish, c.listPublishTimes()...)
	measurements.Unmute = append(measurements.Unmute, c.listUnmuteTimes()...)
	measurements.Playout.add(k.measurePlayout(c))
}

// listPublishTimes returns the times from a publish call to usable media at c. It covers the tracks that
// were published unmuted after a join, and that c subscribed to by that event.
func (c *client) listPublishTimes() (samples []time.Duration) {
	for _, s := range c.listStreams() {
		if len(s.subscriptions) == 0 || s.subscriptions[0].start.sequence != s.track.created.sequence ||
			s.track.created.requested <= s.track.publisher.attachments[0].attached.Time {
			continue
		}
		if usable := s.findUsableMedia(s.subscriptions[0], recovery{}); usable < s.subscriptions[0].active.end {
			samples = append(samples, usable-s.track.created.requested)
		}
	}
	return samples
}

// listAckTimes returns the durations of the successful requests that c made within periods.
func (c *client) listAckTimes(periods intervalSet) (samples []time.Duration) {
	for _, q := range c.listAcknowledged(periods) {
		samples = append(samples, q.completed.Time-q.requested.Time)
	}
	return samples
}

// listAcknowledged returns the successful requests that c made within periods.
func (c *client) listAcknowledged(periods intervalSet) []*request {
	return slices.DeleteFunc(c.listRequests(), func(q *request) bool {
		return q.completed == nil || q.completed.Outcome.Error != nil || !periods.contains(interval{q.requested.Time, q.requested.Time})
	})
}

// measureIfUnaffected counts the room if nodes had faults but its owner never did. It follows checkStreams.
func (k *meter) measureIfUnaffected() {
	var windows intervalSet
	for _, fault := range k.room.faults {
		if fault.Node != "" {
			windows = append(windows, interval{fault.Start, fault.Start + UnaffectedAckWindow})
		}
	}
	if windows = mergeIntervals(windows...); len(windows) == 0 || len(k.faultModel.findOwnerFaults()) > 0 {
		return
	}
	unaffected := UnaffectedRooms{RoomCount: 1, PacketsLost: k.findings.result.Measurements.PacketsLost}
	for _, c := range k.room.clients {
		unaffected.Ack = append(unaffected.Ack, c.listAckTimes(windows)...)
	}
	k.findings.result.Measurements.Unaffected = unaffected
}

// findJoinEnd returns when the transport was up and every track that was live at the join call had
// delivered usable media. It includes the tracks that c subscribed to directly after its welcome.
func (c *client) findJoinEnd() history.Time {
	welcomed := c.attachments[0].attached.Time
	joined := welcomed
	for _, record := range c.states {
		if record.State == history.StateConnected {
			joined = max(joined, record.Time)
			break
		}
	}
	for _, s := range c.streams {
		if len(s.subscriptions) == 0 || s.track.created.seen > c.joinCall.Time {
			continue
		}
		first := s.subscriptions[0]
		if (first.start.client == nil || first.start.client == c) && first.start.requested <= welcomed+observationMargin {
			joined = max(joined, min(s.findUsableMedia(first, recovery{}), s.findDeliveryEnd(first, welcomed)))
		}
	}
	return joined
}

// measureLayers counts each complete frame of the measured phase as one mean frame interval.
func (k *meter) measureLayers(s *stream) (times LayerTimes) {
	for _, record := range s.runs {
		if run := record.Packets; run.Height != 0 && k.room.isMeasured(run) {
			times.add(LayerTimes{run.Height: time.Duration(run.Last-run.First+1) * s.track.computeFrameInterval()})
		}
	}
	return times
}
