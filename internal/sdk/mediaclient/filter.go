package mediaclient

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// FilterPacket reports whether OnPacket passes its current packet on, which has ssrc. After a video packet that is
// not isAllowed, the following frames lack their reference. It then requests a keyframe and refuses packets until one starts.
func (c *Conn) FilterPacket(ssrc uint32, isAllowed bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	inbound := c.receivers[ssrc]
	if inbound == nil || !inbound.Stream().IsVideo() {
		return isAllowed
	}
	if isAllowed && inbound.RandomAccessIndex() >= c.minKeyframeIndexes[inbound] {
		return true
	}
	c.minKeyframeIndexes[inbound] = inbound.NextIndex()
	if isAllowed {
		c.reportPictureLoss(inbound)
	}
	return false
}

// ListFilteredTracks returns the videos for which FilterPacket refuses packets until a keyframe.
func (c *Conn) ListFilteredTracks() (trackIDs []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for inbound, minIndex := range c.minKeyframeIndexes {
		if inbound.RandomAccessIndex() < minIndex {
			trackIDs = append(trackIDs, inbound.Stream().TrackID)
		}
	}
	return trackIDs
}

// ReportPictureLoss asks the server for a keyframe of the incoming trackID, until one starts.
func (c *Conn) ReportPictureLoss(trackID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, inbound := range c.receivers {
		if inbound.Stream().TrackID == trackID {
			c.reportPictureLoss(inbound)
		}
	}
}

// reportPictureLoss requires the mutex.
func (c *Conn) reportPictureLoss(inbound *transport.Inbound) {
	if inbound.Stream().IsVideo() && !inbound.IsAwaitingKeyframe() {
		inbound.RequestKeyframe()
		c.feedbackAt = time.Now()
		c.wakeControlLoop()
	}
}

// closeInbound requires the mutex.
func (c *Conn) closeInbound(inbound *transport.Inbound) {
	delete(c.minKeyframeIndexes, inbound)
	c.session.CloseInbound(inbound)
}
