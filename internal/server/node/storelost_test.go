package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
)

func isTokenAccepted(startTime, lossTime, issuedAt, now time.Time) bool {
	verify := func(string, time.Time) (auth.Claims, error) { return auth.Claims{IssuedAt: issuedAt}, nil }
	_, err := refuseEarlierTokens(startTime, func() time.Time { return lossTime }, verify)("", now)
	return err == nil
}

func TestNewStoreRefusesTokensFromBeforeItsCreation(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		startTime, lossTime, issuedAt time.Time
		isAccepted                    bool
	}{
		"earlier token":             {startTime: now, issuedAt: now.Add(-61 * time.Second)},
		"backend 30 s behind":       {startTime: now, issuedAt: now.Add(-30 * time.Second), isAccepted: true},
		"no leeway in a known loss": {startTime: now, lossTime: now, issuedAt: now.Add(-time.Second)},
		"old token of this store":   {startTime: now.Add(-48 * time.Hour), issuedAt: now.Add(-47 * time.Hour), isAccepted: true},
		"store without a start":     {startTime: time.UnixMicro(0), issuedAt: now.Add(-time.Hour), isAccepted: true},
		"creator's clock was ahead": {startTime: now.Add(time.Hour), issuedAt: now, isAccepted: true},
	} {
		require.Equal(t, test.isAccepted, isTokenAccepted(test.startTime, test.lossTime, test.issuedAt, now), name)
	}
}
