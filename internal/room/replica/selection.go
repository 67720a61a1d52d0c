package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/selection"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// spareStreamCount microphones can unmute at once, and be heard before the subscriber's answer.
const spareStreamCount = 4

var (
	// reorderRate limits the changes of the order that change a selection. Each causes up to two offers per client.
	reorderRate = tokenRate{interval: time.Second, burst: 6}
	// unmuteReorderRate leaves half of that burst to speech.
	unmuteReorderRate = tokenRate{interval: reorderRate.interval, burst: reorderRate.burst / 2}
	// largeRoomOfferRate limits the offers on each transport. Otherwise a class that keeps changing its mutes would cause
	// one per round trip.
	largeRoomOfferRate = tokenRate{interval: 250 * time.Millisecond, burst: 4}
)

// tokenRate describes a token bucket, whose state is the uptime at which it is full again.
type tokenRate struct {
	interval time.Duration
	burst    int
}

func (r tokenRate) hasToken(fullAt, uptime time.Duration) bool {
	return fullAt-uptime <= time.Duration(r.burst-1)*r.interval
}

func (r tokenRate) takeToken(fullAt *time.Duration, uptime time.Duration) {
	*fullAt = max(*fullAt, uptime) + r.interval
}

// Loudness is the Input that has the loudness in dBov of each table.Transport whose microphone has speech.
type Loudness struct{ ByTransportID map[uint64]float64 }

// trackRanking is the part of the selections that a large room's clients share.
type trackRanking struct {
	isLarge bool
	// order is decided by the active replica, and speakers is its last Loudness.
	order    selection.Order
	speakers selection.Speakers
	// joined has all identities in the order of their joins, and ranked in that of order.
	joined, ranked []string
	// rankByTrackID is the index of each track's publisher in ranked.
	rankByTrackID map[string]int
	// budgetFullAt is the state of reorderRate.
	budgetFullAt time.Duration

	// These are buffers.
	selector   selection.Selector
	subscribed []protocol.Track
	candidates []selection.Candidate
}

// transportSelection is the result of the last selection for one transport. It is zero unless the room is large.
type transportSelection struct {
	trackIDs  map[string]bool
	announced protocol.Selection
	// heardIdentities are the publishers of the selected audio that is not muted.
	heardIdentities []string
}

// update follows a change of state.
func (t *trackRanking) update(state room.State) {
	if t.isLarge = state.IsLarge(); !t.isLarge {
		*t = trackRanking{subscribed: t.subscribed}
		return
	}
	// Sessions are sorted by identity, so all replicas break ties alike.
	sessions := slices.Clone(state.Sessions())
	slices.SortStableFunc(sessions, func(a, b *room.Session) int { return a.JoinedAt.Compare(b.JoinedAt) })
	t.joined = t.joined[:0]
	for _, session := range sessions {
		t.joined = append(t.joined, session.Identity)
	}
	t.setOrder(state, t.order)
}

func (t *trackRanking) setOrder(state room.State, order selection.Order) {
	t.order, t.ranked, t.rankByTrackID = order, order.SortIdentities(t.joined), make(map[string]int, len(t.rankByTrackID))
	for rank, identity := range t.ranked {
		publisher, _ := state.FindParticipant(identity)
		for _, track := range publisher.Tracks {
			t.rankByTrackID[track.ID] = rank
		}
	}
}

// selectTracks removes the tracks that are not selected from subscribed. previous is its last result for that transport.
func (t *trackRanking) selectTracks(subscribed []protocol.Track, preferences table.Preferences, previous transportSelection) ([]protocol.Track, transportSelection) {
	t.candidates = t.candidates[:0]
	for _, track := range subscribed {
		preference := preferences.Tracks[track.ID]
		if track.Kind.IsVideo() {
			preference = preferences.GetPreference(track.ID)
		}
		t.candidates = append(t.candidates, selection.Candidate{
			Track: track, Rank: t.rankByTrackID[track.ID], Priority: preference.Priority, IsHidden: preference.Hidden && track.Kind.IsVideo(),
			IsSelected: previous.trackIDs[track.ID],
		})
	}
	selected, next := subscribed[:0], transportSelection{trackIDs: make(map[string]bool, len(previous.trackIDs)), announced: t.selector.Select(t.candidates)}
	for index := range t.candidates {
		if c := &t.candidates[index]; c.IsSelected {
			selected, next.trackIDs[c.Track.ID] = append(selected, c.Track), true
			if c.Track.Kind == protocol.KindAudio && !c.Track.Muted {
				next.heardIdentities = append(next.heardIdentities, t.ranked[c.Rank])
			}
		}
	}
	return selected, next
}

// listSelectedTracks returns the tracks to negotiate with session. The result is valid until the next call.
func (r *Replica) listSelectedTracks(session *session) []protocol.Track {
	transport, previous := session.transport, session.transport.selection
	tracks, audioCount := r.ranking.subscribed[:0], 0
	for track := range r.state.Subscriptions(session.identity) {
		if track.IsDecodable(transport.codecs) {
			if tracks = append(tracks, track); track.Kind == protocol.KindAudio {
				audioCount++
			}
		}
	}
	r.ranking.subscribed, transport.selection = tracks, transportSelection{}
	if participant, _ := r.state.FindParticipant(session.identity); r.ranking.isLarge && participant.Kind != protocol.ParticipantRecorder {
		tracks, transport.selection = r.ranking.selectTracks(tracks, session.preferences, previous)
		if audioCount > protocol.MaxSelectedAudio && transport.negotiator.KeepSpareStreams(spareStreamCount) {
			transport.requestOffer(r.uptime)
		}
		if slices.ContainsFunc(tracks, func(track protocol.Track) bool {
			return !previous.trackIDs[track.ID] && !track.Muted && !track.Kind.IsVideo()
		}) {
			transport.nextPassiveOfferAt = 0 // A standby cannot hedge that audio before its offer.
		}
	}
	transport.needsAnnouncement = transport.needsAnnouncement || !transport.selection.announced.Equal(previous.announced)
	return tracks
}

// isOfferPaced reports whether a changed intent of transport must wait for largeRoomOfferRate.
func (r *Replica) isOfferPaced(transport *transport) bool {
	return r.ranking.isLarge && !largeRoomOfferRate.hasToken(transport.offerBudgetFullAt, r.uptime)
}

func (r *Replica) chargeOffer(transport *transport) {
	if r.ranking.isLarge {
		largeRoomOfferRate.takeToken(&transport.offerBudgetFullAt, r.uptime)
	}
}

// announceSelection follows the events and the welcome of its Step, and precedes the offer.
func (r *Replica) announceSelection(session *session) {
	if session.transport.needsAnnouncement {
		r.sendPaused(session)
		r.sendSpeakers(session)
	}
}

// refreshRanking follows events, and precedes the refresh of the subscriptions.
func (r *Replica) refreshRanking(events []protocol.Event) {
	t := &r.ranking
	if t.update(r.state); !t.isLarge || !r.isActive() || !unmuteReorderRate.hasToken(t.budgetFullAt, r.uptime) {
		return
	}
	order := t.order
	for _, event := range events {
		if r.opensMicrophone(event) {
			order = order.AdvanceUnmuted(order.SortIdentities(t.joined), t.speakers, event.Identity)
		}
	}
	if !slices.Equal(order, t.order) {
		t.setOrder(r.state, order)
		if r.countOpenMicrophones() > protocol.MaxSelectedAudio {
			reorderRate.takeToken(&t.budgetFullAt, r.uptime)
		}
	}
}

// opensMicrophone is false for a join, or every join of an unmuted class would change every selection.
func (r *Replica) opensMicrophone(event protocol.Event) bool {
	if event.Type != protocol.EventUnmuted && event.Type != protocol.EventPublished {
		return false
	}
	publisher, _ := r.state.FindParticipant(event.Identity)
	return slices.ContainsFunc(publisher.Tracks, func(track protocol.Track) bool {
		return isOpenMicrophone(track) && (track.ID == event.TrackID || event.Track != nil && track.ID == event.Track.ID)
	})
}

func isOpenMicrophone(track protocol.Track) bool {
	return track.Kind == protocol.KindAudio && !track.Muted
}

func (r *Replica) countOpenMicrophones() (count int) {
	for publisher := range r.state.ParticipantsOfKind("") {
		if slices.ContainsFunc(publisher.Tracks, isOpenMicrophone) {
			count++
		}
	}
	return count
}

func (input Loudness) applyTo(r *Replica) {
	t := &r.ranking
	if !t.isLarge || !r.isActive() {
		return
	}
	t.speakers = selection.Speakers{}
	for _, session := range r.sessions {
		if session.transport == nil {
			continue
		}
		if loudness, isSpeaking := input.ByTransportID[uint64(session.transport.connection)]; isSpeaking {
			t.speakers[session.identity] = loudness
		}
	}
	if reorderRate.hasToken(t.budgetFullAt, r.uptime) && r.applyOrder(t.order.AdvanceSpeakers(t.ranked, t.speakers)) {
		reorderRate.takeToken(&t.budgetFullAt, r.uptime)
	}
}

// applyOrder reports whether order changes any selection.
func (r *Replica) applyOrder(order selection.Order) (changesSelection bool) {
	if slices.Equal(order, r.ranking.order) {
		return false
	}
	r.ranking.setOrder(r.state, order)
	for _, session := range r.sessions {
		// The order decides nothing for a client whose playable tracks all fit.
		if transport := session.transport; transport != nil && !transport.selection.announced.IsZero() {
			previous := transport.selection.trackIDs
			r.refreshSubscriptions(session)
			changesSelection = changesSelection || !maps.Equal(previous, transport.selection.trackIDs)
		}
	}
	return changesSelection
}

// followOrder adopts the owner's order. An empty one counts only beside a snapshot, which may be of another owner.
func (r *Replica) followOrder(follow Follow) {
	if (len(follow.SpeakerOrder) > 0 || follow.Snapshot != nil) && r.ranking.isLarge && !r.isActive() {
		r.applyOrder(follow.SpeakerOrder)
	}
}

// limitSpeakers bounds the sorted speakers of a large room to session itself and those whom it hears.
func (r *Replica) limitSpeakers(session *session, speakers []string) []string {
	heard := session.transport.selection
	if heard.trackIDs == nil || len(speakers) <= protocol.MaxSelectedAudio {
		return speakers
	}
	limited := slices.DeleteFunc(append(slices.Clone(heard.heardIdentities), session.identity), func(identity string) bool {
		_, isSpeaking := slices.BinarySearch(speakers, identity)
		return !isSpeaking
	})
	slices.Sort(limited)
	return slices.Compact(limited)
}
