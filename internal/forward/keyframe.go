package forward

import (
	"maps"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// closedDownlinkRetention exceeds the time in which an empty rtpstream.KeyframeBudget refills.
const closedDownlinkRetention = 2 * time.Second

// closedDownlink keeps a video downlink's budget, so that subscribing again does not reset it.
type closedDownlink struct {
	keyframeBudget rtpstream.KeyframeBudget
	closedAt       time.Time
}

func (d *downlink) saveKeyframeBudget() {
	if stream := d.Stream(); stream.IsVideo() {
		d.peer.closedDownlinks[stream.TrackID] = closedDownlink{d.keyframeBudget, d.peer.router.now}
	}
}

func (d *downlink) restoreKeyframeBudget() {
	closed, isReopened := d.peer.closedDownlinks[d.Stream().TrackID]
	d.keyframeBudget, d.isStartLimited = closed.keyframeBudget, isReopened
}

// requestKeyframe asks the source on the subscriber's behalf, unless d is paused or exceeds its rate limit.
func (d *downlink) requestKeyframe() {
	if !d.isPaused && d.keyframeBudget.AllowRequest(d.peer.router.now) {
		d.isStartLimited = false
		d.ProtectNextKeyframe()
		d.track.requestKeyframe()
	}
}

// requestStartKeyframe asks for the keyframe without which d cannot send.
func (d *downlink) requestStartKeyframe() {
	if d.isStartLimited {
		d.requestKeyframe()
	} else {
		d.track.requestKeyframe()
	}
}

// retryLimitedStarts repeats the requests that the limit has refused, because an idle source causes no repetition.
func (p *peer) retryLimitedStarts() {
	if len(p.closedDownlinks) == 0 {
		return
	}
	for _, d := range p.downlinks {
		if d.isStartLimited && d.IsWaiting() && d.canSend() {
			d.requestKeyframe()
		}
	}
	maps.DeleteFunc(p.closedDownlinks, func(_ string, closed closedDownlink) bool {
		return p.router.now.Sub(closed.closedAt) >= closedDownlinkRetention
	})
}
