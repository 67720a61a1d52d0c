// Package auth signs and verifies the tokens that admit a participant to a room.
//
// A token is a JWT, so a backend in any language can sign one: with the text of a key file as the
// HS256 secret, or with a private key. docs/protocol.md lists the claims.
package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wovenleaf/rsfu/internal/platform/textfile"
)

// MinKeyBytes is the key length that RFC 7518 section 3.2 requires for HS256.
const MinKeyBytes = 32

// Key is a shared secret: a cluster's key, or one that only signs tokens. The zero Key signs and
// verifies nothing.
type Key struct {
	// secret is a pointer so that printing a struct that contains a Key shows only an address.
	secret *string
	// secondary is set while a cluster's key is being replaced.
	secondary *Key
}

// WithSecondary returns a key that signs like k, and also verifies the tokens of secondary.
func (k Key) WithSecondary(secondary Key) Key {
	return Key{secret: k.secret, secondary: &Key{secret: secondary.secret}}
}

// ListKeys returns k and its secondary key, if it has one.
func (k Key) ListKeys() []Key {
	if k.secondary == nil {
		return []Key{k}
	}
	return []Key{k, *k.secondary}
}

// GenerateKey returns a key of at least 256 random bits.
func GenerateKey() Key {
	return Key{secret: new(rand.Text() + rand.Text())}
}

// ParseKey returns the key whose secret is text without surrounding white space or byte order mark.
func ParseKey(text string) (Key, error) {
	secret := textfile.Trim(text)
	if strings.Contains(secret, pemMarker) {
		return Key{}, errors.New("key is in PEM format, expected a secret of random text")
	}
	if len(secret) < MinKeyBytes {
		return Key{}, fmt.Errorf("key has %d bytes, expected at least %d", len(secret), MinKeyBytes)
	}
	return Key{secret: &secret}, nil
}

// ReadKeyFile parses the file at path with ParseKey.
func ReadKeyFile(path string) (Key, error) {
	return readKeyFile(path, ParseKey)
}

func readKeyFile[T any](path string, parseText func(string) (T, error)) (key T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return key, fmt.Errorf("read key file: %w", err)
	}
	if key, err = parseText(string(text)); err != nil {
		return key, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

// WriteKeyFile writes key to a new file at path, which only its owner can read.
func WriteKeyFile(path string, key Key) error {
	secret, err := key.getSecret()
	if err != nil {
		return err
	}
	return textfile.Create(path, append(secret, '\n'))
}

// DeriveSecret returns a secret for one purpose, from which the key cannot be recovered.
func (k Key) DeriveSecret(purpose string) (string, error) {
	secret, err := k.getSecret()
	if err != nil {
		return "", err
	}
	mac := hmac.New(sha256.New, secret)
	// The signing input of a JWT has no space, so the result is never a token's signature.
	mac.Write([]byte("rsfu " + purpose))
	return hex.EncodeToString(mac.Sum(nil)), nil
}

// DeriveSecrets returns the DeriveSecret of each of ListKeys.
func (k Key) DeriveSecrets(purpose string) (secrets []string, err error) {
	for _, key := range k.ListKeys() {
		secret, err := key.DeriveSecret(purpose)
		if err != nil {
			return nil, err
		}
		secrets = append(secrets, secret)
	}
	return secrets, nil
}

func (k Key) toTokenKey() tokenKey {
	return tokenKey{method: jwt.SigningMethodHS256, getMaterial: func() (any, error) { return k.getSecret() }}
}

func (k Key) getSecret() ([]byte, error) {
	if k.secret == nil {
		return nil, errZeroKey
	}
	return []byte(*k.secret), nil
}
