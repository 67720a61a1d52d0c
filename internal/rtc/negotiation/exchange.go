package negotiation

import (
	"cmp"
	"fmt"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/protocol"
)

const declinedReason = "the peer's description does not receive on the track's section"

// exchange is the stable state that a remote description leads to. Preparing one has no effect.
type exchange struct {
	// operation is RemoteOffer or RemoteAnswer.
	operation Operation
	role      Role
	remote    sdp.Description
	sections  []section
	// declined holds the ids of the local tracks that remote does not receive.
	declined map[string]bool
}

// prepareExchange merges the description in text into base: the stable sections for an offer, and
// the offered sections for an answer. trackIDs is as in protocol.Offer.Tracks.
func (n *Negotiator) prepareExchange(operation Operation, base []section, text string, trackIDs map[string]string) (exchange, error) {
	if len(n.ssrcs) > maxSSRCs {
		return exchange{}, fmt.Errorf("transport has used %d SSRCs, the limit is %d", len(n.ssrcs), maxSSRCs)
	}
	remote, err := sdp.ParseUpdate(text, listCodecs(base))
	if err != nil {
		return exchange{}, err
	}
	if err := n.checkTransport(operation, remote); err != nil {
		return exchange{}, err
	}
	count := len(remote.Sections)
	if count < len(base) || (count > len(base) && operation == RemoteAnswer) {
		return exchange{}, fmt.Errorf("SDP has %d sections, the local description has %d", count, len(base))
	}
	e := exchange{operation: operation, role: n.config.Role, remote: remote, sections: make([]section, count), declined: map[string]bool{}}
	for index, remoteSection := range remote.Sections {
		if e.sections[index], err = e.mergeSection(getSection(base, index), remoteSection, trackIDs); err != nil {
			return exchange{}, fmt.Errorf("section %d: %w", index, err)
		}
	}
	return e, nil
}

// listCodecs returns the codec of each section. A rejected one, which an offer may recycle, has the zero value.
func listCodecs(sections []section) []codec.Codec {
	codecs := make([]codec.Codec, len(sections))
	for index := range sections {
		if !sections[index].rejected {
			codecs[index] = sections[index].codec
		}
	}
	return codecs
}

// mergeSection returns s updated by the peer's section at the same index.
func (e *exchange) mergeSection(s section, remote sdp.Section, trackIDs map[string]string) (section, error) {
	isOffer, acceptsLocal := e.operation == RemoteOffer, remote.Receives && remote.Codec == s.codec
	remote.Mid = cmp.Or(remote.Mid, s.mid) // Only its index identifies a rejected section without a mid.
	if s.mid != remote.Mid || s.kind != remote.Kind {
		// Only an offer may append a section or recycle a rejected one.
		if !isOffer || (s.mid != "" && !s.rejected) {
			return section{}, fmt.Errorf("has kind %s and mid %q, expected %s and %q", remote.Kind, remote.Mid, s.kind, s.mid)
		}
		s = section{mid: remote.Mid, kind: remote.Kind}
	}
	if isOffer {
		s.protocol, s.codec, s.localPayloadType = remote.Protocol, remote.Codec, remote.PayloadType
		if err := s.updateRemoteTrackID(remote, trackIDs); err != nil {
			return section{}, err
		}
	} else if s.rejected {
		return s, nil
	}
	s.rejected, s.remoteSends, s.remotePayloadType = remote.Rejected, remote.Sends, remote.PayloadType
	isUplink := e.role == Impolite && !s.owned
	s.extensions, s.rids, s.remote = selectExtensions(remote.Extensions, s.kind, isUplink), remote.RIDs, source{trackID: s.remote.trackID}
	if s.hasRemoteTrack() {
		s.remote.ssrc, s.remote.upperSSRCs, s.remote.rids = remote.SSRC, remote.UpperSSRCs, remote.RIDs
	}
	if e.role == Polite || remote.RTXPayloadType == 0 {
		s.rtxPayloadType = 0
	} else if isOffer {
		s.rtxPayloadType = remote.RTXPayloadType
	}
	if s.hasRemoteTrack() && s.rtxPayloadType != 0 {
		s.remote.rtxSSRCs = remote.RTXSSRCs
	}
	if s.local.ssrc != 0 && !acceptsLocal {
		e.declined[s.local.trackID] = true
		s.local = source{}
	}
	return s, nil
}

// updateRemoteTrackID applies the track map of an offer. Without a map the previous id holds.
func (s *section) updateRemoteTrackID(remote sdp.Section, trackIDs map[string]string) error {
	id, named := trackIDs[s.mid]
	switch {
	case !remote.Sends || (!named && len(trackIDs) > 0):
		s.remote.trackID = ""
	case named && id != s.remote.trackID:
		s.remote.trackID = id
		return protocol.ValidateTrackID(id)
	}
	return nil
}

// hasRemoteTrack is false for a sending section that no offer has named. Its media is ignored.
func (s *section) hasRemoteTrack() bool {
	return s.remoteSends && s.remote.trackID != ""
}

// checkCodecs returns the ids of the offered tracks that have no supported codec, and the error of the first.
func checkCodecs(offer sdp.Description, trackIDByMid map[string]string) (trackIDs []string, firstErr error) {
	for _, s := range offer.Sections {
		if id, isNamed := trackIDByMid[s.Mid]; isNamed && s.SendsUnsupportedCodec {
			err := fmt.Errorf("track %.256q on mid %q has no supported codec, expected Opus for audio, and VP8 or H.264 (constrained baseline, packetization mode 1) for video", id, s.Mid)
			trackIDs, firstErr = append(trackIDs, id), cmp.Or(firstErr, err)
		}
	}
	return trackIDs, firstErr
}

// checkRemoteTracks returns the ids of the peer's unacceptable tracks, and the error of the first.
// Streams that are already negotiated take precedence over new ones.
func (n *Negotiator) checkRemoteTracks(sections []section) (trackIDs []string, firstErr error) {
	accepted := sourceSet{trackIDs: map[string]bool{}, ssrcs: map[uint32]bool{}}
	var changed []*section
	for index := range sections {
		s := &sections[index]
		if s.remote.isActive() && s.remote == getSection(n.sections, index).remote {
			accepted.add(s.remote)
		} else if s.hasRemoteTrack() {
			changed = append(changed, s)
		}
	}
	for _, s := range changed {
		if err := n.checkRemoteTrack(s, accepted); err != nil {
			trackIDs, firstErr = append(trackIDs, s.remote.trackID), cmp.Or(firstErr, err)
		} else {
			accepted.add(s.remote)
		}
	}
	return trackIDs, firstErr
}

func (n *Negotiator) checkRemoteTrack(s *section, accepted sourceSet) error {
	id := s.remote.trackID
	for ssrc := range s.remote.listSSRCs {
		if !accepted.trackIDs[id] && (accepted.ssrcs[ssrc] || !n.ssrcs.allowsRemote(ssrc, s.mid)) {
			return fmt.Errorf("track %q on mid %q has SSRC %d, which another stream has used", id, s.mid, ssrc)
		}
	}
	switch {
	case !s.remote.isActive():
		return fmt.Errorf("track %q on mid %q has neither a nonzero a=ssrc nor a=simulcast with the MID and RID extensions", id, s.mid)
	case accepted.trackIDs[id]:
		return fmt.Errorf("track %q on mid %q is also on another section", id, s.mid)
	case n.config.Role == Impolite && len(accepted.trackIDs) >= protocol.MaxTracksPerParticipant:
		return fmt.Errorf("track %q exceeds the limit of %d tracks", id, protocol.MaxTracksPerParticipant)
	default:
		return nil
	}
}

type sourceSet struct {
	trackIDs map[string]bool
	ssrcs    map[uint32]bool
}

func (set sourceSet) add(s source) {
	set.trackIDs[s.trackID] = true
	for ssrc := range s.listSSRCs {
		set.ssrcs[ssrc] = true
	}
}

// commitExchange makes e the stable state.
func (n *Negotiator) commitExchange(e exchange, output *Output) {
	n.applyTransport(e.operation, e.remote, output)
	n.recordExtensionIDs(e.remote)
	n.remoteVersion = e.remote.Version
	n.setStableSections(e.sections, output)
	n.intent.rejectTracks(e.declined, declinedReason, output)
}
