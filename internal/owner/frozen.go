package owner

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/forward/table"
	"github.com/wovenleaf/rsfu/internal/room"
)

func (o *Owner) freezeTableIfHandedOver() {
	if !o.isHandoverImminent() || len(o.sessions) == 0 {
		return
	}
	o.outgoing.frozenUntil = o.uptime + frozenTableDuration
	o.effects.Table = o.buildTable()
	if o.write == nil || o.write.batch == nil {
		return
	}
	// The batch in flight may have been saved before the claim, so the table omits what that removes.
	for _, session := range o.sessions {
		if session.transport != nil {
			session.transport.entry = restrictEntry(o.buildTableEntry(session), session, o.write.batch.State)
		}
	}
	o.effects.Table = o.buildTable()
	o.outgoing.savedTable = o.buildTableForState(o.write.batch.State)
}

// buildTableForState overwrites the transports' subscriptions, so only an Owner that is stopping may call it.
func (o *Owner) buildTableForState(state room.State) *table.Table {
	defer func(committed room.State) { o.state = committed }(o.state)
	o.state = state
	for _, session := range o.sessions {
		if _, live := state.FindSession(session.hash); !live {
			session.transport = nil
		} else if session.transport != nil {
			o.refreshSubscriptions(session)
		}
	}
	return o.buildTable()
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
