package auth

import (
	"encoding/base64"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

// signUnvalidated signs a token as an application's own JWT library would.
func signUnvalidated(t *testing.T, key Key, issuedAt, expiresAt time.Time) string {
	t.Helper()
	material, err := key.toTokenKey().getMaterial()
	require.NoError(t, err)
	claims := jwt.MapClaims{"room": "algebra", "sub": "alice", "iat": float64(issuedAt.UnixMilli()) / 1000, "exp": expiresAt.Unix()}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(material)
	require.NoError(t, err)
	return token
}

func TestTokenCannotOutliveARevocationThatFollowsItsIssue(t *testing.T) {
	key, issuedAt := GenerateKey(), time.Unix(1_800_000_000, 0)
	revocationExpiry := issuedAt.Add(MaxTokenLifetime)
	_, err := key.Verify(signUnvalidated(t, key, issuedAt, revocationExpiry), issuedAt)
	require.NoError(t, err)
	_, err = key.Verify(signUnvalidated(t, key, issuedAt, revocationExpiry.Add(time.Hour)), revocationExpiry)
	require.ErrorContains(t, err, "expiry is 49h0m0s after iat")
}

func TestIssuedAtKeepsMillisecondsAndIsNotInTheFuture(t *testing.T) {
	key, now := GenerateKey(), time.Unix(time.Now().Unix(), 123e6)
	for _, expected := range []time.Time{now, now.Add(MaxClockSkew - time.Second)} {
		token, err := key.Sign(Claims{Room: "algebra", Identity: "alice", IssuedAt: expected, ExpiresAt: now.Add(time.Hour)})
		require.NoError(t, err)
		claims, err := key.Verify(token, now)
		require.NoError(t, err)
		require.Equal(t, expected, claims.IssuedAt)
	}
	for _, issuedAt := range []time.Time{now.Add(MaxClockSkew + time.Second), time.Unix(now.UnixMilli(), 0), time.Unix(-1, 0)} {
		_, err := key.Verify(signUnvalidated(t, key, issuedAt, now.Add(time.Hour)), now)
		require.ErrorContains(t, err, "expected Unix seconds")
	}
}

func TestNamesThatTheAdminAPICannotAddressAreRefused(t *testing.T) {
	for _, name := range []string{"/", ".", ".."} {
		_, err := GenerateKey().Sign(Claims{Room: name, Identity: name, ExpiresAt: time.Now().Add(time.Hour)})
		require.ErrorContains(t, err, `room is "`+name)
		require.ErrorContains(t, err, `identity is "`+name)
	}
}

func TestAudienceAndNotBefore(t *testing.T) {
	const now = 1_800_000_000
	key := GenerateKey()
	secret, err := key.getSecret()
	require.NoError(t, err)
	for _, test := range []struct {
		overrides     jwt.MapClaims
		expectedError string
	}{
		{jwt.MapClaims{"aud": "rsfu"}, ""},
		{jwt.MapClaims{"aud": []string{"billing", "rsfu"}}, ""},
		{jwt.MapClaims{"aud": "billing"}, `aud is "billing"`},
		{jwt.MapClaims{"aud": "billing", "exp": now}, `aud is "billing"`},
		{jwt.MapClaims{"nbf": now + 60}, ""},
		{jwt.MapClaims{"nbf": now + 61}, "not valid yet"},
		{jwt.MapClaims{"nbf": now + 300, "iat": now + 300}, ""},
		{jwt.MapClaims{"exp": now}, "token has expired"},
	} {
		claims := jwt.MapClaims{"room": "algebra", "sub": "alice", "iat": now, "exp": now + 3600}
		maps.Copy(claims, test.overrides)
		token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(secret)
		require.NoError(t, err)
		if _, err := key.Verify(token, time.Unix(now, 0)); test.expectedError == "" {
			require.NoError(t, err, test.overrides)
		} else {
			require.ErrorContains(t, err, test.expectedError, test.overrides)
		}
	}
}

// signPayload keeps the order and the spelling of the claims in payload.
func signPayload(t *testing.T, key Key, header, payload string) string {
	t.Helper()
	secret, err := key.getSecret()
	require.NoError(t, err)
	content := base64.RawURLEncoding.EncodeToString([]byte(header)) + "." + base64.RawURLEncoding.EncodeToString([]byte(payload))
	signature, err := jwt.SigningMethodHS256.Sign(content, secret)
	require.NoError(t, err)
	return content + "." + base64.RawURLEncoding.EncodeToString(signature)
}

const payloadPrefix = `{"room":"algebra","sub":"alice","iat":1800000000.5,"exp":1800003600`

func TestClaimNamesAreCaseSensitive(t *testing.T) {
	key, now := GenerateKey(), time.UnixMilli(1_800_000_000_500)
	expected := Claims{Room: "algebra", Identity: "alice", IssuedAt: now, ExpiresAt: time.Unix(1_800_003_600, 0)}
	for _, claim := range []string{
		`"Room":"B 12"`, `"Room":12`, `"Sub":"bob"`, `"Name":{"first":"Alice"}`, `"EXP":1800007200`,
		`"grants":{"subscribe":false,"Subscribe":true}`, `"room":"algebra"`, `"note":"\ud83d"`,
	} {
		claims, err := key.Verify(signPayload(t, key, `{"alg":"HS256"}`, payloadPrefix+","+claim+"}"), now)
		require.NoError(t, err, claim)
		require.Equal(t, expected, claims, claim)
	}
}

func TestRoomAndIdentityWithInvalidUnicodeAreRefused(t *testing.T) {
	key := GenerateKey()
	verifyClaim := func(name, text string) (Claims, error) {
		return key.Verify(signPayload(t, key, `{"alg":"HS256"}`, payloadPrefix+`,"`+name+`":"`+text+`"}`), time.Unix(1_800_000_001, 0))
	}
	for _, name := range []string{"room", "sub"} {
		for _, text := range []string{`a\ud83d`, `a\ude00`, `\ud83da`, `\ud83d\ud83d`, "Ren\xe9", "\xed\xa0\xbd"} {
			_, err := verifyClaim(name, text)
			require.ErrorContains(t, err, name+" claim has invalid UTF-8", "%q", text)
		}
		for _, text := range []string{`\ud83d\ude00`, `\ufffd`, "\ufffd", `\\ud83d`, "René"} {
			_, err := verifyClaim(name, text)
			require.NoError(t, err, "%q", text)
		}
	}
	claims, err := verifyClaim("name", `Alice \ud83d`)
	require.NoError(t, err, "a truncated display name is no key")
	require.Equal(t, "Alice \ufffd", claims.Name)
}

func TestCriticalHeaderIsRefused(t *testing.T) {
	key := GenerateKey()
	_, err := key.Verify(signPayload(t, key, `{"alg":"HS256","crit":["once"],"once":true}`, payloadPrefix+"}"), time.Unix(1_800_000_001, 0))
	require.ErrorContains(t, err, "crit header")
}

func TestIssuerAndIDOfAnyTypeAreIgnored(t *testing.T) {
	key, now := GenerateKey(), time.Unix(1_800_000_001, 0)
	for _, claim := range []string{`"jti":17`, `"jti":"a"`, `"iss":17`, `"iss":["a"]`, `"iss":{"id":1}`, `"iss":null`} {
		_, err := key.Verify(signPayload(t, key, `{"alg":"HS256"}`, payloadPrefix+","+claim+"}"), now)
		require.NoError(t, err, claim)
	}

	token, err := key.Sign(Claims{Room: "algebra", Identity: "alice", ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	signed := jwt.MapClaims{}
	_, _, err = jwt.NewParser().ParseUnverified(token, signed)
	require.NoError(t, err)
	require.NotContains(t, signed, "iss")
	require.NotContains(t, signed, "jti")
}

func TestAttributesAndKindAreSignedAndValidated(t *testing.T) {
	key, now := GenerateKey(), time.Unix(time.Now().Unix(), 0)
	valid := Claims{
		Room: "algebra", Identity: "alice", IssuedAt: now, ExpiresAt: now.Add(time.Hour), Attributes: protocol.Attributes{"role": "tutor"},
		Kind: protocol.ParticipantRecorder, Record: true, Grants: Grants{Attributes: protocol.AttributeGrants{Own: []string{"hand"}}},
	}
	token, err := key.Sign(valid)
	require.NoError(t, err)
	verified, err := key.Verify(token, now)
	require.NoError(t, err)
	require.Equal(t, valid, verified)

	for expected, edit := range map[string]func(*Claims){
		"is not hidden or recorder":   func(c *Claims) { c.Kind = "spy" },
		"cannot have a publish grant": func(c *Claims) { c.Grants = AllGrants() },
		"use the name claim":          func(c *Claims) { c.Attributes = protocol.Attributes{"name": "Alice"} },
		"the limit is 2048":           func(c *Claims) { c.Attributes = protocol.Attributes{"note": strings.Repeat("x", 2045)} },
		"without control characters":  func(c *Claims) { c.Attributes = protocol.Attributes{"note": "\x1b"} },
		`attribute key "*"`:           func(c *Claims) { c.Grants.Attributes.Own = []string{"*"} },
		"the limit is 8192":           func(c *Claims) { c.Attributes = protocol.Attributes{"note": strings.Repeat("<", 2000)} },
	} {
		invalid := valid
		edit(&invalid)
		_, err := key.Sign(invalid)
		require.ErrorContains(t, err, expected)
	}
}
