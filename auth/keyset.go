package auth

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// DefaultKeyID names the key of a KeySet that verifies tokens without a kid header.
const DefaultKeyID = "default"

// KeySet holds the keys that verify tokens, by key id. During a rotation it has more than one.
type KeySet struct {
	keys map[string]tokenKey
}

// ReadKeySet reads a directory with one file per key, whose name without the extension is the key id.
// A file holds a PEM public key or an HS256 secret. Hidden files are ignored.
//
// With an error, the set still has the keys of the valid files.
func ReadKeySet(directory string) (KeySet, error) {
	entries, err := os.ReadDir(directory)
	set := KeySet{keys: map[string]tokenKey{}}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") {
			err = errors.Join(err, set.addKeyFile(directory, entry.Name()))
		}
	}
	if err == nil && len(set.keys) == 0 {
		err = fmt.Errorf("%s has no key file", directory)
	}
	return set, err
}

func (s KeySet) addKeyFile(directory, name string) error {
	id, path := strings.TrimSuffix(name, filepath.Ext(name)), filepath.Join(directory, name)
	key, err := readVerificationKey(path)
	if err != nil {
		return fmt.Errorf("key file %s: %w", path, err)
	}
	if _, exists := s.keys[id]; exists {
		return fmt.Errorf("%s has two files for the key id %q", directory, id)
	}
	s.keys[id] = key
	return nil
}

// readVerificationKey decides by the extension, so that a damaged public key never becomes a secret.
func readVerificationKey(path string) (tokenKey, error) {
	text, err := os.ReadFile(path)
	switch extension := filepath.Ext(path); {
	case err != nil:
		return tokenKey{}, err
	case extension == ".pem":
		return parsePublicKey(string(text))
	case extension == ".key":
		key, err := ParseKey(string(text))
		return key.toTokenKey(), err
	default:
		return tokenKey{}, fmt.Errorf("extension is %q, expected .pem for a public key or .key for a secret", extension)
	}
}

// Verify is like Key.Verify, with the key that the token's kid header names and only that key's algorithm.
func (s KeySet) Verify(token string, now time.Time) (Claims, error) {
	return verifyToken(token, now, func(parsed *jwt.Token) (any, error) {
		id, _ := parsed.Header["kid"].(string)
		key, found := s.keys[cmp.Or(id, DefaultKeyID)]
		if !found {
			return nil, fmt.Errorf("no key has the kid %.64q", id)
		}
		return key.getVerificationMaterial(parsed)
	})
}
