package forward

import (
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// An activation is sent announcementCount times. The gaps double from firstAnnouncementGap, so that a
	// single loss costs little and a burst of loss does not cover all.
	announcementCount    = 5
	firstAnnouncementGap = rtpstream.FeedbackInterval
	// announcementPeriod is how long a transport that connects or changes its address still gets the activation.
	// Signaling has delivered it by then.
	announcementPeriod = 5 * time.Second
)

// announcement is the series of packets that tells one client the room's activation.
type announcement struct {
	startedAt time.Time
	sentCount int
	// isQueued is true while the peer is in router.announcementQueue.
	isQueued bool
}

// applyActivation runs after the peers match the table that has activation.
func (r *router) applyActivation(activation table.Activation) {
	if activation == r.activation {
		return
	}
	wasActivated := r.isActivated()
	if r.activation, r.activatedAt = activation, r.now; !r.isActivated() {
		if r.tailProbesEndAt = r.now.Add(rtpstream.MaxRepairAge); r.mirror != nil {
			r.mirror.redirect(r.mirror.standby)
		}
	} else {
		r.room.standbyMirror.releaseGrants(r.now, false)
	}
	for _, p := range r.peers {
		p.startAnnouncement()
		switch {
		case !r.isActivated():
			p.session.Estimator.CancelProbe()
		case p.mirror == nil || !p.mirror.isInherited && !wasActivated:
			p.expectKeyframes()
			p.expectStoppedClocks()
		case !p.mirror.isInherited:
			p.expectRestarts()
		}
	}
}

// expectKeyframes requests none yet, because a publisher that switches to this node sends them unasked.
func (p *peer) expectKeyframes() {
	for _, u := range p.uplinks {
		u.ExpectKeyframe(p.router.now)
		u.scheduleFeedback()
	}
}

// expectRestarts is expectKeyframes for a room that has claimed itself, usually because of a lost standby. Its publishers
// have then never left, and a still screen must not be asked for a keyframe.
func (p *peer) expectRestarts() {
	for _, u := range p.uplinks {
		u.ExpectRestart()
	}
	p.expectStoppedClocks()
}

// expectStoppedClocks covers a publisher that returns to this node. Firefox stops the RTP clock of audio on an unused link.
func (p *peer) expectStoppedClocks() {
	for _, u := range p.uplinks {
		if !u.Stream().IsVideo() && u.IsSilent(p.router.now) {
			for _, d := range u.track.downlinks {
				d.ExpectStoppedClock()
			}
		}
	}
}

func (r *router) isActivated() bool { return r.activation != table.Activation{} }

// isDeactivated reports whether the room has been active and no longer is. Another node then uses its clients' links,
// which the padding of a probe would overflow.
func (r *router) isDeactivated() bool { return !r.isActivated() && !r.activatedAt.IsZero() }

func (p *peer) startAnnouncement() {
	r := p.router
	if !p.isActive || p.entry.IsReplaced || !r.isActivated() || r.now.Sub(r.activatedAt) >= announcementPeriod {
		return
	}
	if !p.announcement.isQueued {
		r.announcementQueue = append(r.announcementQueue, p)
	}
	p.announcement = announcement{startedAt: r.now, isQueued: true}
}

func (r *router) sendAnnouncements() {
	r.announcementQueue = slices.DeleteFunc(r.announcementQueue, func(p *peer) bool {
		a, isCurrent := &p.announcement, p.isActive && r.isActivated()
		if isCurrent && r.now.Sub(a.startedAt) >= (1<<a.sentCount-1)*firstAnnouncementGap {
			a.sentCount++
			p.queueRTCP([]rtcp.Packet{p.session.BuildActivation(r.activation)})
		}
		a.isQueued = isCurrent && a.sentCount < announcementCount
		return !a.isQueued
	})
}
