package mirror

import (
	"bytes"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const (
	// refreshInterval is the time between two transmissions of a transport's Link and Measurements.
	refreshInterval = time.Second
	// maxUnsentNumberCount transport-wide numbers cause an earlier refresh. It is far below the margin of Session.ContinueLink.
	maxUnsentNumberCount = 1024
)

// Transport is one transport of a Sender.
type Transport struct {
	*indexgrant.Holder[Mapping]
	sender      *Sender
	id          uint64
	association Association
	// sent is nil until the transport is granted to the current standby.
	sent *sentState
	// change is part of the next message.
	change transportChange
	// hasChangedStreams tells that the Holder may have an update. staleSSRCs are the downlinks with a new Position.
	hasChangedStreams bool
	staleSSRCs        []uint32
}

// sentState is what the standby has been sent.
type sentState struct {
	signaling       []byte
	bindingsVersion int
	uplinks         []UplinkState
	windows         map[transport.WindowKey]uint64
	nextNumber      uint64
	limit           float64
	refreshedAt     time.Time
}

// State supplies the current state of a transport. Transport.RecordState calls only the methods that it needs.
type State interface {
	GetSession() *transport.Session
	GetSignaling() []byte
	// GetBindingsVersion changes whenever the result of ListBindings does, which is empty at the version 0.
	GetBindingsVersion() int
	ListBindings() []Binding
	AppendUplinks(uplinks []UplinkState) []UplinkState
	GetPosition(ssrc uint32) (position Position, found bool)
}

// ID identifies t in a Source and in a table.Inheritable. It is not 0.
func (t *Transport) ID() uint64 { return t.id }

// IsGranted reports whether t is mirrored to the current standby.
func (t *Transport) IsGranted() bool { return t.sent != nil }

// MarkStreamsChanged must follow every use of a Stream other than ExtendRun and RepeatNumber.
func (t *Transport) MarkStreamsChanged() { t.hasChangedStreams = true }

// MarkPositionChanged makes the next message include the Position of the downlink with ssrc.
func (t *Transport) MarkPositionChanged(ssrc uint32) {
	if t.hasChangedStreams = true; t.sent != nil && !slices.Contains(t.staleSSRCs, ssrc) {
		t.staleSSRCs = append(t.staleSSRCs, ssrc)
	}
}

// RecordState must directly precede Sender.BuildMessage. The first call that can opens a grant for the standby.
func (t *Transport) RecordState(now time.Time, state State) {
	if t.sent == nil {
		if s := t.sender; s.token == nil || t.OpenGrant(*s.token, s.epoch) != nil {
			return
		}
		t.sent, t.change.association, t.hasChangedStreams = &sentState{windows: map[transport.WindowKey]uint64{}}, &t.association, true
	}
	sent, session := t.sent, state.GetSession()
	if signaling := state.GetSignaling(); !bytes.Equal(signaling, sent.signaling) {
		sent.signaling, t.change.signaling = signaling, new(signaling)
		t.sender.recordedBytes += len(signaling)
	}
	if version := state.GetBindingsVersion(); version != sent.bindingsVersion {
		sent.bindingsVersion, t.change.bindings = version, state.ListBindings()
	}
	isRefresh := now.Sub(sent.refreshedAt) >= refreshInterval
	if isRefresh {
		sent.refreshedAt = now
	}
	if isRefresh || session.Estimator.GetNextNumber()-sent.nextNumber >= maxUnsentNumberCount || session.Estimator.Limit() != sent.limit {
		sent.limit = session.Estimator.Limit()
		t.recordLink(session.GetLink(now))
	}
	t.sender.uplinks = state.AppendUplinks(t.sender.uplinks[:0])
	t.recordUplinks(t.sender.uplinks, isRefresh)
	if t.hasChangedStreams {
		t.recordDownlinks(now, state)
	}
}

func (t *Transport) recordLink(link transport.Link) {
	newest := make(map[transport.WindowKey]uint64, len(link.Windows))
	for _, window := range link.Windows {
		newest[window.WindowKey] = window.NextIndex
	}
	link.Windows = slices.DeleteFunc(link.Windows, func(window transport.Window) bool {
		return window.NextIndex != newest[window.WindowKey] || window.NextIndex == t.sent.windows[window.WindowKey]
	})
	t.sent.windows, t.sent.nextNumber, t.change.link = newest, link.NextTransportNumber, &link
}

func (t *Transport) recordUplinks(uplinks []UplinkState, isRefresh bool) {
	sent, change := t.sent, &t.change
	for index := range uplinks {
		current, previous := &uplinks[index], &UplinkState{}
		if i := findUplink(sent.uplinks, current.SSRC); i >= 0 {
			previous = &sent.uplinks[i]
		}
		if current.Uplink != previous.Uplink {
			change.uplinks = append(change.uplinks, current.Uplink)
		}
		if current.Progress != previous.Progress {
			change.progress = append(change.progress, streamValue[Progress]{current.SSRC, current.Progress})
		}
		if current.Measurements.needsSending(previous.Measurements, isRefresh) {
			change.measurements = append(change.measurements, streamValue[Measurements]{current.SSRC, current.Measurements})
		} else {
			current.Measurements = previous.Measurements
		}
	}
	for index := range sent.uplinks {
		if ssrc := sent.uplinks[index].SSRC; findUplink(uplinks, ssrc) < 0 {
			change.closedSSRCs = append(change.closedSSRCs, ssrc)
		}
	}
	sent.uplinks = append(sent.uplinks[:0], uplinks...)
}

func findUplink(uplinks []UplinkState, ssrc uint32) (index int) {
	for index := range uplinks {
		if uplinks[index].SSRC == ssrc {
			return index
		}
	}
	return -1
}

func (m Measurements) needsSending(sent Measurements, isRefresh bool) bool {
	return m.Layer.Height != sent.Layer.Height || m.Layer.IsLive != sent.Layer.IsLive || m.Clock.NTPTime == 0 && sent.Clock.NTPTime != 0 ||
		isRefresh && (m.Layer != sent.Layer || m.Bitrate != sent.Bitrate || m.Clock.NTPTime != sent.Clock.NTPTime)
}

// recordDownlinks leaves hasChangedStreams set after an update, because a base slides by only one step in each.
func (t *Transport) recordDownlinks(now time.Time, state State) {
	update, isNeeded := t.GetUpdate()
	if t.hasChangedStreams = isNeeded; isNeeded {
		t.change.update = &update
	}
	for _, checkpoint := range update.Checkpoints {
		t.MarkPositionChanged(checkpoint.SSRC)
	}
	for _, ssrc := range t.staleSSRCs {
		if position, found := state.GetPosition(ssrc); found {
			aged := agedPosition{position, now.Sub(position.SentAt)}
			if position.SentAt.IsZero() {
				aged.age = -time.Second
			}
			t.change.positions = append(t.change.positions, streamValue[agedPosition]{ssrc, aged})
		}
	}
	t.staleSSRCs, t.sender.recordedBytes = t.staleSSRCs[:0], t.sender.recordedBytes+downlinkBytes*len(t.staleSSRCs)
}

func (c *transportChange) isEmpty() bool {
	return c.association == nil && c.signaling == nil && c.link == nil && c.update == nil &&
		len(c.bindings)+len(c.uplinks)+len(c.progress)+len(c.measurements)+len(c.closedSSRCs)+len(c.positions) == 0
}
