package relay

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"
)

// signatureLength is the number of characters, of 6 bits each, that a signature has.
const signatureLength = 16

// separator is valid in an ICE ufrag, and occurs neither in a target nor in the ufrag that is signed.
const separator = "/"

// Signer puts a ticket into an ICE ufrag, which names the node that has the transport. A client gets a ufrag only after that
// node has accepted its session's secret, so a relay needs no other message or state to open a flow. The first
// secret signs, and each one verifies.
type Signer []string

// SignUfrag returns the ufrag for which a relay opens flows to target. Both arguments have only letters and digits.
func (s Signer) SignUfrag(target, ufrag string) string {
	text := ufrag + separator + target + separator
	return text + computeSignature(s[0], text)
}

// VerifyUfrag returns the target of a result of SignUfrag.
func (s Signer) VerifyUfrag(signed string) (target string, isValid bool) {
	parts := strings.SplitN(signed, separator, 3)
	if len(parts) != 3 || len(parts[2]) != signatureLength {
		return "", false
	}
	return parts[1], slices.ContainsFunc(s, func(secret string) bool {
		return hmac.Equal([]byte(parts[2]), []byte(computeSignature(secret, signed[:len(signed)-signatureLength])))
	})
}

func computeSignature(secret, text string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(text))
	return base64.RawStdEncoding.EncodeToString(mac.Sum(nil))[:signatureLength]
}
