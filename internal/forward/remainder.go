package forward

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/indexgrant"
	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// This file closes the grants of former standbys, and asks the replica for what the engine cannot get itself.

const (
	grantRequestInterval = 500 * time.Millisecond
	// releaseDelay is how long a standby that has no successor keeps its grants. It may be about to take the room over.
	releaseDelay = 2 * time.Second
	// releaseTimeout is how long a release is awaited before the room must be claimed.
	releaseTimeout = 250 * time.Millisecond
	// deactivationTimeout is how long a deactivated room awaits a release, before it gives the transport up.
	deactivationTimeout = time.Second
	// A stream with fewer remaining numbers than minReclaimCount needs a claim, and below minRemainingCount a new SSRC. A
	// healthy standby leaves at least 12,000.
	minReclaimCount, minRemainingCount = 6000, 1500
	// closedGrantRetention is how long the SSRC of a closed downlink can be used again, as by a quick new subscription.
	closedGrantRetention = 30 * time.Second
)

// GrantHandler takes what a transport's grants need. It must not block.
type GrantHandler func(table.GrantRequest)

// SetGrantHandler must precede the first table with a transport that may move.
func (r *Room) SetGrantHandler(handle GrantHandler) { r.standbyMirror.grantHandler.Store(&handle) }

// formerStandby may still hold grants.
type formerStandby struct {
	MirrorConfig
	token indexgrant.Token
	// requestedAt is zero until its release has been forced.
	replacedAt, requestedAt time.Time
	isActivated, isCalling  bool
}

// ReceiveClaim tells the room that this replica has won the claim that ended previousEpoch. The transports whose grants
// name that epoch then ask for their clients' votes.
func (r *Room) ReceiveClaim(previousEpoch int64) {
	r.submitTask(func() {
		if m := r.router.mirror; m != nil {
			for _, mirrored := range m.peers {
				mirrored.ReceiveClaim(previousEpoch)
			}
			m.sendRequests()
		}
	})
}

// applyVote takes the remainder if vote is this replica's ballot.
func (m *peerMirror) applyVote(vote uint32) {
	_, isReclaim := m.GetOpenGrant()
	if !m.ReceiveVote(vote) {
		return
	}
	if m.room.isUrgent = true; isReclaim {
		m.replaceFeedbackSSRC() // The standby may have fenced the previous one.
		m.room.counts.Reclaims++
	}
	for _, g := range m.grants {
		switch {
		case g.stream == nil:
		case g.stream.RolloverOffset() != g.advance.rolloverOffset:
			g.startAdvance()
		default:
			g.applyReport()
		}
	}
}

// requestReleases ends the former standbys that cannot be meant to take the room over. A deactivated room only asks for their
// outcomes, because a standby's engine may get its activation after this one has lost its own.
func (m *roomMirror) requestReleases() {
	r := m.router
	m.formerStandbys = slices.DeleteFunc(m.formerStandbys, func(former *formerStandby) bool { return !m.sender.HasOpenGrant(former.token) })
	for _, former := range m.formerStandbys {
		switch {
		case former.isActivated:
		case !r.isActivated():
			if !former.isCalling {
				m.callFormerStandby(former, false)
			}
		case former.requestedAt.IsZero() && (m.standby.Send != nil || r.now.Sub(former.replacedAt) >= releaseDelay):
			former.requestedAt, m.nextRequestAt = r.now, r.now.Add(releaseTimeout)
			m.callFormerStandby(former, true)
		}
	}
}

func (m *roomMirror) callFormerStandby(former *formerStandby, isForced bool) {
	former.isCalling = true
	former.Send(MirrorCall{Message: mirror.BuildReleaseRequest(former.token, isForced), IsUrgent: true, Finish: func(reply []byte) {
		m.router.room.submitTask(func() { m.finishRelease(former, mirror.ParseOutcome(reply)) })
	}})
}

func (m *roomMirror) finishRelease(former *formerStandby, outcome mirror.Outcome) {
	if former.isCalling, former.isActivated = false, former.isActivated || outcome == mirror.Activated; outcome == mirror.Released {
		m.sender.ReceiveRelease(former.token)
		m.isUrgent = true
	}
}

// runMaintenance runs with the router's.
func (m *roomMirror) runMaintenance() {
	for _, mirrored := range m.peers {
		mirrored.watched = slices.DeleteFunc(mirrored.watched, (*grantedStream).review)
	}
	if len(m.formerStandbys) > 0 {
		m.requestReleases()
	}
	if !m.router.now.Before(m.nextRequestAt) {
		m.sendRequests()
	}
	m.publishCounts()
}

func (g *grantedStream) watch() {
	if !g.isWatched {
		g.isWatched, g.peer.watched = true, append(g.peer.watched, g)
	}
}

// review runs at each maintenance while g is watched, and reports whether that ends.
func (g *grantedStream) review() (isDone bool) {
	switch m := g.peer; {
	case g.downlink == nil && m.peer.router.now.Sub(g.closedAt) >= closedGrantRetention:
		if delete(m.grants, g.ssrc); g.stream != nil {
			m.CloseStream(g.stream)
			m.MarkStreamsChanged()
		}
		return true
	case g.downlink == nil, g.stream == nil:
	case g.stream.HasReservations():
		g.measureUnconfirmedTime()
	default:
		g.isWatched = g.stream.CountRemainingNumbers() < minReclaimCount
	}
	return !g.isWatched
}

func (m *roomMirror) sendRequests() {
	m.nextRequestAt = m.router.now.Add(grantRequestInterval)
	for _, mirrored := range m.peers {
		mirrored.sendChallenge()
		if request := mirrored.buildRequest(); request.HasFailed || request.Ballot != 0 || request.NeedsClaim || len(request.SSRCs) > 0 {
			m.router.sendGrantRequest(request)
		}
	}
}

func (r *router) sendGrantRequest(request table.GrantRequest) {
	if handle := r.room.standbyMirror.grantHandler.Load(); handle != nil {
		(*handle)(request)
	}
}

func (m *peerMirror) buildRequest() table.GrantRequest {
	if r := m.peer.router; r.isDeactivated() {
		return table.GrantRequest{TransportID: m.peer.entry.ID, HasFailed: !m.HasRemainder() && r.now.Sub(r.activatedAt) >= deactivationTimeout}
	}
	request, isShort := table.GrantRequest{TransportID: m.peer.entry.ID, Ballot: m.GetBallot()}, false
	for _, g := range m.watched {
		if g.downlink == nil {
			continue
		}
		if g.stream == nil || g.stream.CountRemainingNumbers() < minRemainingCount || g.hasAdvanceFailed() {
			request.SSRCs = append(request.SSRCs, g.ssrc)
		}
		isShort = isShort || g.stream != nil && g.stream.IsGranted() && g.stream.CountRemainingNumbers() < minReclaimCount
	}
	grant, isOpen := m.GetOpenGrant()
	// A reclaim stalls each stream until all of its advance packets have arrived, and only a stream that isShort needs one soon.
	request.NeedsClaim = isOpen && request.Ballot == 0 && (isShort || !m.peer.router.isCapacityScarce()) && grant.Epoch == m.peer.router.activation.Epoch && m.room.isStandbyLost(grant.Token, isShort)
	if m.votesByChallenge() {
		request.Ballot = 0
	}
	return request
}

// isStandbyLost reports whether the standby with token has neither released its grants nor taken the room over. The current
// one is lost if its calls have failed for releaseDelay, or a stream isShort of numbers.
func (m *roomMirror) isStandbyLost(token indexgrant.Token, isShort bool) bool {
	for _, former := range m.formerStandbys {
		if former.token == token {
			return !former.isActivated && !former.requestedAt.IsZero() && m.router.now.Sub(former.requestedAt) >= releaseTimeout
		}
	}
	return isShort || !m.failingSince.IsZero() && m.router.now.Sub(m.failingSince) >= releaseDelay
}
