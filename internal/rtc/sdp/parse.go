package sdp

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

// maxCandidateFormats limits the formats of one section that findCodec examines, which keeps its time linear. Chromium
// lists up to ten variants of H.264.
const maxCandidateFormats = 32

// Parse reads and validates an offer or an answer, in time linear in len(text). The result is safe
// to pass to Marshal and shares no memory with text.
func Parse(text string) (Description, error) { return ParseUpdate(text, nil) }

// ParseUpdate is Parse for a description whose first sections already have currentCodecs. Such a section keeps its codec
// if it lists it. Any other gets VP8 if it lists that, as at a node of 0.3.0, and otherwise H.264.
func ParseUpdate(text string, currentCodecs []codec.Codec) (Description, error) {
	session, err := parseDocument(text)
	if err != nil {
		return Description{}, fmt.Errorf("invalid SDP syntax: %w", err)
	}
	if count := len(session.media); count == 0 || count > maxSections {
		return Description{}, fmt.Errorf("SDP has %d sections, expected 1 to %d", count, maxSections)
	}
	description := Description{
		SessionID: session.sessionID,
		Version:   session.version,
		ICELite:   session.attributes.contains("ice-lite"),
	}
	indexByMid, err := description.parseSectionHeaders(&session)
	if err != nil {
		return Description{}, err
	}
	for index, current := range currentCodecs[:min(len(currentCodecs), len(description.Sections))] {
		description.Sections[index].Codec = current
	}
	if err := description.parseBundle(&session, indexByMid); err != nil {
		return Description{}, err
	}
	return description, nil
}

// parseSectionHeaders sets the mid, kind and protocol of every section and marks it rejected.
func (d *Description) parseSectionHeaders(session *document) (indexByMid map[string]int, err error) {
	d.Sections = make([]Section, len(session.media))
	indexByMid = make(map[string]int, len(d.Sections))
	for index, media := range session.media {
		mid, hasMid := media.attributes.find("mid")
		if !isToken(mid) && (hasMid || media.isEnabled()) {
			return nil, fmt.Errorf("section %d has mid %.40q, expected a token of 1 to %d bytes", index, mid, maxTokenBytes)
		}
		if previous, found := indexByMid[mid]; found && hasMid {
			return nil, fmt.Errorf("sections %d and %d both have mid %q", previous, index, mid)
		}
		indexByMid[mid] = index
		d.Sections[index] = Section{
			Mid:      strings.Clone(mid),
			Kind:     Kind(internString(media.kind, string(Audio), string(Video))),
			Protocol: internString(media.protocol, ProtocolSRTP),
			Rejected: true,
		}
	}
	return indexByMid, nil
}

// internString returns the element of constants that equals value, or else a copy of value.
func internString(value string, constants ...string) string {
	if index := slices.Index(constants, value); index >= 0 {
		return constants[index]
	}
	return strings.Clone(value)
}

// parseBundle reads the supported sections of the first BUNDLE group, and the transport of the
// first of them. It consumes indexByMid.
func (d *Description) parseBundle(session *document, indexByMid map[string]int) error {
	mids := findBundleMids(session.attributes)
	if len(mids) == 0 && slices.ContainsFunc(session.media, media.isEnabled) {
		return errors.New("a=group:BUNDLE is missing")
	}
	defaultDirection := session.attributes.findDirection("sendrecv")
	for _, mid := range mids {
		index, found := indexByMid[mid]
		if !found {
			return fmt.Errorf("a=group:BUNDLE has unknown or repeated mid %.40q", mid)
		}
		delete(indexByMid, mid)
		section, media := &d.Sections[index], session.media[index]
		err := section.parseMedia(media, defaultDirection)
		if err == nil && !section.Rejected && d.BundleTag == "" {
			d.BundleTag = section.Mid
			err = d.parseTransport(slices.Concat(media.attributes, session.attributes))
		}
		if err != nil {
			return fmt.Errorf("section with mid %q: %w", mid, err)
		}
	}
	return nil
}

func findBundleMids(attributes attributeList) []string {
	for value := range attributes.findAll("group") {
		if mids, found := strings.CutPrefix(value, "BUNDLE "); found {
			return strings.Fields(mids)
		}
	}
	return nil
}

func (d *Description) parseTransport(attributes attributeList) (err error) {
	if !attributes.contains("rtcp-mux") {
		return errors.New("a=rtcp-mux is missing")
	}
	if d.Setup, err = parseSetup(attributes); err != nil {
		return err
	}
	d.Endpoint, err = parseEndpoint(attributes)
	return err
}

// parseMedia clears Rejected and sets the remaining fields, if media is enabled and supported.
func (s *Section) parseMedia(media media, defaultDirection string) (err error) {
	selected, payloadType, found := findCodec(media, s.Codec)
	direction := media.attributes.findDirection(defaultDirection)
	sends := direction == "sendrecv" || direction == "sendonly"
	if !found || !media.isEnabled() {
		s.SendsUnsupportedCodec = sends && media.isEnabled() && s.Kind != Application
		return nil
	}
	s.Rejected = false
	s.Codec, s.PayloadType = selected, payloadType
	s.Extensions = parseExtensions(media.attributes)
	s.Sends = sends
	s.Receives = direction == "sendrecv" || direction == "recvonly"
	if s.SSRC, err = parsePrimarySSRC(media.attributes); err != nil {
		return err
	}
	if err = s.parseLayers(media.attributes); err != nil {
		return err
	}
	return s.parseRTX(media)
}

// findCodec returns current if media lists it, and otherwise the first that it lists in the order of package codec.
func findCodec(media media, current codec.Codec) (selected codec.Codec, payloadType uint8, found bool) {
	if !strings.Contains(media.protocol, "RTP/") {
		return 0, 0, false
	}
	candidateCount := 0
	for value := range media.attributes.findAll("rtpmap") {
		format, encoding, _ := strings.Cut(value, " ")
		candidate, isKnown := codec.FindByEncoding(encoding)
		if !isKnown || GetKind(candidate) != Kind(media.kind) || found && candidate != current && candidate >= selected {
			continue
		}
		if candidateCount++; candidateCount > maxCandidateFormats {
			break
		}
		if number, isValid := media.parsePayloadType(format); isValid && media.hasParametersOf(candidate, format) {
			if selected, payloadType, found = candidate, number, true; candidate == current {
				break
			}
		}
	}
	return selected, payloadType, found
}

// hasParametersOf reports whether the fmtp attribute of format, which may be absent, describes c.
func (m *media) hasParametersOf(c codec.Codec, format string) bool {
	return c.AcceptsParameters(func(name string) string {
		for value := range m.attributes.findAll("fmtp") {
			if described, parameters, _ := strings.Cut(value, " "); described == format {
				return findParameter(parameters, name)
			}
		}
		return ""
	})
}

// conflictsWithRTCP reports whether payloadType with the marker bit is an RTCP packet type (RFC 5761, section 4).
func conflictsWithRTCP(payloadType uint64) bool { return payloadType >= 64 && payloadType <= 95 }

// parsePrimarySSRC returns the first member of an SSRC group, whose other members are repair
// streams, or else the first SSRC, or else 0.
func parsePrimarySSRC(attributes attributeList) (uint32, error) {
	value, found := attributes.find("ssrc-group")
	if found {
		_, value, _ = strings.Cut(value, " ")
	} else if value, found = attributes.find("ssrc"); !found {
		return 0, nil
	}
	value, _, _ = strings.Cut(value, " ")
	return parseSSRC(value)
}

func parseSSRC(value string) (uint32, error) {
	ssrc, err := strconv.ParseUint(value, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("SSRC %.40q is not an unsigned 32-bit integer", value)
	}
	return uint32(ssrc), nil
}
