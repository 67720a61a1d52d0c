package negotiation

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// section is one media section of both descriptions of an exchange.
type section struct {
	mid      string
	kind     sdp.Kind
	protocol string
	codec    codec.Codec
	// owned tells that this side created the section. A side sends only on sections that it owns,
	// but accepts the peer's streams on any.
	owned    bool
	rejected bool
	// Each description names the payload type that its author expects to receive.
	localPayloadType, remotePayloadType uint8
	// rtxPayloadType is that of the retransmissions that this side receives, or 0.
	rtxPayloadType uint8
	// extensions are those of the peer's latest description that this side accepts.
	extensions table.Extensions
	// rids are those of the peer's latest description. A browser drops the layers that a description omits, even
	// on an idle section.
	rids sdp.RIDList
	// remoteSends is the direction of the peer's latest description.
	remoteSends bool
	// local is zero unless this side sends. remote has the track id from the peer's latest offer,
	// and an SSRC while the peer sends that track.
	local, remote source
}

// source is the track of one side on one section. It is active if it has an ssrc or, if remote, rids.
type source struct {
	trackID    string
	ssrc       uint32
	upperSSRCs sdp.UpperSSRCs
	rtxSSRCs   sdp.RTXSSRCs
	rids       sdp.RIDList
	// syncGroup and isStereo are zero in a remote source.
	syncGroup uint32
	isStereo  bool
	// spareGroup, unless it is 0, replaces syncGroup in descriptions. It is the group with which a spare stream was
	// negotiated, and is shared by the later tracks of its syncGroup.
	spareGroup uint32
}

func (s *section) getLocalTrack() Track {
	return Track{ID: s.local.trackID, Codec: s.codec, LayerCount: s.local.countLayers(), IsStereo: s.local.isStereo, SyncGroup: s.local.syncGroup}
}

// describe returns the section as it appears in a LocalOffer or a LocalAnswer.
func (s *section) describe(operation Operation, role Role) sdp.Section {
	trackID := s.local.trackID
	if s.local.isSpare() {
		trackID = "spare-" + s.mid // Without an msid, the section would have no group.
	}
	return sdp.Section{
		Mid:      s.mid,
		Kind:     s.kind,
		Protocol: s.protocol,
		Rejected: s.rejected,
		Sends:    s.local.ssrc != 0,
		// An offer receives on the peer's idle sections too. If "inactive" crossed a browser's offer to send
		// there again, the browser would not repeat that offer. The server does so on its own as well,
		// because pion never receives again on a section that two offers have made inactive.
		Receives:       s.remoteSends || (operation == LocalOffer && s.local.ssrc == 0 && (!s.owned || role == Impolite)),
		Codec:          s.codec,
		PayloadType:    s.localPayloadType,
		RTXPayloadType: s.rtxPayloadType,
		Extensions:     s.extensions,
		SSRC:           s.local.ssrc,
		UpperSSRCs:     s.local.upperSSRCs,
		RIDs:           s.rids,
		SendsStereo:    s.local.isStereo,
		SyncGroup:      cmp.Or(s.local.spareGroup, s.local.syncGroup),
		TrackID:        trackID,
	}
}

// marshalDescription returns the next version of the local description.
func (n *Negotiator) marshalDescription(operation Operation, sections []section) string {
	n.version++
	description := sdp.Description{
		SessionID: n.sessionID,
		Version:   n.version,
		BundleTag: n.bundleTag,
		Endpoint:  n.local,
		Setup:     n.chooseSetup(operation),
		ICELite:   n.config.Role == Impolite && !n.config.ControlsICE,
		Sections:  make([]sdp.Section, len(sections)),
	}
	for index, s := range sections {
		description.Sections[index] = s.describe(operation, n.config.Role)
		if description.BundleTag == "" && !s.rejected {
			description.BundleTag = s.mid
		}
	}
	return description.Marshal()
}

// setStableSections stores the sections of a completed exchange and derives the streams.
func (n *Negotiator) setStableSections(sections []section, output *Output) {
	sending, receiving := make([]table.Stream, 0, len(n.intent.tracks)), make([]table.Stream, 0, len(n.receiving)+1)
	var labels map[string]table.Label
	for _, s := range sections {
		if s.local.trackID != "" {
			sending = s.appendStreams(sending, s.local, s.remotePayloadType)
		}
		if s.remote.isActive() {
			receiving, labels = s.appendStreams(receiving, s.remote, s.localPayloadType), s.addLabels(labels)
		}
		for ssrc := range s.remote.listSSRCs {
			n.ssrcs[ssrc] = s.mid
		}
	}
	if !slices.Equal(sending, n.sending) || !slices.Equal(receiving, n.receiving) || !maps.Equal(labels, n.labels) {
		n.sending, n.receiving, n.labels = slices.Clip(sending), slices.Clip(receiving), labels
		output.StreamsChanged = true
	}
	n.sections = sections
}

// getSection returns sections[index], or the zero section if index is beyond the end.
func getSection(sections []section, index int) section {
	if index < len(sections) {
		return sections[index]
	}
	return section{}
}
