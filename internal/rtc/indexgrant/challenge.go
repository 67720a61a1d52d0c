package indexgrant

// A browser votes through its SRTCP replay windows, which also work while a dialog blocks the page's script.
//
// Each replica of a grant has a ballot SSRC. It first sends fences: challenges on the other's SSRC with high indexes. Once one
// has been accepted, the window of that SSRC rejects all low indexes for good. It then sends probes: challenges on its own SSRC
// with low indexes. The echo of a probe is its vote. Each probe that wins was accepted after its sender's fence and before the
// other's, which cannot hold for both replicas. journal/decisions/two-winners.md has the argument.

const (
	// ballotSSRCCount SSRCs at the end of a grant's block are used only by challenges.
	ballotSSRCCount = 2
	// Probes have indexes up to maxChallengeCount. firstFenceIndex exceeds that by more than any replay window.
	maxChallengeCount, firstFenceIndex = 1 << 28, 1 << 30
)

// Challenge names an SRTCP packet that the client echoes if its replay window accepts it. The bytes of that packet must depend
// on nothing else, because a client that breaks the rule can give two replicas one grant's serial.
type Challenge struct{ SSRC, Index uint32 }

// challenger is a Holder's progress in the vote on its current grant.
type challenger struct {
	sentCount      uint32
	hasFencedRival bool
}

// getBallotSSRC returns the SSRC on which the sender of ballot probes.
func (h *Holder[M]) getBallotSSRC(ballot uint32) uint32 {
	return h.grant.SSRCOffset + (h.grant.Serial+1)*ssrcBlockSize - ballotSSRCCount + ballot%2
}

// BuildChallenge returns the next packet to send, while GetBallot is not 0. A transport votes either by challenges or by
// AcceptsBallot, on all of its replicas.
func (h *Holder[M]) BuildChallenge() (challenge Challenge, isNeeded bool) {
	ballot, c := h.GetBallot(), &h.challenger
	if ballot == 0 || c.sentCount == maxChallengeCount {
		return challenge, false
	}
	if c.sentCount++; c.hasFencedRival {
		return Challenge{h.getBallotSSRC(ballot), c.sentCount}, true
	}
	return Challenge{h.getBallotSSRC(ballot ^ 1), firstFenceIndex + c.sentCount}, true
}

// ReceiveEcho takes a challenge of any replica that the client has accepted. vote is the argument for ReceiveVote, or 0.
// needsProbe tells that BuildChallenge has changed from fences to probes.
func (h *Holder[M]) ReceiveEcho(echo Challenge) (vote uint32, needsProbe bool) {
	ballot, c := h.GetBallot(), &h.challenger
	switch isFence := echo.Index > firstFenceIndex; {
	case ballot == 0:
	case isFence && !c.hasFencedRival && echo.SSRC == h.getBallotSSRC(ballot^1):
		c.hasFencedRival = true
		return 0, true
	case !isFence && c.hasFencedRival && echo.SSRC == h.getBallotSSRC(ballot):
		return ballot, false
	}
	return 0, false
}
