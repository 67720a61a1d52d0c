package auth_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
)

// keyPair is the text that signs and the text that verifies.
type keyPair struct{ private, public string }

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encodePair(key crypto.Signer) keyPair {
	return keyPair{
		private: string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: mustSucceed(x509.MarshalPKCS8PrivateKey(key))})),
		public:  string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: mustSucceed(x509.MarshalPKIXPublicKey(key.Public()))})),
	}
}

func generateECDSAPair(curve elliptic.Curve) keyPair {
	return encodePair(mustSucceed(ecdsa.GenerateKey(curve, rand.Reader)))
}

func readKeySet(t *testing.T, files map[string]string) (auth.KeySet, error) {
	t.Helper()
	directory := t.TempDir()
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	return auth.ReadKeySet(directory)
}

func TestKeySetAcceptsOnlyTheKeyThatTheKidNames(t *testing.T) {
	pairs := map[string]keyPair{
		"ES256": generateECDSAPair(elliptic.P256()),
		"EdDSA": encodePair(ed25519.NewKeyFromSeed([]byte(keyText))),
		"RS256": encodePair(mustSucceed(rsa.GenerateKey(rand.Reader, 2048))),
		"HS256": {keyText, keyText},
	}
	keys := mustSucceed(readKeySet(t, map[string]string{
		"ES256.pem": "\uFEFF" + strings.ReplaceAll(pairs["ES256"].public, "\n", "\r\n"),
		"EdDSA.pem": pairs["EdDSA"].public, "RS256.pem": pairs["RS256"].public, "HS256.key": keyText, "..data": "",
	}))
	for algorithm, pair := range pairs {
		for _, keyID := range []string{"ES256", "EdDSA", "RS256", "HS256", "removed", ""} {
			signer := mustSucceed(auth.NewSigner(keyID, pair.private))
			token := mustSucceed(signer.Sign(auth.Claims{Room: "algebra", Identity: "alice", ExpiresAt: time.Now().Add(time.Hour)}))
			parsed, _, err := jwt.NewParser().ParseUnverified(token, jwt.MapClaims{})
			require.NoError(t, err)
			assert.Equal(t, algorithm, parsed.Method.Alg())
			_, err = keys.Verify(token, time.Now())
			assert.Equal(t, keyID == algorithm, err == nil, "%s token with kid %q: %v", algorithm, keyID, err)
		}
	}
}

func TestDefaultKeyVerifiesATokenWithoutKid(t *testing.T) {
	claims, err := mustSucceed(readKeySet(t, map[string]string{"default.key": keyText})).Verify(signHS256(t, nil), verifyTime)
	require.NoError(t, err)
	assert.Equal(t, "alice", claims.Identity)
}

func TestPublicKeyIsNotAnHS256Secret(t *testing.T) {
	public := generateECDSAPair(elliptic.P256()).public
	keys := mustSucceed(readKeySet(t, map[string]string{"default.pem": public}))
	_, err := keys.Verify(signExternally(t, jwt.SigningMethodHS256, []byte(public), nil), verifyTime)
	assert.ErrorContains(t, err, "signing method HS256 is invalid, expected ES256")
}

func TestInvalidKeySetNamesTheCause(t *testing.T) {
	pair := generateECDSAPair(elliptic.P256())
	for expected, files := range map[string]map[string]string{
		"has no key file":                      {},
		`two files for the key id "a"`:         {"a.key": keyText, "a.pem": pair.public},
		`a.pub: extension is ".pub"`:           {"a.pub": pair.public},
		`a.pem: PEM block is "PRIVATE KEY"`:    {"a.pem": pair.private},
		"a.pem: text has no PEM block":         {"a.pem": pair.public[:100]},
		"a.key: key is in PEM format":          {"a.key": pair.public},
		"a.key: key has 5 bytes":               {"a.key": "short"},
		"p384.pem: key type is not supported":  {"p384.pem": generateECDSAPair(elliptic.P384()).public},
		"short.pem: key type is not supported": {"short.pem": encodePair(mustSucceed(rsa.GenerateKey(rand.Reader, 1024))).public},
	} {
		_, err := readKeySet(t, files)
		assert.ErrorContains(t, err, expected)
	}
}
