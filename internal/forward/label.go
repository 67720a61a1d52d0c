package forward

import (
	"slices"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/mirror"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// maxBoundSSRCs limits the SSRCs that one transport may identify by their labels.
const maxBoundSSRCs = 1024

// labelBindings holds the SSRCs of the uplinks that the SDP identifies by a table.Label. A browser stops sending the
// label once it has a receiver report, so a binding outlives its uplink.
type labelBindings struct {
	// uplinks are those of the current table.
	uplinks     []table.Uplink
	ssrcByLabel map[table.Label]uint32
	// usedSSRCs keeps a late or replayed packet from undoing a newer binding.
	usedSSRCs map[uint32]bool
	// rtxSSRCByLabel has the last SSRC that retransmitted each layer.
	rtxSSRCByLabel map[table.Label]uint32
	// changedAt is when the last SSRC was bound to an uplink.
	changedAt time.Time
}

func (b *labelBindings) bindSSRC(label table.Label, ssrc uint32) {
	if b.usedSSRCs == nil {
		b.ssrcByLabel, b.rtxSSRCByLabel, b.usedSSRCs = map[table.Label]uint32{}, map[table.Label]uint32{}, map[uint32]bool{}
	}
	b.ssrcByLabel[label], b.usedSSRCs[ssrc] = ssrc, true
}

// restoreBindings takes those of the transport's previous replica.
func (b *labelBindings) restoreBindings(bindings []mirror.Binding) {
	for _, binding := range bindings {
		if b.bindSSRC(binding.Label, binding.SSRC); binding.RTXSSRC != 0 {
			b.rtxSSRCByLabel[binding.Label], b.usedSSRCs[binding.RTXSSRC] = binding.RTXSSRC, true
		}
	}
}

// resolveUplinks returns uplinks with the SSRCs that are bound, and without those that still have none.
func (b *labelBindings) resolveUplinks(uplinks []table.Uplink) []table.Uplink {
	if !slices.ContainsFunc(uplinks, func(entry table.Uplink) bool { return entry.Label != table.Label{} }) {
		b.uplinks = nil
		return uplinks
	}
	b.uplinks = uplinks
	var resolved []table.Uplink
	for _, entry := range uplinks {
		ssrc, isBound := b.ssrcByLabel[entry.Label]
		if isBound {
			entry.SSRC = ssrc
		}
		if isBound || entry.Label == (table.Label{}) {
			resolved = append(resolved, entry)
		}
	}
	return resolved
}

// bindUplink returns the uplink that the header extensions of an SRTP datagram with the unknown ssrc name, or nil.
func (p *peer) bindUplink(ssrc uint32, datagram []byte) *uplink {
	b, plaintext := &p.bindings, &p.router.worker.plaintext
	if len(b.uplinks) == 0 || b.usedSSRCs[ssrc] || len(b.usedSSRCs) == maxBoundSSRCs || !p.session.AuthenticateHeader(datagram, plaintext) {
		return nil
	}
	index := slices.IndexFunc(b.uplinks, func(entry table.Uplink) bool {
		return plaintext.RTP.PayloadType == entry.PayloadType && hasLabel(&plaintext.RTP.Header, entry, entry.Extensions.RID)
	})
	if index < 0 {
		return nil
	}
	b.bindSSRC(b.uplinks[index].Label, ssrc)
	b.changedAt = p.router.now
	p.router.applyTable(p.router.table)
	return p.uplinks[ssrc]
}

// matchRTX reports whether the SSRC in an authenticated header retransmits entry, which resolveUplinks has returned.
// It binds an SSRC whose header names the layer.
func (b *labelBindings) matchRTX(entry table.Uplink, header *rtp.Header) bool {
	if !b.usedSSRCs[header.SSRC] && len(b.usedSSRCs) < maxBoundSSRCs && hasLabel(header, entry, entry.Extensions.RepairedRID) {
		b.rtxSSRCByLabel[entry.Label], b.usedSSRCs[header.SSRC] = header.SSRC, true
	}
	ssrc, isBound := b.rtxSSRCByLabel[entry.Label]
	return isBound && ssrc == header.SSRC
}

// hasLabel reports whether header has the MID of entry, and its RID in the extension with ridExtensionID.
func hasLabel(header *rtp.Header, entry table.Uplink, ridExtensionID uint8) bool {
	return entry.Label.RID != "" && entry.Label.RID == string(header.GetExtension(ridExtensionID)) &&
		entry.Label.MID == string(header.GetExtension(entry.Extensions.MID))
}
