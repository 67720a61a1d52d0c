package forward

// detectTCPCongestion precedes an allocation. On TCP, the backlog of a full link is in the node's own queue.
func (p *peer) detectTCPCongestion() {
	if p.address.tcp == nil {
		return
	}
	p.session.Estimator.RecordReliablePath()
	if bitrate, isCongested := p.address.tcp.PollCongestion(p.router.now); isCongested {
		if p.session.Estimator.RecordCapacity(p.router.now, bitrate); p.session.Estimator.IsLimited() {
			p.startPacer()
		}
	}
}
