package history

import (
	"fmt"
	"net/url"
	"strings"
)

// Directions of a Section, as its author sees them.
const (
	SendReceive = "sendrecv"
	SendOnly    = "sendonly"
	ReceiveOnly = "recvonly"
	Inactive    = "inactive"
)

// Section is the summary of one SDP media section.
type Section struct {
	Mid string
	// Media is the media type of the m= line, such as audio.
	Media string
	// Direction is Inactive for a rejected section too.
	Direction string
	// TrackID is the track that the offer maps to Mid. It is empty in an answer.
	TrackID string
}

// Sends reports whether the section's author sends on it.
func (s Section) Sends() bool {
	return s.Direction == SendOnly || s.Direction == SendReceive
}

// Receives reports whether the section's author receives on it.
func (s Section) Receives() bool {
	return s.Direction == ReceiveOnly || s.Direction == SendReceive
}

// SummarizeSDP reduces sdp and an offer's map from mid to track id to the text that a history stores
// in place of both: "mid,media,direction,track;" for each section. It accepts any input.
func SummarizeSDP(sdp string, tracks map[string]string) string {
	var summary strings.Builder
	session, remainder, found := strings.Cut(sdp, "\nm=")
	defaultDirection := scanSection(session, SendReceive).Direction
	for found {
		var text string
		text, remainder, found = strings.Cut(remainder, "\nm=")
		section := scanSection(text, defaultDirection)
		for _, field := range [...]string{section.Mid, section.Media, section.Direction} {
			summary.WriteString(url.QueryEscape(field))
			summary.WriteByte(',')
		}
		summary.WriteString(url.QueryEscape(tracks[section.Mid]))
		summary.WriteByte(';')
	}
	return summary.String()
}

// scanSection parses the text that follows "m=".
func scanSection(text, defaultDirection string) Section {
	mediaLine, attributes, _ := strings.Cut(text, "\n")
	media, parameters, _ := strings.Cut(mediaLine, " ")
	section := Section{Media: media, Direction: defaultDirection}
	rejected := strings.HasPrefix(parameters, "0 ")
	for line := range strings.SplitSeq(attributes, "\n") {
		switch line = strings.TrimSuffix(line, "\r"); line {
		case "a=" + SendReceive, "a=" + SendOnly, "a=" + ReceiveOnly, "a=" + Inactive:
			section.Direction = line[len("a="):]
		case "a=bundle-only":
			rejected = false
		default:
			if mid, ok := strings.CutPrefix(line, "a=mid:"); ok {
				section.Mid = mid
			}
		}
	}
	if rejected {
		section.Direction = Inactive
	}
	return section
}

// ParseSummary decodes the result of SummarizeSDP.
func ParseSummary(summary string) ([]Section, error) {
	sections := make([]Section, 0, strings.Count(summary, ";"))
	for summary != "" {
		text, remainder, terminated := strings.Cut(summary, ";")
		fields := strings.Split(text, ",")
		if !terminated || len(fields) != 4 {
			return nil, fmt.Errorf("SDP summary section %.80q is not \"mid,media,direction,track;\"", text)
		}
		for i, field := range fields {
			var err error
			if fields[i], err = url.QueryUnescape(field); err != nil {
				return nil, fmt.Errorf("SDP summary section %.80q: %w", text, err)
			}
		}
		sections = append(sections, Section{Mid: fields[0], Media: fields[1], Direction: fields[2], TrackID: fields[3]})
		summary = remainder
	}
	return sections, nil
}
