// Package auth signs and verifies the tokens that admit a participant to a room.
//
// A token is an HS256 JWT, so a backend in any language can sign one with the text of the key file
// as the secret. docs/protocol.md lists the claims.
package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
)

// MinKeyBytes is the key length that RFC 7518 section 3.2 requires for HS256.
const MinKeyBytes = 32

// Key is the secret that the nodes of a cluster share with the application's backend. The zero Key
// signs and verifies nothing.
type Key struct {
	// secret is a pointer so that printing a struct that contains a Key shows only an address.
	secret *string
}

// GenerateKey returns a key of at least 256 random bits.
func GenerateKey() Key {
	return Key{new(rand.Text() + rand.Text())}
}

// ParseKey returns the key whose secret is text without surrounding white space or byte order mark.
func ParseKey(text string) (Key, error) {
	secret := strings.TrimSpace(strings.TrimPrefix(text, "\uFEFF"))
	if len(secret) < MinKeyBytes {
		return Key{}, fmt.Errorf("key has %d bytes, expected at least %d", len(secret), MinKeyBytes)
	}
	return Key{&secret}, nil
}

// ReadKeyFile parses the file at path with ParseKey.
func ReadKeyFile(path string) (Key, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Key{}, fmt.Errorf("read key file: %w", err)
	}
	key, err := ParseKey(string(text))
	if err != nil {
		return Key{}, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

// WriteKeyFile writes key to path. A new file is readable only by its owner.
func WriteKeyFile(path string, key Key) error {
	secret, err := key.getSecret()
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(secret, '\n'), 0o600)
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

func (k Key) getSecret() ([]byte, error) {
	if k.secret == nil {
		return nil, errZeroKey
	}
	return []byte(*k.secret), nil
}
