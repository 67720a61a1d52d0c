package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// No room moves for a session that has ended. If its client cannot reach the owner, the node that holds its Hello
// gives the final answer.

// EndedSession is a waiting session that an owner's committed state, at Sequence under Epoch, does not have.
type EndedSession struct {
	Room       string          `json:"room"`
	SecretHash room.SecretHash `json:"secret_hash"`
	// Reason is nil if the state does not remember the session.
	Reason   *protocol.Error `json:"reason,omitempty"`
	Epoch    int64           `json:"epoch"`
	Sequence uint64          `json:"sequence"`
}

// drainRetryDelay, with a client's jitter, is below indirectReportLifetime.
const drainRetryDelay = time.Second

// endedSessionRetention covers a client's delay between two Hellos, and its slowest dial.
const endedSessionRetention = 15 * time.Second

// endedSessionReport awaits a client's next Hello, because a draining node has refused the one that it reported.
type endedSessionReport struct {
	EndedSession
	expiresAt time.Duration
}

// reportEndedSessions tells the sender of probe which of its sessions are not live.
func (a *Agent) reportEndedSessions(probe Probe) {
	var sessions []EndedSession
	for _, waiting := range probe.Waiting {
		if running := a.running[waiting.Room]; running != nil && probe.Sender != (store.Node{}) {
			sessions = append(sessions, listEndedSessions(running.committed, waiting)...)
		}
	}
	if len(sessions) > 0 {
		a.emit(SendWaitingReport{Target: probe.Sender, Report: WaitingReport{Relayed: true, Ended: sessions}})
	}
}

func listEndedSessions(committed replica.Committed, waiting WaitingRoom) (sessions []EndedSession) {
	for _, hash := range waiting.Sessions {
		session := EndedSession{Room: waiting.Room, SecretHash: hash, Epoch: committed.Position.Epoch, Sequence: committed.State.Sequence}
		if ended, hasEnded := committed.State.FindEndedSession(hash); hasEnded {
			session.Reason = &ended.Reason
		}
		_, isLive := committed.State.FindSession(hash)
		isJoin := slices.ContainsFunc(waiting.Joins, func(join replica.WaitingJoin) bool { return join.SecretHash == hash })
		if session.Reason != nil || !isLive && !isJoin {
			sessions = append(sessions, session)
		}
	}
	return sessions
}

func (a *Agent) refuseEndedSessions(sessions []EndedSession) {
	for _, session := range sessions {
		if a.drain.active && len(a.endedSessions) < maxIndirectSessions {
			a.endedSessions[waitingSession{session.Room, session.SecretHash}] = endedSessionReport{session, a.uptime + endedSessionRetention}
		}
		if route := a.routes[session.Room]; route != nil {
			route.hellos = slices.DeleteFunc(route.hellos, func(held *heldHello) bool {
				err := session.findRefusal(held)
				if err != nil {
					a.refuseHello(held, err)
				}
				return err != nil
			})
		}
	}
}

// getDrainRefusal returns the error for a Hello that a draining node does not hold.
func (a *Agent) getDrainRefusal(roomName string, held *heldHello) *protocol.Error {
	if err := a.endedSessions[waitingSession{roomName, held.secretHash}].findRefusal(held); err != nil {
		return err
	}
	return &protocol.Error{Code: protocol.CodeRetry, Message: "node is draining", RetryAfterMilliseconds: drainRetryDelay.Milliseconds()}
}

// findRefusal returns the final error for held, or nil. A state that is older than what the client has seen may
// precede its join.
func (s EndedSession) findRefusal(held *heldHello) *protocol.Error {
	switch resume := held.Hello.Resume; {
	case held.secretHash != s.SecretHash:
		return nil
	case s.Reason != nil:
		return s.Reason
	case resume != nil && resume.Sequence > 0 && resume.Sequence <= s.Sequence && held.Hello.Epoch <= s.Epoch:
		return protocol.Errorf(protocol.CodeSessionNotFound, "room has no session with this secret")
	default:
		return nil
	}
}
