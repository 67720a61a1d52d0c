package simenv

import (
	"net/netip"
	"strings"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

// Fingerprint is that of every node and client.
var Fingerprint = "sha-256 " + strings.Repeat("AB:", 31) + "AB"

const firstMediaPort = 7900

// GetMediaAddress returns the media address of the node with nodeIndex.
func GetMediaAddress(nodeIndex int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(firstMediaPort+nodeIndex))
}

// GetNodeIndex is the inverse of GetMediaAddress.
func GetNodeIndex(mediaAddress netip.AddrPort) int {
	return int(mediaAddress.Port()) - firstMediaPort
}

// BuildMediaEndpoint returns the endpoint of the node with mediaAddress.
func BuildMediaEndpoint(mediaAddress netip.AddrPort) replica.MediaEndpoint {
	return replica.MediaEndpoint{Fingerprint: Fingerprint, Candidates: []netip.AddrPort{mediaAddress}}
}
