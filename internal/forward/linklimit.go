package forward

import "github.com/wovenleaf/rsfu/internal/rtc/table"

// LimitHandler takes the limit on a transport's downlinks in bits per second, or 0 for none, whenever it changes.
// It must not block.
type LimitHandler func(transportID uint64, bitrate float64)

// SetLimitHandler must precede the first table with downlinks.
func (r *Room) SetLimitHandler(handle LimitHandler) { r.limitHandler.Store(&handle) }

func (p *peer) reportLimit() {
	bitrate := 0.0
	if estimator := &p.session.Estimator; estimator.IsLimited() {
		bitrate = estimator.Limit()
	}
	if handle := p.router.room.limitHandler.Load(); handle != nil && bitrate != p.reportedLimit {
		p.reportedLimit = bitrate
		(*handle)(p.entry.ID, bitrate)
	}
}

func (p *peer) adoptLimit(inherited table.InheritedLimit) {
	if inherited != p.entry.InheritedLimit && inherited.Bitrate > 0 {
		p.session.Estimator.AdoptLimit(p.router.now, inherited.Bitrate)
		p.startPacer()
		p.router.nextMaintenanceAt = p.router.now // The allocation must precede the publishers' first packets.
	}
}
