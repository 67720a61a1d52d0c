package auth_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/protocol"
)

var (
	keyText    = strings.Repeat("k", auth.MinKeyBytes)
	verifyTime = time.Unix(1_800_000_000, 0)
	expiryTime = verifyTime.Add(auth.MaxTokenLifetime)
)

func parseKey(tb testing.TB) auth.Key {
	tb.Helper()
	key, err := auth.ParseKey(keyText)
	require.NoError(tb, err)
	return key
}

// signExternally signs the documented claims without package auth. A nil override removes a claim.
func signExternally(tb testing.TB, method jwt.SigningMethod, secret any, overrides jwt.MapClaims) string {
	tb.Helper()
	claims := jwt.MapClaims{"room": "algebra", "sub": "alice", "iat": verifyTime.Unix(), "exp": expiryTime.Unix()}
	maps.Copy(claims, overrides)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	token, err := jwt.NewWithClaims(method, claims).SignedString(secret)
	require.NoError(tb, err)
	return token
}

func signHS256(tb testing.TB, overrides jwt.MapClaims) string {
	tb.Helper()
	return signExternally(tb, jwt.SigningMethodHS256, []byte(keyText), overrides)
}

func TestSignedClaimsVerifyOnlyWithTheSameKey(t *testing.T) {
	key := auth.GenerateKey()
	expected := auth.Claims{
		Room: "algebra", Identity: "alice", Name: "Alïce", Node: "node-1", Region: "eu-west",
		Grants: auth.AllGrants(), ExpiresAt: time.Unix(time.Now().Unix()+3600, 0), IssuedAt: time.Unix(time.Now().Unix()-60, 0),
	}
	token, err := key.Sign(expected)
	require.NoError(t, err)
	claims, err := key.Verify(token, time.Now())
	require.NoError(t, err)
	require.Equal(t, expected, claims)
	_, err = auth.GenerateKey().Verify(token, time.Now())
	require.ErrorIs(t, err, jwt.ErrTokenSignatureInvalid)
}

func TestSignNamesEveryMissingClaim(t *testing.T) {
	_, err := parseKey(t).Sign(auth.Claims{})
	for _, field := range []string{"room", "identity", "expiry"} {
		require.ErrorContains(t, err, field)
	}
}

func TestExpiredTokenStillReturnsItsClaims(t *testing.T) {
	token := signHS256(t, jwt.MapClaims{"name": "A", "node": "n", "grants": jwt.MapClaims{"publish": []string{"audio"}}})
	expected := auth.Claims{
		Room: "algebra", Identity: "alice", Name: "A", Node: "n", IssuedAt: verifyTime, ExpiresAt: expiryTime,
		Grants: auth.Grants{Publish: []protocol.TrackKind{protocol.KindAudio}},
	}
	for now, expectedErr := range map[time.Time]error{verifyTime: nil, expiryTime.Add(-1): nil, expiryTime: auth.ErrTokenExpired} {
		claims, err := parseKey(t).Verify(token, now)
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, expected, claims)
	}
}

func TestVerifyRejectsInvalidTokens(t *testing.T) {
	for expected, token := range map[string]string{
		"malformed":             "a.b",
		"limit is 8192":         signHS256(t, jwt.MapClaims{"node": strings.Repeat("n", auth.MaxTokenBytes)}),
		"method none":           signExternally(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil),
		"method HS512":          signExternally(t, jwt.SigningMethodHS512, []byte(keyText), nil),
		"signature is invalid":  signExternally(t, jwt.SigningMethodHS256, []byte("other"), jwt.MapClaims{"exp": 1}),
		"exp claim is required": signHS256(t, jwt.MapClaims{"exp": nil}),
		"iat claim is required": signHS256(t, jwt.MapClaims{"iat": nil}),
		`room_region "eu west"`: signHS256(t, jwt.MapClaims{"room_region": "eu west"}),
		"iat is -1,":            signHS256(t, jwt.MapClaims{"iat": -1}),
		"iat is 1800000301,":    signHS256(t, jwt.MapClaims{"iat": verifyTime.Unix() + 301}),
		"iat is 1800000000000,": signHS256(t, jwt.MapClaims{"iat": verifyTime.UnixMilli()}),
		"expected Unix seconds": signHS256(t, jwt.MapClaims{"iat": 1e300}),
		"not valid yet":         signHS256(t, jwt.MapClaims{"nbf": verifyTime.Unix() + 61}),
		"48h0m1s after iat":     signHS256(t, jwt.MapClaims{"exp": expiryTime.Unix() + 1}),
		"room has 0 bytes":      signHS256(t, jwt.MapClaims{"room": nil}),
		"identity has 0 bytes":  signHS256(t, jwt.MapClaims{"sub": nil, "exp": 1}),
		"control characters":    signHS256(t, jwt.MapClaims{"name": "a\n"}),
		`kind "data"`:           signHS256(t, jwt.MapClaims{"grants": jwt.MapClaims{"publish": []string{"data"}}}),
		"audio twice":           signHS256(t, jwt.MapClaims{"grants": jwt.MapClaims{"publish": []string{"audio", "audio"}}}),
	} {
		t.Run(expected, func(t *testing.T) {
			claims, err := parseKey(t).Verify(token, verifyTime)
			require.ErrorContains(t, err, expected)
			require.Zero(t, claims)
		})
	}
}

func TestTokenCannotOutliveARevocationThatFollowsItsIssue(t *testing.T) {
	laterExpiry := expiryTime.Add(time.Hour).Unix()
	for _, overrides := range []jwt.MapClaims{{"exp": laterExpiry}, {"exp": laterExpiry, "iat": nil}, {"exp": laterExpiry, "nbf": expiryTime.Unix()}} {
		_, err := parseKey(t).Verify(signHS256(t, overrides), expiryTime)
		require.ErrorContains(t, err, "iat", overrides)
	}
}

func TestIssuedAtKeepsMillisecondsAndAllowsClockSkew(t *testing.T) {
	now := time.Unix(time.Now().Unix(), 123e6)
	expected := now.Add(299 * time.Second)
	token, err := parseKey(t).Sign(auth.Claims{Room: "algebra", Identity: "alice", IssuedAt: expected, ExpiresAt: now.Add(time.Hour)})
	require.NoError(t, err)
	claims, err := parseKey(t).Verify(token, now)
	require.NoError(t, err)
	require.Equal(t, expected, claims.IssuedAt)
}

func TestNamesThatTheAdminAPICannotAddressAreRefused(t *testing.T) {
	for _, name := range []string{"/", ".", ".."} {
		_, err := parseKey(t).Sign(auth.Claims{Room: name, Identity: name, ExpiresAt: time.Now().Add(time.Hour)})
		require.ErrorContains(t, err, `room is "`+name)
		require.ErrorContains(t, err, `identity is "`+name)
	}
}

func TestReadKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	_, err := auth.ReadKeyFile(path)
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+keyText[1:]+"\r\n"), 0o600))
	_, err = auth.ReadKeyFile(path)
	require.ErrorContains(t, err, path+": key has 31 bytes, expected at least 32")

	require.NoError(t, os.WriteFile(path, []byte("\uFEFF "+keyText+"\r\n"), 0o600))
	key, err := auth.ReadKeyFile(path)
	require.NoError(t, err)
	_, err = key.Verify(signHS256(t, nil), verifyTime)
	require.NoError(t, err)
}

func TestWriteKeyFileIsReadableOnlyByItsOwner(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "key"), auth.GenerateKey()
	require.NoError(t, auth.WriteKeyFile(path, expected))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode())
	key, err := auth.ReadKeyFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, key)
}

func TestZeroKeyFailsEveryOperation(t *testing.T) {
	var key auth.Key
	_, signErr := key.Sign(auth.Claims{Room: "algebra", Identity: "alice", ExpiresAt: time.Now()})
	_, verifyErr := key.Verify(signExternally(t, jwt.SigningMethodHS256, []byte{}, nil), verifyTime)
	_, deriveErr := key.DeriveSecret("peer")
	for _, err := range []error{signErr, verifyErr, deriveErr, auth.WriteKeyFile(filepath.Join(t.TempDir(), "key"), key)} {
		require.ErrorContains(t, err, "key is not set")
	}
}

func TestDerivedSecretDependsOnlyOnKeyAndPurpose(t *testing.T) {
	deriveSecret := func(key auth.Key, purpose string) string {
		secret, err := key.DeriveSecret(purpose)
		require.NoError(t, err)
		return secret
	}
	secret := deriveSecret(parseKey(t), "peer")
	require.Equal(t, secret, deriveSecret(parseKey(t), "peer"))
	require.NotEqual(t, secret, deriveSecret(parseKey(t), "store"))
	require.NotEqual(t, secret, deriveSecret(auth.GenerateKey(), "peer"))
}

func TestFormattedKeyOmitsTheSecret(t *testing.T) {
	require.NotContains(t, fmt.Sprintf("%+v %#[1]v", parseKey(t)), keyText)
}

// FuzzVerify checks that no mutation of a token yields claims other than the signed ones.
func FuzzVerify(f *testing.F) {
	key := parseKey(f)
	f.Add(signHS256(f, nil))
	f.Add(signExternally(f, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, jwt.MapClaims{"sub": "bob"}))
	f.Fuzz(func(t *testing.T, token string) {
		var expected auth.Claims
		claims, err := key.Verify(token, verifyTime)
		if err == nil || errors.Is(err, auth.ErrTokenExpired) {
			expected = auth.Claims{Room: "algebra", Identity: "alice", IssuedAt: verifyTime, ExpiresAt: expiryTime}
		}
		require.Equal(t, expected, claims)
	})
}
