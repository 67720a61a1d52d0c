package rtpstream

import "time"

// FindNextFeedbackTime returns when AppendFeedback must be called again after a call at now, unless a packet or a request
// comes first. It is at least FeedbackInterval after now, and requires NeedsFeedback. A caller with many streams is spared
// the calls at that interval while a retransmission is under way.
func (r *Receiver) FindNextFeedbackTime(now time.Time) time.Time {
	earliest := now.Add(FeedbackInterval)
	if r.keyframes.needsPoll() {
		return earliest
	}
	next := now.Add(maxNACKInterval)
	for _, m := range r.missing {
		if !m.repeatAt.IsZero() || !m.dueAt.After(earliest) {
			return earliest
		}
		if m.dueAt.Before(next) {
			next = m.dueAt
		}
	}
	return next
}
