package forward

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/layers"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
)

// maxReductionDelay is how long a pinned downlink keeps its full frame rate, before a lower one costs it a skip and a keyframe.
// An overloaded node reduces many at once, when its standbys may be slow too.
const maxReductionDelay = time.Second

// requestTemporalLayer is SetTemporalLayer, but postpones a reduction until d's pin has ended.
func (d *downlink) requestTemporalLayer(layer uint8) {
	if g := d.grant; g != nil && g.postponeReduction(layer) {
		return
	}
	d.SetTemporalLayer(layer)
}

func (g *grantedStream) postponeReduction(layer uint8) (isPostponed bool) {
	d, m := g.downlink, g.peer.room
	if layer == layers.FullFrameRate || !d.ForwardsEveryFrame() || !g.isPinned() {
		g.reducedAt = time.Time{}
		return false
	}
	if g.reducedAt.IsZero() {
		g.reducedAt, m.reducing, m.isUrgent = m.router.now, append(m.reducing, d), true
		d.endPinning()
	}
	return m.router.now.Sub(g.reducedAt) < maxReductionDelay
}

// isPinned reports whether another mapping would have to skip numbers.
func (g *grantedStream) isPinned() bool {
	if g.stream == nil {
		return false
	}
	number, found := g.stream.FindUsableNumber(g.stream.NextNumber(), mirror.Mapping{})
	return found && number != g.stream.NextNumber()
}

// applyReductions runs in each batch, before its datagrams.
func (m *roomMirror) applyReductions() {
	m.reducing = slices.DeleteFunc(m.reducing, func(d *downlink) bool {
		g := d.grant
		if g.downlink != d || g.reducedAt.IsZero() {
			return true
		}
		if d.track.simulcast != nil {
			d.applyTemporalLayer()
		}
		if d.track.simulcast == nil || !d.ForwardsEveryFrame() {
			g.reducedAt = time.Time{}
		}
		return g.reducedAt.IsZero()
	})
}
