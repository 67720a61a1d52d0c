package replica

import (
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

// qualityDelayPerEntry follows each entry of a protocol.Quality before the next message on its connection. A client thus
// gets at most ten entries a second, and a room's cost stays linear in its size.
const qualityDelayPerEntry = 100 * time.Millisecond

// Quality is the Input that has the ratings that are not good, by the id of their table.Transport.
type Quality struct{ Ratings map[uint64]quality.Rating }

// qualityBoard is the last Quality of an active replica.
type qualityBoard struct {
	entries []protocol.ParticipantQuality
	// version counts the inputs. isMeasured is false from a deactivation until the next one.
	version    uint64
	isMeasured bool
}

// qualitySubscription is the state of a connection whose client has protocol.CapabilityQuality.
type qualitySubscription struct {
	// version is that of the board from which sent is derived, or 0 before the first message of an activation.
	version    uint64
	sent       []protocol.ParticipantQuality
	nextSendAt time.Duration
}

func (input Quality) applyTo(r *Replica) {
	r.quality = qualityBoard{version: r.quality.version + 1, isMeasured: true}
	for _, session := range r.sessions {
		if session.transport == nil {
			continue
		}
		if rating, isDegraded := input.Ratings[uint64(session.transport.connection)]; isDegraded {
			r.quality.entries = append(r.quality.entries, rating.Describe(session.identity))
		}
	}
	slices.SortFunc(r.quality.entries, func(a, b protocol.ParticipantQuality) int { return strings.Compare(a.Identity, b.Identity) })
}

// sendQualityIfDue runs in every Step, for each connection.
func (r *Replica) sendQualityIfDue(session *session) {
	r.quality.isMeasured = r.quality.isMeasured && r.isActive()
	if session.connection == nil || session.connection.quality == nil {
		return
	}
	subscription := session.connection.quality
	if !r.quality.isMeasured {
		subscription.version = 0
		return
	}
	if subscription.version == r.quality.version || r.uptime < subscription.nextSendAt {
		return
	}
	entries, isFirst := r.listVisibleQuality(session), subscription.version == 0
	if subscription.version = r.quality.version; isFirst || !slices.Equal(entries, subscription.sent) {
		subscription.sent, subscription.nextSendAt = entries, r.uptime+time.Duration(len(entries))*qualityDelayPerEntry
		r.sendToSession(session, protocol.ServerMessage{Quality: &protocol.Quality{Participants: entries}})
	}
}

// listVisibleQuality tells a session that may not receive the room's media only of itself, and nobody of a hidden
// participant or of another group.
func (r *Replica) listVisibleQuality(session *session) []protocol.ParticipantQuality {
	stored, isLive := r.state.FindSession(session.hash)
	return slices.DeleteFunc(slices.Clone(r.quality.entries), func(entry protocol.ParticipantQuality) bool {
		participant, isPresent := r.state.FindParticipant(entry.Identity)
		return entry.Identity != session.identity && (!isLive || !stored.Grants.Subscribe || !isPresent || participant.Kind.IsHidden()) ||
			!r.isInAudience(session, entry.Identity)
	})
}
