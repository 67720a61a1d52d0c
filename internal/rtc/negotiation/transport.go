package negotiation

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	credentialAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
	// ufragLength gives 95 bits, so that a ufrag identifies a transport on its node.
	ufragLength = 16
	// passwordLength gives 142 bits; RFC 8445 requires 128.
	passwordLength = 24
	// maxPreviousCredentialCount bounds the replaced credentials that stay valid. A browser checks with them until it has
	// applied the answer to its ICE restart, and Chromium continues on a pair that they have made writable.
	maxPreviousCredentialCount = 4
)

func (n *Negotiator) generateCredentials() {
	n.local.Ufrag = generateCredential(n.config.Random, ufragLength)
	if n.config.SignUfrag != nil {
		n.local.Ufrag = n.config.SignUfrag(n.local.Ufrag)
	}
	n.local.Password = generateCredential(n.config.Random, passwordLength)
}

func (n *Negotiator) renewCredentials() {
	retained := n.previousCredentials[:min(len(n.previousCredentials), maxPreviousCredentialCount-1)]
	n.previousCredentials = append([]table.Credentials{{Ufrag: n.local.Ufrag, Password: n.local.Password}}, retained...)
	n.generateCredentials()
}

// RequestRestart makes the next offer necessary, and gives it new ICE credentials. It does nothing unless Config.ControlsICE
// is set and ICE has started.
func (n *Negotiator) RequestRestart() {
	if _, isStarted := n.Remote(); isStarted && n.config.ControlsICE {
		n.needsRestart, n.intent.dirty = true, true
	}
}

func generateCredential(random *rand.Rand, length int) string {
	credential := make([]byte, length)
	for index := range credential {
		credential[index] = credentialAlphabet[random.IntN(len(credentialAlphabet))]
	}
	return string(credential)
}

// chooseSetup returns the DTLS role to declare. An offer has actpass, which aiortc requires. Only a transport's
// first offer from the server has passive, because pion would choose to be the DTLS server of an ICE-lite peer.
func (n *Negotiator) chooseSetup(operation Operation) sdp.Setup {
	_, areRolesFixed := n.Remote()
	switch {
	case operation == LocalOffer && (n.config.Role == Polite || areRolesFixed):
		return sdp.SetupActpass
	case n.config.Role == Impolite:
		return sdp.SetupPassive
	default:
		return sdp.SetupActive
	}
}

// allowsRemoteSetup reports whether setup leaves the server as the DTLS server. The server's offer
// gives the client no choice, so the answer's value is ignored: pion answers passive to an ICE-lite
// offer and then acts as the DTLS client.
func (n *Negotiator) allowsRemoteSetup(operation Operation, setup sdp.Setup) bool {
	if n.config.Role == Impolite {
		return operation == RemoteAnswer || setup != sdp.SetupPassive
	}
	return setup == sdp.SetupPassive || (operation == RemoteOffer && setup == sdp.SetupActpass)
}

// checkTransport verifies that remote keeps the DTLS association and its roles.
func (n *Negotiator) checkTransport(operation Operation, remote sdp.Description) error {
	if remote.BundleTag == "" {
		return nil
	}
	if previous, known := n.Remote(); known && previous.Fingerprint != remote.Endpoint.Fingerprint {
		return fmt.Errorf("fingerprint changed from %q to %q", previous.Fingerprint, remote.Endpoint.Fingerprint)
	}
	if !n.allowsRemoteSetup(operation, remote.Setup) {
		return fmt.Errorf("a=setup:%s does not make the server the DTLS server", remote.Setup)
	}
	return nil
}

// applyTransport stores the peer's endpoint. New credentials in an offer are an ICE restart, which
// renews the local credentials too (RFC 8445, section 9).
func (n *Negotiator) applyTransport(operation Operation, remote sdp.Description, output *Output) {
	n.bundleTag = remote.BundleTag
	if remote.BundleTag == "" {
		return
	}
	previous, known := n.Remote()
	n.remote = remote.Endpoint
	credentialsChanged := previous.Ufrag != n.remote.Ufrag || previous.Password != n.remote.Password
	if credentialsChanged && known && operation == RemoteOffer {
		n.renewCredentials()
	}
	if credentialsChanged || !slices.Equal(previous.Candidates, n.remote.Candidates) {
		output.StreamsChanged = true
	}
}
