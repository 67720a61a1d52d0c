package sdp

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// ridPattern admits the ids that fit a one-byte header extension (RFC 8851, section 10).
var ridPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,16}$`)

// UpperSSRCs holds the SSRCs of the spatial layers from 1 on.
type UpperSSRCs [table.MaxLayers - 1]uint32

// GetSSRCs returns the elements before the first 0.
func (u *UpperSSRCs) GetSSRCs() []uint32 {
	if index := slices.Index(u[:], 0); index >= 0 {
		return u[:index]
	}
	return u[:]
}

// RIDList is empty, or has 2 to table.MaxLayers distinct RTP stream ids, separated by semicolons.
type RIDList string

// SplitRIDs returns the ids in order.
func (l RIDList) SplitRIDs() []string {
	if l == "" {
		return nil
	}
	return strings.Split(string(l), ";")
}

// parseLayers ignores the layers beyond table.MaxLayers.
func (s *Section) parseLayers(attributes attributeList) error {
	if s.Kind == Video && s.Extensions.MID != 0 && s.Extensions.RID != 0 {
		s.RIDs = parseRIDs(attributes)
	}
	if s.RIDs != "" {
		s.SSRC = 0 // Firefox declares SSRCs too, without relating them to the ids.
		return nil
	}
	for value := range attributes.findAll("ssrc-group") {
		if members, found := strings.CutPrefix(value, "SIM "); found && s.Kind == Video {
			return s.parseSimulcastGroup(strings.SplitN(members, " ", table.MaxLayers+1))
		}
	}
	return nil
}

// parseRIDs takes the first alternative of each layer, and ignores whether it is paused.
func parseRIDs(attributes attributeList) RIDList {
	value, _ := attributes.find("simulcast")
	fields := strings.SplitN(value, " ", 4)
	index := slices.Index(fields, "send")
	if index < 0 || index+1 == len(fields) {
		return ""
	}
	var rids []string
	for layer := range strings.SplitSeq(fields[index+1], ";") {
		rid, _, _ := strings.Cut(strings.TrimPrefix(layer, "~"), ",")
		if len(rids) == table.MaxLayers || !ridPattern.MatchString(rid) || slices.Contains(rids, rid) {
			break
		}
		rids = append(rids, rid)
	}
	if len(rids) < 2 {
		return ""
	}
	return RIDList(strings.Join(rids, ";"))
}

func (s *Section) parseSimulcastGroup(members []string) error {
	var ssrcs [table.MaxLayers]uint32
	for index, member := range members[:min(len(members), len(ssrcs))] {
		ssrc, err := parseSSRC(member)
		if err != nil {
			return err
		}
		if slices.Contains(ssrcs[:], ssrc) {
			return fmt.Errorf("a=ssrc-group:SIM has SSRC %d, expected distinct nonzero values", ssrc)
		}
		ssrcs[index] = ssrc
	}
	s.SSRC, s.UpperSSRCs = ssrcs[0], UpperSSRCs(ssrcs[1:])
	return nil
}

func (w *writer) writeLayers(s Section) {
	if s.RIDs != "" {
		for _, rid := range s.RIDs.SplitRIDs() {
			w.writeLine("a=rid:", rid, " recv")
		}
		w.writeLine("a=simulcast:recv ", string(s.RIDs))
	}
	if s.UpperSSRCs[0] == 0 {
		return
	}
	members := []string{formatDecimal(s.SSRC)}
	for _, ssrc := range s.UpperSSRCs.GetSSRCs() {
		w.writeLine("a=ssrc:", formatDecimal(ssrc), " cname:", formatDecimal(s.SyncGroup))
		members = append(members, formatDecimal(ssrc))
	}
	w.writeLine("a=ssrc-group:SIM ", strings.Join(members, " "))
}
