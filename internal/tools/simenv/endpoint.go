package simenv

import (
	"net/netip"
	"strings"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

// MediaEndpoint is that of every node. The clients use its fingerprint too.
var MediaEndpoint = replica.MediaEndpoint{
	Fingerprint: "sha-256 " + strings.Repeat("AB:", 31) + "AB", Candidates: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7900")},
}
