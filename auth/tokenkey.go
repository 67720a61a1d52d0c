package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wovenleaf/rsfu/internal/platform/textfile"
)

const (
	// minRSABits is the modulus length that RFC 7518 section 3.3 requires for RS256.
	minRSABits = 2048
	pemMarker  = "-----BEGIN "
)

var errUnsupportedKey = fmt.Errorf("key type is not supported, expected P-256, Ed25519, or RSA of at least %d bits", minRSABits)

// tokenKey is key material and the only algorithm that it may be used with.
type tokenKey struct {
	method jwt.SigningMethod
	// getMaterial is a function so that printing a struct that contains a tokenKey shows no secret.
	getMaterial func() (any, error)
}

// getVerificationMaterial is a jwt.Keyfunc.
func (k tokenKey) getVerificationMaterial(token *jwt.Token) (any, error) {
	if token.Method != k.method {
		return nil, fmt.Errorf("signing method %s is invalid, expected %s", token.Method.Alg(), k.method.Alg())
	}
	return k.getMaterial()
}

// Signer signs tokens for one key of a KeySet.
type Signer struct {
	keyID string
	key   tokenKey
}

// NewSigner returns a Signer that sets the kid header to keyID, unless it is empty. keyText is a
// PKCS #8 private key in PEM, whose type selects ES256, EdDSA or RS256, or else an HS256 secret.
func NewSigner(keyID, keyText string) (*Signer, error) {
	key, err := parseSigningKey(keyText)
	if err != nil {
		return nil, err
	}
	return &Signer{keyID: keyID, key: key}, nil
}

// ReadSigner passes the text of the file at path to NewSigner.
func ReadSigner(keyID, path string) (*Signer, error) {
	return readKeyFile(path, func(text string) (*Signer, error) { return NewSigner(keyID, text) })
}

func parseSigningKey(text string) (tokenKey, error) {
	if !strings.Contains(text, pemMarker) {
		key, err := ParseKey(text)
		return key.toTokenKey(), err
	}
	parsed, err := parsePEM(text, "PRIVATE KEY", x509.ParsePKCS8PrivateKey)
	if err != nil {
		return tokenKey{}, err
	}
	private, canSign := parsed.(crypto.Signer)
	if !canSign {
		return tokenKey{}, errUnsupportedKey
	}
	return newAsymmetricKey(private.Public(), private)
}

func parsePublicKey(text string) (tokenKey, error) {
	public, err := parsePEM(text, "PUBLIC KEY", x509.ParsePKIXPublicKey)
	if err != nil {
		return tokenKey{}, err
	}
	return newAsymmetricKey(public, public)
}

func parsePEM(text, blockType string, parseDER func([]byte) (any, error)) (any, error) {
	block, _ := pem.Decode([]byte(textfile.Trim(text)))
	if block == nil {
		return nil, errors.New("text has no PEM block")
	}
	if block.Type != blockType {
		return nil, fmt.Errorf("PEM block is %q, expected %q", block.Type, blockType)
	}
	return parseDER(block.Bytes)
}

// newAsymmetricKey pins material, either half of a key pair, to the algorithm of its public half.
func newAsymmetricKey(public crypto.PublicKey, material any) (tokenKey, error) {
	key, supported := tokenKey{getMaterial: func() (any, error) { return material, nil }}, false
	switch public := public.(type) {
	case *ecdsa.PublicKey:
		key.method, supported = jwt.SigningMethodES256, public.Curve == elliptic.P256()
	case ed25519.PublicKey:
		key.method, supported = jwt.SigningMethodEdDSA, true
	case *rsa.PublicKey:
		key.method, supported = jwt.SigningMethodRS256, public.N.BitLen() >= minRSABits
	}
	if !supported {
		return tokenKey{}, errUnsupportedKey
	}
	return key, nil
}
