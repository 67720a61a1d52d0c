package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestTimeUntilAStandbyTakesTheRoomsOfACutOffOwner(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	// The times count from the last input that the owner has heard.
	for name, test := range map[string]struct {
		standbyHearsAt, ownerHearsAt, expected time.Duration
		isPreviousRelease, hasSingleLinkClient bool
	}{
		"clients reach the standby":           {standbyHearsAt: 100 * ms, ownerHearsAt: never, expected: 200 * ms},
		"a client has one link":               {standbyHearsAt: 100 * ms, ownerHearsAt: never, hasSingleLinkClient: true, expected: 250 * ms},
		"few clients reach the standby":       {standbyHearsAt: 400 * ms, ownerHearsAt: never, expected: 500 * ms},
		"all clients are offline":             {standbyHearsAt: never, ownerHearsAt: never, expected: never},
		"all clients stall":                   {standbyHearsAt: 400 * ms, ownerHearsAt: 450 * ms, expected: never},
		"clients return to the standby first": {standbyHearsAt: 1500 * ms, ownerHearsAt: 2000 * ms, expected: never},
		"owner does not tell":                 {standbyHearsAt: 100 * ms, ownerHearsAt: never, isPreviousRelease: true, expected: never},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA)
			ids := f.followRooms(peerA, 3)
			for _, id := range ids {
				f.sendReport(id, replica.Report{HasSingleLinkClient: test.hasSingleLinkClient})
			}
			f.advanceTime(2 * time.Second)
			actual := never
			for offset := tick; offset < 3*time.Second && actual == never; offset += tick {
				if f.probeReply = &(reachability.Reply{}); test.isPreviousRelease {
					f.probeReply = nil
				} else if offset < test.ownerHearsAt {
					f.probeReply.NodeSilence = offset
				}
				f.advanceTime(tick)
				f.stepAgent(cluster.NodeLate{Incarnation: peerA.Incarnation, Silence: health.LateTimeout, IsMediaSilent: true})
				if awaited := filterRoomInputs[replica.AwaitClient](f); offset >= test.standbyHearsAt && len(awaited) > 0 {
					f.sendReport(ids[0], replica.Report{HeardID: awaited[len(awaited)-1].ID, HasSingleLinkClient: test.hasSingleLinkClient})
				}
				if count := f.countClaims(store.ClaimUnreachable); count > 0 {
					require.Equal(t, len(ids), count)
					actual = offset
				}
			}
			require.Equal(t, test.expected, actual)
		})
	}
}
