package forward

import (
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// An outage's NACK is sent up to maxOutageRequestCount times, a round trip and outageRetryMargin apart, until a packet arrives.
	maxOutageRequestCount = 4
	outageRetryMargin     = 30 * time.Millisecond
	// The NACK names packets before it is known which exist. It covers these rates, and minOutageCount more.
	maxAudioPacketInterval, maxVideoPacketInterval = 10 * time.Millisecond, time.Millisecond
	minOutageCount                                 = 32
	// The resent packets arrive within minResendDuration of the first, unless some are missing.
	minResendDuration, maxResendDuration = 20 * time.Millisecond, 400 * time.Millisecond
)

// outage describes the packets that an inherited uplink's publisher has sent since the checkpoint, and which may be forwarded.
type outage struct {
	// firstIndex is the checkpoint's, which the standby got at startedAt. The packets below pushedIndex only serve requests.
	firstIndex, pushedIndex uint64
	startedAt, inheritedAt  time.Time
	requestCount            int
	// bitrate is the checkpoint's. The uplink's meter keeps it until the resent packets have arrived.
	bitrate float64
	// firstPacketAt is zero until a packet has arrived.
	nextRequestAt, firstPacketAt time.Time
	// fetchedIndexes are those below pushedIndex that a subscriber has requested.
	fetchedIndexes []uint64
	// copies is the same track's uplink on the publisher's second transport, or nil.
	copies *uplink
}

// repeatedPacket is sent in two datagrams.
type repeatedPacket struct{ rtcp.Packet }

// startOutageRepair makes u request its outage. Only a downlink that continues its pin has a use for that.
func (u *uplink) startOutageRepair() {
	if !u.isResending {
		u.isResending, u.outage.copies = true, u.findCopies()
		if u.ExpectOutage(); u.Stream().IsVideo() && !u.peer.session.RepeatsDatagrams {
			u.ExpectAcknowledgedPackets()
		}
		u.extendRetention()
		u.peer.router.outages = append(u.peer.router.outages, u)
	}
}

func (r *router) repairOutages() {
	r.outages = slices.DeleteFunc(r.outages, func(u *uplink) bool {
		if r.engine.callGuarded(u.repairOutage) {
			u.peer.disable()
			return true
		}
		return !u.isResending
	})
}

func (u *uplink) repairOutage() {
	p, o := u.peer, u.outage
	now := p.router.now
	if u.meter.RestoreBitrate(now, o.bitrate); !u.ExpectsOutage() && o.firstPacketAt.IsZero() {
		o.firstPacketAt = now
	}
	switch elapsed := now.Sub(o.firstPacketAt); {
	case u.track.source != u || now.Sub(o.inheritedAt) >= rtpstream.MaxRepairAge:
		u.finishResending()
	case !o.firstPacketAt.IsZero():
		if elapsed >= minResendDuration && !u.IsRepairing() || elapsed >= maxResendDuration {
			u.finishResending()
		}
	case !p.isActive || now.Before(o.nextRequestAt):
	case o.requestCount == maxOutageRequestCount:
		u.finishResending()
	default:
		u.requestOutage()
	}
}

func (u *uplink) requestOutage() {
	p, o, interval := u.peer, u.outage, maxAudioPacketInterval
	if u.Stream().IsVideo() {
		interval = maxVideoPacketInterval
	}
	o.requestCount, o.nextRequestAt = o.requestCount+1, p.router.now.Add(p.session.RoundTripTime+outageRetryMargin)
	packetCount := min(minOutageCount+uint64(max(o.nextRequestAt.Sub(o.startedAt), 0)/interval), rtpstream.MaxOutageCount)
	for _, nack := range p.session.BuildOutageNACK(u.Inbound, packetCount) {
		p.engine.incrementCounter(nacks)
		p.queueRTCP([]rtcp.Packet{repeatedPacket{nack}})
	}
}

func (u *uplink) finishResending() {
	t := u.track
	if u.isResending, u.outage.copies = false, nil; t.source != u {
		return
	}
	if t.simulcast != nil {
		t.simulcast.monitor.RestartWindow(u.peer.router.now, t.layer)
	}
	for _, d := range t.downlinks {
		if d.IsWaiting() {
			d.restartFromSource()
		}
	}
}

// fetchPacket handles a NACK for a packet that only the previous replica has received. A browser has forgotten the video
// that feedback has acknowledged, so that takes a keyframe.
func (d *downlink) fetchPacket(sequenceNumber uint16) {
	u := d.track.source
	now, o := u.peer.router.now, u.outage
	index, found := d.FindSourceIndex(sequenceNumber)
	if found {
		u.RequirePacket(index)
		u.scheduleFeedback()
	}
	switch {
	case !found || index >= o.pushedIndex || now.Sub(o.inheritedAt) >= rtpstream.MaxRepairAge || slices.Contains(o.fetchedIndexes, index):
	case index >= o.firstIndex:
		o.fetchedIndexes = append(o.fetchedIndexes, index)
	case o.pushedIndex-index > rtpstream.MaxFetchCount || u.Stream().IsVideo() && !u.peer.session.RepeatsDatagrams:
		if u.Stream().IsVideo() && u.RandomAccessIndex() < o.firstIndex {
			d.requestKeyframe()
		}
	default:
		o.fetchedIndexes = append(o.fetchedIndexes, index)
		u.FetchPacket(now, index)
		u.scheduleFeedback()
	}
}
