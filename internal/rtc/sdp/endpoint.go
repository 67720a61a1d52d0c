package sdp

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

const (
	// maxCandidates limits the candidates that Parse keeps. It ignores further ones.
	maxCandidates = 32
	// Lengths of the ICE credentials (RFC 8839, section 5.4).
	minUfragBytes      = 4
	minPasswordBytes   = 22
	maxCredentialBytes = 256

	fingerprintAlgorithm = "sha-256"
)

var (
	credentialPattern = regexp.MustCompile(`^[A-Za-z0-9+/]*$`)
	digestPattern     = regexp.MustCompile(`^[0-9A-Fa-f]{2}(:[0-9A-Fa-f]{2}){31}$`)
)

// Endpoint holds the ICE and DTLS parameters of one side of a transport.
type Endpoint struct {
	// Ufrag and Password are the ICE credentials.
	Ufrag, Password string
	// Fingerprint identifies the DTLS certificate, as in "sha-256 AB:CD:...".
	Fingerprint string
	// Candidates are the UDP host candidates. Marshal also writes a passive TCP candidate for each.
	Candidates []netip.AddrPort
}

func parseEndpoint(attributes attributeList) (Endpoint, error) {
	ufrag, ufragErr := parseCredential(attributes, "ice-ufrag", minUfragBytes)
	password, passwordErr := parseCredential(attributes, "ice-pwd", minPasswordBytes)
	fingerprint, fingerprintErr := parseFingerprint(attributes)
	endpoint := Endpoint{Ufrag: ufrag, Password: password, Fingerprint: fingerprint}
	for value := range attributes.findAll("candidate") {
		if address, ok := parseHostCandidate(value); ok && len(endpoint.Candidates) < maxCandidates {
			endpoint.Candidates = append(endpoint.Candidates, address)
		}
	}
	return endpoint, errors.Join(ufragErr, passwordErr, fingerprintErr)
}

// parseCredential omits the value from its errors, which may be logged.
func parseCredential(attributes attributeList, key string, minBytes int) (string, error) {
	value, _ := attributes.find(key)
	if len(value) < minBytes || len(value) > maxCredentialBytes {
		return "", fmt.Errorf("a=%s has %d bytes, expected %d to %d", key, len(value), minBytes, maxCredentialBytes)
	}
	if !credentialPattern.MatchString(value) {
		return "", fmt.Errorf("a=%s does not match %s", key, credentialPattern)
	}
	return strings.Clone(value), nil
}

// parseFingerprint returns the first SHA-256 fingerprint, with its digest in upper case.
func parseFingerprint(attributes attributeList) (string, error) {
	for value := range attributes.findAll("fingerprint") {
		algorithm, digest, _ := strings.Cut(value, " ")
		if !strings.EqualFold(algorithm, fingerprintAlgorithm) {
			continue
		}
		if !digestPattern.MatchString(digest) {
			return "", fmt.Errorf("a=fingerprint digest %.100q is not 32 colon-separated hexadecimal bytes", digest)
		}
		return fingerprintAlgorithm + " " + strings.ToUpper(digest), nil
	}
	return "", errors.New("a=fingerprint with algorithm " + fingerprintAlgorithm + " is missing")
}

// parseHostCandidate accepts only a UDP host candidate for RTP with a literal IP address.
func parseHostCandidate(value string) (address netip.AddrPort, ok bool) {
	// foundation, component, transport, priority, address, port, "typ", type
	fields := strings.Fields(value)
	if len(fields) < 8 || fields[1] != "1" || !strings.EqualFold(fields[2], "udp") || fields[7] != "host" {
		return netip.AddrPort{}, false
	}
	ip, ipErr := netip.ParseAddr(fields[4])
	port, portErr := strconv.ParseUint(fields[5], 10, 16)
	return netip.AddrPortFrom(ip.Unmap(), uint16(port)), ipErr == nil && portErr == nil && ip.Zone() == ""
}

func parseSetup(attributes attributeList) (Setup, error) {
	value, _ := attributes.find("setup")
	for _, setup := range []Setup{SetupActive, SetupPassive, SetupActpass} {
		if value == string(setup) {
			return setup, nil
		}
	}
	return "", fmt.Errorf("a=setup is %.40q, expected active, passive or actpass", value)
}
