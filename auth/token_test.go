package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIssuedAtKeepsMillisecondsAndIsNotInTheFuture(t *testing.T) {
	key, now := GenerateKey(), time.Unix(time.Now().Unix(), 123e6)
	signAndVerify := func(issuedAt time.Time) (Claims, error) {
		token, err := key.Sign(Claims{Room: "algebra", Identity: "alice", IssuedAt: issuedAt, ExpiresAt: now.Add(time.Hour)})
		require.NoError(t, err)
		return key.Verify(token, now)
	}
	for _, expected := range []time.Time{now, now.Add(maxClockSkew - time.Second)} {
		claims, err := signAndVerify(expected)
		require.NoError(t, err)
		require.Equal(t, expected, claims.IssuedAt)
	}
	for _, issuedAt := range []time.Time{now.Add(maxClockSkew + time.Second), time.Unix(now.UnixMilli(), 0), time.Unix(-1, 0)} {
		_, err := signAndVerify(issuedAt)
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
