package replica

import (
	"github.com/wovenleaf/rsfu/internal/room/messages"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// HistoryRead asks the driver to run Scan against the store, without blocking the room. It needs exactly one HistoryResult.
type HistoryRead struct {
	Connection ConnectionID
	Scan       messages.Scan
}

// HistoryResult is the Input that answers Read with the results of its Scan.
type HistoryResult struct {
	Read HistoryRead
	Page protocol.HistoryPage
	Err  error
}

// historyQueries is the state of one connection's reads of the history. One runs at a time.
type historyQueries struct {
	// waiting is the last query that has not started, or nil.
	waiting   *protocol.HistoryQuery
	isRunning bool
}

// historyServer is the part of a writer that paces the reads of the history.
type historyServer struct {
	replica *Replica
	limiter messages.Limiter
	// nextIndex is the session that startReads tries first, so that a limited room serves its readers in turn.
	nextIndex int
}

func newHistoryServer(r *Replica) historyServer {
	return historyServer{replica: r, limiter: messages.NewLimiter(messages.HistoryRates)}
}

// startReads starts the waiting queries that their rates allow. The others wait.
func (h *historyServer) startReads() {
	r, firstIndex := h.replica, h.nextIndex
	for offset := range r.sessions {
		index := (firstIndex + offset) % len(r.sessions)
		session := r.sessions[index]
		if session.connection == nil {
			continue
		}
		if queries := &session.connection.history; queries.waiting != nil && !queries.isRunning && h.limiter.Spend(session.identity, 1, r.now) == nil {
			r.effects.HistoryReads = append(r.effects.HistoryReads, HistoryRead{Connection: session.connection.id, Scan: messages.Scan{
				Room: r.config.Room, History: r.state.History.Expire(r.now), Epoch: r.position.Epoch, Reader: r.getReader(session), Query: *queries.waiting,
			}})
			*queries, h.nextIndex = historyQueries{isRunning: true}, index+1
		}
	}
}

// applyTo sends nothing to a session that has ended meanwhile. After a change of owner the client repeats its query.
func (input HistoryResult) applyTo(r *Replica) {
	session := r.attached[input.Read.Connection]
	if session == nil {
		return
	}
	session.connection.history.isRunning = false
	if r.getWriter(input.Read.Scan.Epoch) == nil {
		return
	}
	page := input.Page
	if input.Err != nil {
		page = protocol.HistoryPage{ID: input.Read.Scan.Query.ID, Error: protocol.Errorf(protocol.CodeRetry, "the store has not answered")}
	}
	if store.IsPermanent(input.Err) {
		page.Error = protocol.Errorf(protocol.CodeUnreadableHistory, "a stored part of the history is damaged")
	}
	for _, part := range messages.SplitPage(page) {
		r.sendToSession(session, protocol.ServerMessage{History: &part})
	}
}
