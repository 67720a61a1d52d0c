package owner

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

func (o *Owner) freezeTableIfHandedOver() {
	if !o.isHandoverImminent() || len(o.sessions) == 0 {
		return
	}
	o.outgoing.frozenUntil = o.uptime + FrozenTableDuration
	o.outgoing.frozenSessions = slices.DeleteFunc(o.sessions, func(session *session) bool { return session.transport == nil })
	if o.write != nil && o.write.batch != nil {
		// The batch in flight may have been saved before the claim, so the table omits what that removes.
		for _, session := range o.outgoing.frozenSessions {
			session.transport.entry = restrictEntry(o.buildTableEntry(session), session, o.write.batch.State)
		}
	}
	o.effects.Table = o.buildTable(o.outgoing.frozenSessions)
}

// updateFrozenTable applies the batch that was in flight at the claim, once the store reports it as saved.
func (o *Owner) updateFrozenTable(saved room.State) {
	o.state = saved
	sessions := slices.DeleteFunc(o.outgoing.frozenSessions, func(session *session) bool {
		_, live := saved.FindSession(session.hash)
		return !live
	})
	for _, session := range sessions {
		o.refreshSubscriptions(session)
	}
	o.effects.Table = o.buildTable(sessions)
}

// restrictEntry removes the streams of entry, which may be nil, that state mutes or whose track or
// session it removes. An unsubscribe protects nobody, so it waits for its commit.
func restrictEntry(entry *table.Transport, session *session, state room.State) *table.Transport {
	if entry == nil {
		return nil
	}
	entry.Uplinks = slices.DeleteFunc(entry.Uplinks, func(uplink table.Uplink) bool {
		track, _, exists := state.FindTrack(uplink.TrackID)
		return !exists || track.Muted
	})
	if _, live := state.FindSession(session.hash); !live {
		entry.Downlinks = nil
	}
	return entry
}

func (o *Owner) isTableFrozen() bool {
	return o.uptime < o.outgoing.frozenUntil
}
