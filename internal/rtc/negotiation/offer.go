package negotiation

import (
	"slices"
	"strconv"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// serverMidPrefix separates the server's mids from the numeric mids of clients.
	serverMidPrefix = "s"
	maxPayloadType  = 127
)

// pendingOffer is an unanswered local offer and the sections that it proposes.
type pendingOffer struct {
	message  *protocol.Offer
	sections []section
	// endingSSRCs are those of the negotiated streams that the offer removes.
	endingSSRCs map[uint32]bool
}

// createOfferIfNeeded returns nil unless the state is stable and the intent differs from it.
func (n *Negotiator) createOfferIfNeeded(output *Output) *protocol.Offer {
	if n.pending != nil || !n.intent.dirty || n.isPaused {
		return nil
	}
	sections := n.planSections()
	if n.needsRestart {
		n.needsRestart, output.StreamsChanged = false, true
		n.renewCredentials()
	} else if slices.Equal(sections, n.sections) {
		n.intent.dirty = false
		return nil
	}
	n.startSpareStreams(sections, output)
	return n.createOffer(sections, output)
}

// OfferIdleSection offers one section without a track if there is none, so that the transport can connect before its first track.
func (n *Negotiator) OfferIdleSection() (output Output) {
	if n.pending == nil && len(n.sections) == 0 {
		layout := newLayout(nil)
		n.allocateSection(layout, Track{})
		output.Message = &protocol.Negotiation{Offer: n.createOffer(layout.sections, &output)}
	}
	return output
}

func (n *Negotiator) createOffer(sections []section, output *Output) *protocol.Offer {
	n.lastOfferID++
	offer := &protocol.Offer{
		ID:     n.lastOfferID,
		SDP:    n.marshalDescription(LocalOffer, sections),
		Tracks: make(map[string]string, len(n.intent.tracks)),
	}
	for _, s := range sections {
		if s.local.trackID != "" {
			offer.Tracks[s.mid] = s.local.trackID
		}
	}
	n.pending = &pendingOffer{message: offer, sections: sections, endingSSRCs: map[uint32]bool{}}
	for index, s := range n.sections {
		if s.local.ssrc != 0 && s.local != sections[index].local {
			n.pending.endingSSRCs[s.local.ssrc] = true
		}
	}
	output.addTransition(LocalOffer, Stable, HaveLocalOffer, offer.ID)
	return offer
}

// planSections applies the intent to a copy of the stable sections. A track that is already sent
// keeps its section and SSRC.
func (n *Negotiator) planSections() []section {
	sections := append(make([]section, 0, len(n.sections)+max(len(n.intent.tracks)-len(n.sending), 0)), n.sections...)
	unassigned := n.intent.collectOfferable()
	for index, s := range sections {
		if track := s.getLocalTrack(); unassigned[track] && !slices.Contains(n.expiredSSRCs, s.local.ssrc) {
			delete(unassigned, track)
		} else if !s.local.isSpare() || !n.hasAllocated(s.local.ssrc) {
			sections[index].local = source{}
		}
	}
	n.assignSpareStreams(sections, unassigned)
	missingSpareCount := n.countMissingSpareStreams(sections)
	if len(unassigned)+missingSpareCount == 0 {
		return sections
	}
	layout, spareGroups := newLayout(sections), collectSpareGroups(sections)
	for _, track := range n.intent.tracks {
		if unassigned[track] {
			index := n.allocateSection(layout, track)
			layout.sections[index].local = n.allocateSource(track)
			layout.sections[index].local.spareGroup = spareGroups[track.SyncGroup]
		}
	}
	n.addSpareStreams(layout, missingSpareCount)
	return layout.sections
}

// layout indexes the sections of an offer under construction, so that adding a track takes
// constant time.
type layout struct {
	sections []section
	// idle and recyclable hold the ascending indexes of the owned sections without a track, and of
	// the owned sections that are rejected.
	idle                map[codec.Codec][]int
	recyclable          []int
	remoteMids          map[string]bool
	formatByPayloadType map[uint8]payloadFormat
	// extensions has the ids that any section uses.
	extensions table.Extensions
	hasVideo   bool
}

// payloadFormat is what a payload type names: a codec, or the retransmissions of one.
type payloadFormat struct {
	codec codec.Codec
	isRTX bool
}

func newLayout(sections []section) *layout {
	l := &layout{
		sections:            sections,
		idle:                map[codec.Codec][]int{},
		remoteMids:          map[string]bool{},
		formatByPayloadType: map[uint8]payloadFormat{},
	}
	for index, s := range sections {
		l.formatByPayloadType[s.localPayloadType] = payloadFormat{codec: s.codec}
		if s.rtxPayloadType != 0 {
			l.formatByPayloadType[s.rtxPayloadType] = payloadFormat{codec: s.codec, isRTX: true}
		}
		l.extensions, l.hasVideo = sdp.MergeExtensions(l.extensions, s.extensions), l.hasVideo || s.kind == sdp.Video && !s.rejected
		switch {
		case !s.owned:
			l.remoteMids[s.mid] = true
		case s.rejected:
			l.recyclable = append(l.recyclable, index)
		case s.local.ssrc == 0:
			l.idle[s.codec] = append(l.idle[s.codec], index)
		}
	}
	return l
}

// allocateSection returns the index of an idle section for track. If there is none it creates one,
// at the index of a rejected section if possible.
func (n *Negotiator) allocateSection(l *layout, track Track) (index int) {
	kind, payloadType := sdp.GetKind(track.Codec), track.Codec.GetDefaultPayloadType()
	if idle := l.idle[track.Codec]; len(idle) > 0 {
		l.idle[track.Codec] = idle[1:]
		return idle[0]
	}
	if len(l.recyclable) > 0 {
		index, l.recyclable = l.recyclable[0], l.recyclable[1:]
	} else {
		index = len(l.sections)
		l.sections = append(l.sections, section{})
	}
	// Chromium gives a new transceiver only the extensions of the first one of its kind, and pion only its codecs. The
	// server's first video section therefore lists what a client needs in order to publish later: simulcast and RTX.
	isFirstVideo := kind == sdp.Video && !l.hasVideo && n.config.Role == Impolite
	l.sections[index] = section{
		mid:              n.allocateMid(l.remoteMids),
		kind:             kind,
		protocol:         sdp.ProtocolSRTP,
		codec:            track.Codec,
		owned:            true,
		localPayloadType: l.allocatePayloadType(payloadFormat{codec: track.Codec}, payloadType),
		extensions:       n.allocateExtensions(l, kind, isFirstVideo),
	}
	if isFirstVideo {
		l.hasVideo, l.sections[index].rtxPayloadType = true, l.allocatePayloadType(payloadFormat{codec: track.Codec, isRTX: true}, payloadType+1)
	}
	return index
}

// allocatePayloadType returns the first payload type from preferred that no other format uses. Within
// a BUNDLE group a payload type names one codec.
func (l *layout) allocatePayloadType(format payloadFormat, preferred uint8) uint8 {
	payloadType := preferred
	for ; payloadType < maxPayloadType; payloadType++ {
		if user, used := l.formatByPayloadType[payloadType]; !used || user == format {
			break
		}
	}
	l.formatByPayloadType[payloadType] = format
	return payloadType
}

// allocateMid returns a mid that this side has never used and that is not in remoteMids.
func (n *Negotiator) allocateMid(remoteMids map[string]bool) string {
	for {
		mid := strconv.FormatUint(n.nextMid, 10)
		n.nextMid++
		if n.config.Role == Impolite {
			mid = serverMidPrefix + mid
		}
		if !remoteMids[mid] {
			return mid
		}
	}
}

// rollBackOffer discards the pending offer. The intent stays dirty, so a later offer carries it.
// The offer's new SSRCs were never sent, and the peer may not know them, so they are released.
func (n *Negotiator) rollBackOffer(cause protocol.OfferOutcome, output *Output) {
	for index, s := range n.pending.sections {
		if s.local != getSection(n.sections, index).local {
			for ssrc := range s.local.listSSRCs {
				delete(n.ssrcs, ssrc)
			}
		}
	}
	output.Transitions = append(output.Transitions,
		Transition{Operation: Rollback, From: HaveLocalOffer, To: Stable, OfferID: n.pending.message.ID, Cause: cause})
	n.pending = nil
}
