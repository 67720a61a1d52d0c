package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// The owner claims the room again from minGrantClaimDelay to twice that after the loss of a standby. That spreads the
	// claims that a lost zone causes, and lets its takeovers go first.
	minGrantClaimDelay = time.Second
	// grantRequestTimeout ends a table.GrantRequest that the engine has not repeated.
	grantRequestTimeout = time.Second
)

// GrantRequest is the Input that carries a table.GrantRequest.
type GrantRequest table.GrantRequest

func (input GrantRequest) applyTo(r *Replica) {
	index := slices.IndexFunc(r.sessions, func(session *session) bool {
		return session.transport != nil && uint64(session.transport.connection) == input.TransportID
	})
	if index < 0 || r.isStopped {
		return
	}
	session := r.sessions[index]
	if input.HasFailed {
		r.abandonTransport(session)
		return
	}
	if t := session.transport; t.negotiator.RenewSSRCs(input.SSRCs) {
		t.requestOffer(r.uptime)
	}
	if input.Ballot != 0 {
		r.sendToSession(session, protocol.ServerMessage{Ballot: &protocol.Ballot{TransportID: session.transport.generation, Number: input.Ballot}})
	}
	if input.NeedsClaim && r.writer != nil {
		r.requestGrantClaim()
	}
}

// abandonTransport ends a transport whose indexes belong to another replica. Only that of an active replica is in use.
func (r *Replica) abandonTransport(session *session) {
	if r.isActive() {
		r.discardTransport(session, string(protocol.CodeTransportFailed), errors.New("the previous owner's transport could not be continued"))
		return
	}
	session.transport, r.tableChanged = nil, true
	r.closeConnection(session, protocol.Errorf(protocol.CodeTransportFailed, "another node may have continued the transport"))
}

// requestGrantClaim starts a new epoch, which gives this replica the indexes that a lost standby has not used.
func (r *Replica) requestGrantClaim() {
	m, w := &r.mover, r.writer
	if m.claimAt == 0 || r.uptime-m.claimRequestedAt > grantRequestTimeout {
		m.claimAt = r.uptime + minGrantClaimDelay + time.Duration(r.config.Random.Int64N(int64(minGrantClaimDelay)))
	}
	if m.claimRequestedAt = r.uptime; r.uptime >= m.claimAt && !w.status.Degraded && w.handover.target == nil {
		m.claimAt, r.effects.NeedsReclaim = 0, true
	}
}

func (r *Replica) handleVote(session *session, vote protocol.Ballot) {
	if t := session.transport; t.move.MayMove && vote.TransportID == t.generation && vote.Number != t.move.Vote {
		t.move.Vote, r.tableChanged = vote.Number, true
	}
}
