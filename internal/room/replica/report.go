package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/selection"
	"github.com/wovenleaf/rsfu/protocol"
)

// connectTimeout is how long a new transport counts as connecting.
const connectTimeout = time.Second

// Report is what the node's agent needs to know about a replica. It holds until the next one.
type Report struct {
	// Position is that of the last forwarding table.
	Position Position
	// IsOwner is cleared by a Demote, by the store's fence, and by the deletion or release of the room.
	IsOwner bool
	// Size, LinkLimits and SpeakerOrder are set by an owner.
	Size         Size
	LinkLimits   LinkLimits
	SpeakerOrder selection.Order
	// Quality is the encoding of an owner's room.QualitySummaries, for its standby. It is immutable.
	Quality []byte

	// The other fields are set by a replica that does not own the room.

	// IsNegotiating tells that a responsive link lacks one of its subscriptions, or its handshake.
	IsNegotiating bool
	// CanMove tells that an activation would continue the transports of all clients that have a link here.
	CanMove bool
	// ExpectsMove is CanMove, and also holds while a client has not confirmed the owner's last negotiation.
	ExpectsMove bool
	// HasSingleLinkClient tells that a session that is connected to the owner has no link here.
	HasSingleLinkClient bool
	// Waiting are the sessions whose clients look for an owner. SilentCount of them receive nothing from the
	// current one, and IsOwnerSilent tells that those are most of the room.
	Waiting       []room.SecretHash
	SilentCount   int
	IsOwnerSilent bool
	// HeardID is the ID of the last AwaitClient that a ping or a MediaReceived has followed.
	HeardID int64
}

// AwaitClient is the Input that asks a standby to report when it next hears any client. It also ends their wait for a tick.
type AwaitClient struct{ ID int64 }

func (input AwaitClient) applyTo(r *Replica) { r.awaited.id = input.ID }

type awaitedClient struct{ id, heardID int64 }

func (r *Replica) publishReport() {
	report := Report{Position: r.position, IsOwner: r.writer != nil}
	if report.IsOwner {
		report.Size, report.LinkLimits, report.SpeakerOrder = r.writer.getSize(), r.collectLinkLimits(), r.ranking.order
		report.Quality = r.qualityLog.feed
	} else {
		r.describeLinks(&report)
	}
	previous := r.reported
	if report.Position != previous.Position || report.IsOwner != previous.IsOwner || report.Size != previous.Size ||
		report.IsNegotiating != previous.IsNegotiating || report.HasSingleLinkClient != previous.HasSingleLinkClient ||
		report.CanMove != previous.CanMove || report.ExpectsMove != previous.ExpectsMove ||
		report.HeardID != previous.HeardID || !bytes.Equal(report.Quality, previous.Quality) ||
		!maps.Equal(report.LinkLimits, previous.LinkLimits) || !slices.Equal(report.SpeakerOrder, previous.SpeakerOrder) ||
		report.SilentCount != previous.SilentCount || report.IsOwnerSilent != previous.IsOwnerSilent || !slices.Equal(report.Waiting, previous.Waiting) {
		r.reported, r.effects.Report = report, &report
	}
}

func (r *Replica) describeLinks(report *Report) {
	report.HeardID = r.awaited.heardID
	report.IsNegotiating = r.awaitsConfirmations()
	report.CanMove, report.ExpectsMove = r.mover.describeMovability(r.sessions, r.position.Epoch)
	canServeSilentClient := false
	for _, session := range r.sessions {
		if session.connection == nil {
			report.HasSingleLinkClient = report.HasSingleLinkClient || r.isConnectedToOwner(session)
			continue
		}
		if r.uptime-session.connection.receivedAt < protocol.PassiveInterval+unresponsiveTimeout {
			report.IsNegotiating = report.IsNegotiating || session.transport.isNegotiating()
		}
		if ping := session.connection.lastPing; ping.NeedsOwner && r.isResponsive(session) {
			report.Waiting = append(report.Waiting, session.hash)
			if ping.OwnerSilent {
				report.SilentCount++
				canServeSilentClient = canServeSilentClient || r.mayHaveMediaPath(session)
			}
		}
	}
	// One report may have been queued by a stall of that client's own network.
	report.IsOwnerSilent = canServeSilentClient && report.SilentCount > 1 && 2*report.SilentCount > r.countPresentSessions(report.Waiting)
}

// mayHaveMediaPath reports whether the session's transport delivers packets, has none to deliver, or is still connecting.
func (r *Replica) mayHaveMediaPath(session *session) bool {
	return r.hasRecentMedia(session) || !session.transport.hasStreams || r.uptime-session.transport.createdAt < connectTimeout
}

// countPresentSessions counts the sessions that are connected to the owner, or among waiting.
func (r *Replica) countPresentSessions(waiting []room.SecretHash) (count int) {
	for _, session := range r.sessions {
		if r.isConnectedToOwner(session) || slices.Contains(waiting, session.hash) {
			count++
		}
	}
	return count
}

func (r *Replica) isConnectedToOwner(session *session) bool {
	participant, _ := r.state.FindParticipant(session.identity)
	return participant.Presence == protocol.PresenceConnected
}
