package replica

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// waitingReportTimeout outlasts the gap in reports while a client replaces a held Hello.
const waitingReportTimeout = 2 * time.Second

// Waiting is the Input that reports sessions whose clients have reached another node, but not this one.
type Waiting struct {
	Sessions []room.SecretHash
	// IsIndirect tells that the report did not come in a probe. It may only repeat what a session's packets show here.
	IsIndirect bool
}

// applyTo restarts the resume window of each session.
func (input Waiting) applyTo(r *Replica) {
	for _, hash := range input.Sessions {
		session := r.findSession(hash)
		if r.writer != nil && session != nil && !r.isResponsive(session) && (!input.IsIndirect || !r.writer.hasOnlyMedia(session)) {
			session.waitsElsewhereUntil, session.absentFor = r.uptime+waitingReportTimeout, 0
		}
	}
}

func (w *writer) isWaitingElsewhere(session *session) bool {
	return w.replica.uptime < session.waitsElsewhereUntil
}

// addSearchRequest makes heartbeat ask for a search, if one can help. An SDK of the previous release ignores SearchURL, and
// searches all of its nodes and FallbackURLs.
func (w *writer) addSearchRequest(heartbeat *protocol.Heartbeat) {
	heartbeat.SearchURL = w.status.SearchURL
	heartbeat.Degraded = w.status.IsIsolated || heartbeat.SearchURL != ""
	if heartbeat.SearchURL != "" && !slices.Contains(w.status.FallbackURLs, heartbeat.SearchURL) {
		heartbeat.FallbackURLs = append(slices.Clone(w.status.FallbackURLs), heartbeat.SearchURL)
	}
}
