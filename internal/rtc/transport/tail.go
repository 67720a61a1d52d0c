package transport

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// minUnreportedAge exceeds the frame interval of a screen share that is changing.
const minUnreportedAge = 400 * time.Millisecond

// MayLackLastPacket reports whether the last packet of sender may not have arrived. Feedback on a sparse stream is
// slow, so its absence counts only from minUnreportedAge on, unless the packet belongs to a keyframe.
func (s *Session) MayLackLastPacket(now time.Time, sender *rtpstream.Sender, isKeyframe bool) bool {
	index, sentAt, _ := sender.GetLastPacket()
	var isReported, mayBeLost bool
	if sender.Stream().Extensions.TransportSequence != 0 {
		if sender.TransportNumbers.IsNew(index) {
			return false
		}
		number, _, _ := sender.TransportNumbers.FindNumber(index)
		isReported, mayBeLost = s.Estimator.GetDelivery(number)
	}
	return mayBeLost || !isReported && (isKeyframe || now.Sub(sentAt) >= minUnreportedAge)
}
