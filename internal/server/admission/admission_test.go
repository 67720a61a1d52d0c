package admission

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	testLimits = Limits{TotalUnits: 400, UnitsPerSource: 100, ConnectionsPerSecond: 10}
	startTime  = time.Unix(1e9, 0)
)

// admitUntilRefused admits connections from address, which may be empty, until one fails with expected.
func admitUntilRefused(t *testing.T, limiter *Limiter, elapsed time.Duration, address string, expected error) (permits []*Permit) {
	t.Helper()
	var parsed netip.Addr
	require.NoError(t, parsed.UnmarshalText([]byte(address)))
	for {
		permit, err := limiter.Admit(startTime.Add(elapsed), parsed)
		if err != nil {
			require.ErrorIs(t, err, expected)
			return permits
		}
		permits = append(permits, permit)
	}
}

func TestSourceIsLimitedInRateAndInUnits(t *testing.T) {
	limiter := NewLimiter(testLimits)
	permits := admitUntilRefused(t, limiter, 0, "192.0.2.1", ErrRate)
	require.Len(t, permits, 100)
	for _, permit := range permits[:30] {
		permit.Release()
		permit.Release()
	}
	require.Len(t, admitUntilRefused(t, limiter, time.Second, "192.0.2.1", ErrRate), 10)
	require.Len(t, admitUntilRefused(t, limiter, time.Minute, "::ffff:192.0.2.1", ErrSource), 20)
	require.Equal(t, Stats{Units: 100, RateRefusals: 2, SourceRefusals: 1}, limiter.Stats())
}

func TestIPv6SiteIsOneSource(t *testing.T) {
	limiter := NewLimiter(testLimits)
	require.Len(t, admitUntilRefused(t, limiter, 0, "2001:db8:1:1::1", ErrRate), 100)
	require.Empty(t, admitUntilRefused(t, limiter, 0, "2001:db8:1:2::2", ErrRate))
	require.Len(t, admitUntilRefused(t, limiter, 0, "2001:db8:2::1", ErrRate), 100)
}

func TestLargeSourcesLeaveAReserveForSmallOnes(t *testing.T) {
	limiter := NewLimiter(testLimits)
	for _, address := range []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"} {
		require.Len(t, admitUntilRefused(t, limiter, 0, address, ErrRate), 100)
	}
	require.Len(t, admitUntilRefused(t, limiter, 0, "192.0.2.4", ErrTotal), 16)
	require.Len(t, admitUntilRefused(t, limiter, 0, "", ErrTotal), 84)
}

func TestOnlyTheTotalLimitsTheZeroAddress(t *testing.T) {
	require.Len(t, admitUntilRefused(t, NewLimiter(testLimits), 0, "", ErrTotal), 400)
}

func TestGrowthIsLimitedUntilRelease(t *testing.T) {
	limiter := NewLimiter(testLimits)
	permit, err := limiter.Admit(startTime, netip.MustParseAddr("192.0.2.1"))
	require.NoError(t, err)
	require.NoError(t, permit.Grow(99))
	require.ErrorIs(t, permit.Grow(1), ErrSource)
	permit.Release()
	require.NoError(t, permit.Grow(1000))
	require.Zero(t, limiter.Stats().Units)

	admitUntilRefused(t, limiter, time.Minute, "", ErrTotal)
	require.Empty(t, limiter.sources, "an idle source must be deleted")
}
