package negotiation

// maxSSRCs limits the streams over the lifetime of a transport, and so the size of its registry.
// A transport that exceeds it is discarded.
const maxSSRCs = 100_000

// ssrcRegistry maps every SSRC that a transport has used to the mid on which the peer sent it, or
// to localOwner. Reusing an SSRC could repeat an SRTP nonce, and moving one breaks Chromium's demuxer.
type ssrcRegistry map[uint32]string

// localOwner is not a valid mid.
const localOwner = ""

// allocateSSRC registers and returns an unused, nonzero SSRC.
func (n *Negotiator) allocateSSRC() uint32 {
	for {
		var ssrc uint32
		if n.config.FirstSSRC == nil {
			ssrc = n.config.Random.Uint32()
		} else {
			ssrc = *n.config.FirstSSRC + n.allocatedCount
			n.allocatedCount++
		}
		if _, used := n.ssrcs[ssrc]; !used && ssrc != 0 {
			n.ssrcs[ssrc] = localOwner
			return ssrc
		}
	}
}

// hasAllocated is false for a local SSRC from before a Restore. This side may continue a stream on that, but not start one.
func (n *Negotiator) hasAllocated(ssrc uint32) bool {
	return n.config.FirstSSRC == nil || ssrc-*n.config.FirstSSRC < n.allocatedCount
}

// allowsRemote reports whether the peer may send ssrc on mid. It may do so again on the same mid,
// where a browser continues one RTP stream from track to track.
func (r ssrcRegistry) allowsRemote(ssrc uint32, mid string) bool {
	owner, used := r[ssrc]
	return !used || owner == mid
}
