package checker

import "github.com/wovenleaf/rsfu/internal/loadtest/history"

// measureClient adds the measurements of c that no check produces.
func (r *room) measureClient(c *client) {
	measurements := &r.result.Measurements
	measurements.Participants++
	for i, attachment := range c.attachments[1:] {
		measurements.Resumes++
		if attachment.isRebuildOf(c.attachments[i]) {
			measurements.TransportRebuilds++
		}
	}
	for _, q := range c.listRequests() {
		if q.completed != nil && q.completed.Outcome.Error == nil {
			measurements.Ack = append(measurements.Ack, q.completed.Time-q.requested.Time)
		}
	}
	if joined := c.findJoinEnd(); joined < c.end {
		measurements.Join = append(measurements.Join, joined-c.joinCall.Time)
	}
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
