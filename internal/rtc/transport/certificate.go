package transport

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
)

// Certificate is an immutable self-signed DTLS certificate with its private key.
type Certificate struct {
	keyPair     tls.Certificate
	fingerprint string
}

// NewCertificate generates an ECDSA P-256 certificate.
func NewCertificate() (*Certificate, error) {
	keyPair, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, fmt.Errorf("generate DTLS certificate: %w", err)
	}
	return &Certificate{keyPair: keyPair, fingerprint: computeFingerprint(keyPair.Certificate[0])}, nil
}

// Fingerprint returns the value of the SDP fingerprint attribute, as in "sha-256 AB:CD:...".
func (c *Certificate) Fingerprint() string { return c.fingerprint }

func computeFingerprint(certificate []byte) string {
	return "sha-256 " + strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate)), " ", ":")
}

func verifyFingerprint(chain [][]byte, expected string) error {
	if len(chain) == 0 {
		return errors.New("the peer sent no certificate")
	}
	if actual := computeFingerprint(chain[0]); !strings.EqualFold(actual, expected) {
		return fmt.Errorf("the peer's certificate has fingerprint %q, expected %q", actual, expected)
	}
	return nil
}
