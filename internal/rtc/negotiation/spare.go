package negotiation

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/protocol"
)

// A spare stream is an audio section with a negotiated SSRC and no track. The peer ignores it until an offer, or a
// protocol.StartedStream, names its track. Its packets can therefore follow that at once, one round trip before those
// of a new section. A spare stream carries nothing before its track, and no other track afterward.

// spareGroupBit separates the synchronization groups of spare streams from those of Track.SyncGroup.
const spareGroupBit = 1 << 31

// KeepSpareStreams makes every later offer leave at least count spare streams, and reports whether that changes the intent.
// Only the impolite side may call it. A peer that declines one gets none from then on.
func (n *Negotiator) KeepSpareStreams(count int) (isChanged bool) {
	if isChanged = count > n.intent.spareCount; isChanged {
		n.intent.spareCount, n.intent.dirty = count, true
	}
	return isChanged
}

func (s *source) isSpare() bool { return s.ssrc != 0 && s.trackID == "" }

// assignSpareStreams gives the negotiated spare streams in sections to tracks of unassigned, which it removes from that set.
// It skips a track whose group is on another section, because the group of a negotiated SSRC cannot change.
func (n *Negotiator) assignSpareStreams(sections []section, unassigned map[Track]bool) {
	for _, track := range n.intent.tracks {
		if !unassigned[track] || track.Codec != codec.Opus || track.IsStereo {
			continue
		}
		index := n.findSpareStream(sections)
		if index < 0 {
			return
		}
		if !slices.ContainsFunc(sections, func(s section) bool { return s.local.trackID != "" && s.local.syncGroup == track.SyncGroup }) {
			sections[index].local.trackID, sections[index].local.syncGroup = track.ID, track.SyncGroup
			delete(unassigned, track)
		}
	}
}

// findSpareStream returns the index of a spare stream that both sections and the stable ones have, or -1.
func (n *Negotiator) findSpareStream(sections []section) int {
	for index := range n.sections {
		if local := &sections[index].local; local.isSpare() && *local == n.sections[index].local {
			return index
		}
	}
	return -1
}

// collectSpareGroups returns the source.spareGroup of each Track.SyncGroup that has one in sections.
func collectSpareGroups(sections []section) map[uint32]uint32 {
	groups := map[uint32]uint32{}
	for _, s := range sections {
		if s.local.trackID != "" && s.local.spareGroup != 0 {
			groups[s.local.syncGroup] = s.local.spareGroup
		}
	}
	return groups
}

// countMissingSpareStreams returns how many the next offer must add to sections.
func (n *Negotiator) countMissingSpareStreams(sections []section) int {
	if n.intent.areSparesDeclined {
		return 0
	}
	count := n.intent.spareCount
	for index := 0; index < len(sections) && count > 0; index++ {
		if sections[index].local.isSpare() {
			count--
		}
	}
	return count
}

// addSpareStreams uses no section whose track ends with this offer. If the offer names no track at all, the peer keeps
// the previous name of a section that still sends.
func (n *Negotiator) addSpareStreams(l *layout, count int) {
	l.idle[codec.Opus] = slices.DeleteFunc(l.idle[codec.Opus], func(index int) bool { return getSection(n.sections, index).local.ssrc != 0 })
	for range count {
		index, ssrc := n.allocateSection(l, Track{Codec: codec.Opus}), n.allocateSSRC()
		l.sections[index].local = source{ssrc: ssrc, spareGroup: ssrc | spareGroupBit}
	}
}

// startSpareStreams adds the spare streams that offered assigns to Sending. A rollback does not undo that, because their
// SSRCs are in use. The offer that replaces the spare streams then names their tracks again.
func (n *Negotiator) startSpareStreams(offered []section, output *Output) {
	var started []section
	for index, s := range n.sections {
		if s.local.isSpare() && offered[index].local.trackID != "" {
			if started == nil {
				started = slices.Clone(n.sections)
			}
			started[index].local = offered[index].local
		}
	}
	if started != nil {
		n.setStableSections(started, output)
	}
}

// startSpareStreamsEarly gives spare streams to the tracks that would otherwise wait for the answer to the outstanding offer.
// The offer that replaces those spare streams follows that answer.
func (n *Negotiator) startSpareStreamsEarly(output *Output) (started []protocol.StartedStream) {
	if n.pending == nil || !n.intent.dirty || n.findSpareStream(n.pending.sections) < 0 {
		return nil
	}
	offered, unassigned := slices.Clone(n.pending.sections), n.intent.collectOfferable()
	for _, s := range slices.Concat(n.sections, offered) {
		delete(unassigned, s.getLocalTrack())
	}
	n.assignSpareStreams(offered, unassigned)
	for index, s := range offered {
		if s.local != n.pending.sections[index].local {
			started = append(started, protocol.StartedStream{Mid: s.mid, SSRC: s.local.ssrc, TrackID: s.local.trackID})
		}
	}
	n.pending.sections = offered
	n.startSpareStreams(offered, output)
	return started
}

// receiveStartedStreams ignores a stream that an offer could not name so. The next offer then settles it.
func (n *Negotiator) receiveStartedStreams(started []protocol.StartedStream, output *Output) {
	for _, stream := range started {
		index := slices.IndexFunc(n.sections, func(s section) bool { return s.mid == stream.Mid && s.remoteSends && s.remote.trackID == "" })
		if n.config.Role != Polite || index < 0 || protocol.ValidateTrackID(stream.TrackID) != nil {
			continue
		}
		sections := slices.Clone(n.sections)
		sections[index].remote = source{trackID: stream.TrackID, ssrc: stream.SSRC}
		if _, err := n.checkRemoteTracks(sections); err != nil {
			continue
		}
		if n.setStableSections(sections, output); n.pending != nil {
			n.pending.sections[index].remote = sections[index].remote
		}
	}
}
