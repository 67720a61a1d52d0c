package sdp

import "net/netip"

// Endpoint holds the ICE and DTLS parameters of one side of a transport.
type Endpoint struct {
	// Ufrag and Password are the ICE credentials.
	Ufrag, Password string
	// Fingerprint identifies the DTLS certificate, as in "sha-256 AB:CD:...".
	Fingerprint string
	// Candidates are the UDP host candidates.
	Candidates []netip.AddrPort
}
