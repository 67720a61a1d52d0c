package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/quality"
	"github.com/wovenleaf/rsfu/protocol"
)

func (f *fixture) joinForQuality(claims auth.Claims) *connection {
	f.lastConnectionID++
	c := &connection{id: f.lastConnectionID, identity: claims.Identity}
	f.connections[c.id] = c
	claims.Room, claims.IssuedAt, claims.ExpiresAt = roomName, f.now, f.now.Add(tokenLifetime)
	hello := protocol.Hello{Join: &protocol.Join{}, Secret: claims.Identity, Generation: 1, Capabilities: []string{protocol.CapabilityQuality}}
	f.stepOwner(replica.Attach{Connection: c.id, Hello: hello, Claims: claims, AcceptedAt: f.now})
	require.NotNil(f.t, c.welcome)
	return c
}

// reportSlowPaths rates the transports of degraded as poor, and all others as good.
func (f *fixture) reportSlowPaths(degraded ...*connection) {
	var meter quality.Meter
	meter.AddSample(quality.Sample{RoundTripTime: time.Second})
	rating, ratings := meter.AddSample(quality.Sample{RoundTripTime: time.Second}), map[uint64]quality.Rating{}
	for _, c := range degraded {
		ratings[uint64(c.id)] = rating
	}
	f.stepOwner(replica.Quality{Ratings: ratings})
}

// listDegraded returns the identities of each quality message.
func (c *connection) listDegraded() (messages [][]string) {
	for _, message := range c.messages {
		if message.Quality == nil {
			continue
		}
		var identities []string
		for _, entry := range message.Quality.Participants {
			identities = append(identities, entry.Identity)
		}
		messages = append(messages, identities)
	}
	return messages
}

func TestQualityReachesOnlyThoseWhoMayKnowIt(t *testing.T) {
	f := newFinalizedFixture(t)
	tutor := f.joinForQuality(auth.Claims{Identity: "tutor", Grants: auth.AllGrants()})
	waiting := f.joinForQuality(auth.Claims{Identity: "waiting"})
	observer := f.joinForQuality(auth.Claims{Identity: "observer", Kind: protocol.ParticipantHidden, Grants: auth.Grants{Subscribe: true}})
	released := f.joinRoom("released")
	f.advanceTime(time.Second)
	require.Empty(t, tutor.listDegraded(), "nothing is measured yet")

	for _, degraded := range [][]*connection{nil, {observer}, {observer, waiting, released}} {
		f.reportSlowPaths(degraded...)
		f.advanceTime(time.Second)
	}
	require.Equal(t, [][]string{nil, {"released", "waiting"}}, tutor.listDegraded())
	require.Equal(t, [][]string{nil, {"waiting"}}, waiting.listDegraded())
	require.Equal(t, [][]string{nil, {"observer"}, {"observer", "released", "waiting"}}, observer.listDegraded())
	require.Empty(t, released.listDegraded())
	require.Equal(t, [][]string{{"released", "waiting"}}, func() [][]string {
		latecomer := f.joinForQuality(auth.Claims{Identity: "latecomer", Grants: auth.AllGrants()})
		f.advanceTime(tick)
		return latecomer.listDegraded()
	}())
}

func TestClientGetsAtMostTenQualityEntriesASecond(t *testing.T) {
	const participantCount, duration = 80, time.Minute
	f := newFixture(t)
	var all []*connection
	for index := range participantCount {
		all = append(all, f.joinForQuality(auth.Claims{Identity: fmt.Sprint("student-", index), Grants: auth.AllGrants()}))
	}
	for index := range int(duration / quality.SampleInterval) {
		f.reportSlowPaths(all[index:]...)
		f.advanceTime(quality.SampleInterval)
	}
	entryCount := 0
	for _, identities := range all[0].listDegraded() {
		entryCount += len(identities)
	}
	require.LessOrEqual(t, entryCount, 10*int(duration.Seconds())+participantCount)

	f.reportSlowPaths()
	f.advanceTime(10 * time.Second)
	messages := all[0].listDegraded()
	require.Empty(t, messages[len(messages)-1], "a delayed message has the latest ratings")
}
