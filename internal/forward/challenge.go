package forward

import "github.com/wovenleaf/rsfu/internal/rtc/transport"

// votesByChallenge reports whether the client is a browser, whose script may be blocked. Every replica of a transport has the
// same ControlsICE.
func (m *peerMirror) votesByChallenge() bool { return m.peer.entry.ControlsICE }

// sendChallenge does nothing unless a browser's vote is all that separates this replica from the remainder.
func (m *peerMirror) sendChallenge() {
	p := m.peer
	if !m.votesByChallenge() || !p.isActive || p.router.isDeactivated() {
		return
	}
	if challenge, isNeeded := m.BuildChallenge(); isNeeded {
		w := p.router.worker
		w.destination = p.address
		w.WriteDatagram(p.session.EncryptChallenge(w.Reserve(), challenge))
	}
}

func (m *peerMirror) receiveEchoes(feedback transport.Feedback) {
	if !m.votesByChallenge() || m.GetBallot() == 0 {
		return
	}
	for echo := range feedback.ListEchoes {
		if vote, needsProbe := m.ReceiveEcho(echo); needsProbe {
			m.sendChallenge()
		} else {
			m.applyVote(vote)
		}
	}
}
