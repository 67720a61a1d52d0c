package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strings"
	"time"
)

// certificateLifetimeYears exceeds the life of any process, so no certificate needs a renewal. A peer trusts it
// only through its fingerprint, and its key never leaves the process.
const certificateLifetimeYears = 20

// Certificate is an immutable self-signed DTLS certificate with its private key.
type Certificate struct {
	keyPair     tls.Certificate
	fingerprint string
}

// NewCertificate generates an ECDSA P-256 certificate.
func NewCertificate() (*Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate DTLS key: %w", err)
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "WebRTC"},
		// A peer's clock may be behind.
		NotBefore: time.Now().AddDate(0, 0, -1),
		NotAfter:  time.Now().AddDate(certificateLifetimeYears, 0, 0),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("generate DTLS certificate: %w", err)
	}
	return &Certificate{keyPair: tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, fingerprint: computeFingerprint(encoded)}, nil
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
