package participant

import (
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/netem"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
)

func newLinkProfile(plan scenario.Participant) netem.Profile {
	network := plan.Network
	return netem.Profile{
		RTT: network.RTT, Jitter: network.Jitter, Loss: network.Loss, DownKbps: network.DownKbps, UpKbps: network.UpKbps,
		IsRateVariable: plan.IsRateLimited, IsUDPBlocked: network.UDPBlocked, PushesDatagrams: true,
	}
}

// LimitBandwidth limits the rate toward the participant until end is called. It requires Plan.IsRateLimited.
func (p *Participant) LimitBandwidth(kbps float64) (end func()) {
	endLimit := p.link.LimitDownlink(kbps)
	p.recordDownlink()
	return func() {
		endLimit()
		p.recordDownlink()
	}
}

// recordDownlink does nothing before the join, which records the limit itself.
func (p *Participant) recordDownlink() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.record != nil {
		p.record.RecordDownlink(p.link.GetDownlinkKbps())
	}
}

// Disconnect drops all traffic of the participant until end is called. Join must have been called.
func (p *Participant) Disconnect() (end func()) {
	endFault := p.record.StartFault(history.DisconnectClients)
	p.link.Block()
	return func() {
		endFault()
		p.link.Unblock()
	}
}

// SwitchNetwork silences the participant's sockets. end gives it a new source address and, with
// notify, tells the SDK. Join must have been called.
func (p *Participant) SwitchNetwork(notify, isUDPBlocked bool) (end func()) {
	endFault := p.record.StartFault(history.SwitchNetwork)
	p.link.Detach(isUDPBlocked)
	return func() {
		endFault()
		p.link.Attach()
		if session := p.session.Load(); notify && session != nil {
			session.NotifyNetworkChange()
		}
	}
}

// BlockNode drops the participant's traffic with the node behind gate until end is called. Join must have been called.
func (p *Participant) BlockNode(gate *netem.Gate) (end func()) {
	defer p.record.StartFault(history.BlockNode)()
	return p.link.BlockDestination(gate)
}

// RecordStarvation notes that the participant's process lacks CPU time until end is called. Join must have been called.
func (p *Participant) RecordStarvation() (end func()) {
	return p.record.StartFault(history.StarveClients)
}
