package sdp

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// relevantKeys are the attributes that Parse reads.
var relevantKeys = map[string]bool{
	"group": true, "ice-lite": true, "ice-ufrag": true, "ice-pwd": true, "fingerprint": true, "setup": true, "candidate": true,
	"mid": true, "bundle-only": true, "rtcp-mux": true, "rtpmap": true, "extmap": true, "ssrc": true, "ssrc-group": true,
	"simulcast": true, "fmtp": true,
	"sendrecv": true, "sendonly": true, "recvonly": true, "inactive": true,
}

// document is the lines of a description that Parse reads, as substrings of its text. A general parser
// takes several times as long; see journal/decisions/sdp-subset.md.
type document struct {
	sessionID, version uint64
	attributes         attributeList
	media              []media
}

// media is an "m=" line and its attributes.
type media struct {
	kind, protocol string
	// formats are separated by spaces.
	formats    string
	port       uint64
	attributes attributeList
}

func parseDocument(text string) (d document, err error) {
	if !strings.HasPrefix(text, "v=0") {
		return document{}, errors.New("first line is not v=0")
	}
	// unused is the capacity that remains for the attributes of later sections.
	unused, current := make(attributeList, 0, len(text)/48), &d.attributes
	d.media = make([]media, 0, min(strings.Count(text, "\nm="), maxSections))
	for line := range strings.Lines(text) {
		switch line = strings.TrimSpace(line); {
		case line == "":
		case len(line) < 2 || line[1] != '=':
			err = errors.New("expected TYPE=VALUE")
		case line[0] == 'a':
			if key, value, _ := strings.Cut(line[2:], ":"); relevantKeys[key] {
				unused = append(unused, attribute{key, value})
				*current = unused
			}
		case line[0] == 'm':
			d.media = append(d.media, media{})
			added := &d.media[len(d.media)-1]
			unused, current, err = unused[len(unused):], &added.attributes, added.parseLine(line[2:])
		case line[0] == 'o':
			err = d.parseOrigin(line[2:])
		}
		if err != nil {
			return document{}, fmt.Errorf("line %.60q: %w", line, err)
		}
	}
	return d, nil
}

func (d *document) parseOrigin(value string) error {
	var idErr, versionErr error
	fields := strings.SplitN(value, " ", 4)
	if len(fields) == 4 {
		d.sessionID, idErr = strconv.ParseUint(fields[1], 10, 64)
		d.version, versionErr = strconv.ParseUint(fields[2], 10, 64)
	}
	if len(fields) != 4 || idErr != nil || versionErr != nil {
		return errors.New("expected a user name, a session id, a version and an address")
	}
	return nil
}

func (m *media) parseLine(value string) (err error) {
	var port string
	m.kind, value, _ = strings.Cut(value, " ")
	port, value, _ = strings.Cut(value, " ")
	m.protocol, m.formats, _ = strings.Cut(value, " ")
	m.port, err = strconv.ParseUint(port, 10, 16)
	isValid := err == nil && isToken(m.kind)
	for part := range strings.SplitSeq(m.protocol, "/") {
		isValid = isValid && isToken(part)
	}
	if !isValid || len(m.protocol) > maxTokenBytes {
		return errors.New("expected a kind, a port and a protocol")
	}
	return nil
}

// parsePayloadType reports whether format is a usable payload type that the "m=" line lists.
func (m *media) parsePayloadType(format string) (payloadType uint8, isValid bool) {
	number, err := strconv.ParseUint(format, 10, 7)
	return uint8(number), err == nil && m.hasFormat(format) && !conflictsWithRTCP(number)
}

func (m *media) hasFormat(expected string) bool {
	for format := range strings.FieldsSeq(m.formats) {
		if format == expected {
			return true
		}
	}
	return false
}

// isEnabled reports whether the author uses the section. Port 0 does not disable a bundle-only one.
func (m media) isEnabled() bool { return m.port != 0 || m.attributes.contains("bundle-only") }

const maxTokenBytes = 32

// isToken reports whether value is a short SDP token (RFC 8866, section 9), which is safe to write back.
func isToken(value string) bool {
	return value != "" && len(value) <= maxTokenBytes && !strings.ContainsFunc(value, func(r rune) bool {
		return r <= ' ' || r > '~' || strings.ContainsRune(`"(),/:;<=>?@[\]`, r)
	})
}
