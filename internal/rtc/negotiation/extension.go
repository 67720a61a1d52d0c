package negotiation

import (
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// selectExtensions returns the elements of available that a section of kind uses. isUplink tells that this side is the
// server, and that the client has created the section.
func selectExtensions(available table.Extensions, kind sdp.Kind, isUplink bool) table.Extensions {
	switch {
	case kind == sdp.Video:
		available.AudioLevel = 0
		return available
	case isUplink:
		// Audio has no RTX. With a transport-wide number, a browser would repeat a packet's nonce with another header.
		return table.Extensions{AudioLevel: available.AudioLevel}
	default:
		return table.Extensions{AudioLevel: available.AudioLevel, TransportSequence: available.TransportSequence, MID: available.MID}
	}
}

// recordExtensionIDs notes the ids that remote uses, because a browser may refuse other ones later.
func (n *Negotiator) recordExtensionIDs(remote sdp.Description) {
	for index := range remote.Sections {
		n.extensionIDs = sdp.MergeExtensions(n.extensionIDs, remote.Sections[index].Extensions)
	}
}

// allocateExtensions returns the extensions of a new section of l.
func (n *Negotiator) allocateExtensions(l *layout, kind sdp.Kind, acceptsSimulcast bool) table.Extensions {
	l.extensions = sdp.CompleteExtensions(sdp.MergeExtensions(l.extensions, n.extensionIDs))
	extensions := selectExtensions(l.extensions, kind, false)
	if !acceptsSimulcast {
		extensions.MID, extensions.RID, extensions.RepairedRID = 0, 0, 0
	}
	// Without this, Chromium gives the MID another id in its first video offer. If that offer crosses the server's first
	// video section, Chromium refuses the latter.
	if len(l.sections) == 1 && n.config.Role == Impolite {
		extensions.MID = l.extensions.MID
	}
	return extensions
}
