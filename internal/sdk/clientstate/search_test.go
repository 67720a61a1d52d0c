package clientstate_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const silenceTimeout = 500 * time.Millisecond

func TestSilentOwnerIsSuspected(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(silenceTimeout - tick)
	require.Empty(t, f.listDialedURLs())

	f.advanceTime(tick)
	require.ElementsMatch(t, []string{ownerURL, standbyURL}, f.listDialedURLs())
	hello := f.completeDial(standbyURL)
	require.Equal(t, []string{buildNode(ownerURL).Incarnation}, hello.Suspects)
	require.Equal(t, &protocol.Resume{Room: "algebra", Sequence: 1, TransportID: joinGeneration}, hello.Resume)

	f.advanceTime(300 * time.Millisecond)
	require.Contains(t, f.listDialedURLs(), thirdURL)
}

func TestOwnPauseDoesNotCountAsSilence(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(time.Minute)
	f.stepClient()
	require.Empty(t, f.listDialedURLs())
}

func TestMessageFromTheOwnerCancelsTheSearch(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(silenceTimeout)
	f.completeDial(standbyURL)
	f.stepClient(buildOwnerHeartbeat())
	require.ElementsMatch(t, []clientstate.Close{{Generation: 2}, {Generation: 3}}, filterEffects[clientstate.Close](f))
	require.Empty(t, filterEffects[clientstate.CloseTransport](f))
	require.Empty(t, filterEffects[clientstate.StateChanged](f))
}

func TestDegradedOwnerWithoutMediaIsSuspectedWithoutARedial(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(silenceTimeout, buildReceived(joinGeneration, firstEpoch, protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{Degraded: true}}))
	require.Contains(t, f.listDialedURLs(), standbyURL)
	require.NotContains(t, f.listDialedURLs(), ownerURL)
}

func TestWelcomeWithAStaleEpochIsIgnored(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(silenceTimeout)
	ownerHello, standbyHello := f.completeDial(ownerURL), f.completeDial(standbyURL)
	redirect := protocol.Redirect{Node: buildNode(thirdURL), Epoch: nextEpoch}
	f.stepClient(buildReceived(standbyHello.Generation, 0, protocol.ServerMessage{Redirect: &redirect}))
	f.receiveWelcome(ownerHello.Generation, firstEpoch, protocol.Welcome{Node: buildNode(ownerURL)})
	require.Empty(t, filterEffects[clientstate.Attached](f))

	f.receiveWelcome(f.completeDial(thirdURL).Generation, nextEpoch, protocol.Welcome{Node: redirect.Node})
	require.Len(t, filterEffects[clientstate.Attached](f), 1)
}

func TestEventsAndOutcomesWithAStaleEpochAreIgnored(t *testing.T) {
	f := newFixture(t)
	f.submitMutes(1)
	f.stepClient(buildReceived(f.connectStandby(), 0, protocol.ServerMessage{NewOwner: &protocol.Redirect{Node: buildNode(thirdURL), Epoch: nextEpoch}}))
	f.receiveFromOwner(protocol.ServerMessage{Events: []protocol.Event{buildMuteEvent(2)}})
	f.receiveOutcome(1, nil)
	require.Empty(t, filterEffects[clientstate.Applied](f))
	require.Empty(t, filterEffects[clientstate.Completed](f))
}

// newLongSeedListFixture returns a client that has been dialing 60 silent seeds for 10 s.
func newLongSeedListFixture(t *testing.T) (f *fixture, urls []string) {
	t.Helper()
	for index := range 60 {
		urls = append(urls, "ws://seed-"+strconv.Itoa(index))
	}
	f = &fixture{t: t, now: time.Unix(1_800_000_000, 0), client: clientstate.New(clientstate.Config{URLs: urls, Random: rand.New(rand.NewPCG(1, 1))})}
	f.advanceTime(10 * time.Second)
	return f, urls
}

func TestJoinDialsEverySeedOfALongListInTurn(t *testing.T) {
	for _, seedsRefuse := range []bool{false, true} {
		f, urls := newLongSeedListFixture(t)
		var dialedURLs []string
		for range 300 {
			f.effects = nil
			f.advanceTime(100 * time.Millisecond)
			for _, dial := range filterEffects[clientstate.Dial](f) {
				if seedsRefuse {
					f.stepClient(clientstate.Closed{Generation: dial.Generation})
				}
			}
			dialedURLs = append(dialedURLs, f.listDialedURLs()...)
		}
		require.Subset(t, dialedURLs, urls)
		require.LessOrEqual(t, len(dialedURLs), 30*4+len(urls))
	}
}

func TestLastSeedIsRedialedAtTheShortIntervalOnceARedirectNamesIt(t *testing.T) {
	f, urls := newLongSeedListFixture(t)
	dials, dialedURLs := filterEffects[clientstate.Dial](f), f.listDialedURLs()
	lastURL := slices.MaxFunc(urls, func(a, b string) int { return slices.Index(dialedURLs, a) - slices.Index(dialedURLs, b) })
	f.effects = nil
	f.stepClient(buildReceived(dials[len(dials)-1].Generation, 0, protocol.ServerMessage{Redirect: &protocol.Redirect{Node: buildNode(lastURL)}}))
	f.advanceTime(1200 * time.Millisecond)
	require.Len(t, slices.DeleteFunc(f.listDialedURLs(), func(url string) bool { return url != lastURL }), 3)
}

// refuseDials replies to every Hello with code, for duration or until the session ends.
func (f *fixture) refuseDials(duration time.Duration, code protocol.ErrorCode) []clientstate.Ended {
	f.stepClient(clientstate.Closed{Generation: joinGeneration})
	for end := f.now.Add(duration); f.now.Before(end) && len(filterEffects[clientstate.Ended](f)) == 0; f.advanceTime(tick) {
		dials := filterEffects[clientstate.Dial](f)
		f.effects = nil
		for _, dial := range dials {
			f.stepClient(buildReceived(dial.Generation, 0, protocol.ServerMessage{Error: &protocol.Error{Code: code}}))
		}
	}
	return filterEffects[clientstate.Ended](f)
}

func TestSessionEndsAfterRepliesOnlyFromAnotherStore(t *testing.T) {
	for code, timeout := range map[protocol.ErrorCode]time.Duration{protocol.CodeOtherStore: 30 * time.Second, protocol.CodeOtherCluster: time.Hour} {
		f := newFixture(t)
		f.refuseDials(20*time.Second, code)
		f.refuseDials(time.Second, protocol.CodeRetry)
		require.Empty(t, f.refuseDials(timeout-time.Second, code), code)

		ended := f.refuseDials(3*time.Second, code)
		require.Len(t, ended, 1, code)
		require.ErrorContains(t, ended[0].Err, string(protocol.CodeStoreLost))
	}
}

func TestJoinThatIsRefusedForCapacityDialsOneNodeEveryFewSeconds(t *testing.T) {
	f, _ := newLongSeedListFixture(t)
	f.effects = nil
	var dialCount int
	for range time.Minute / tick {
		dials := filterEffects[clientstate.Dial](f)
		f.effects, dialCount = nil, dialCount+len(dials)
		for _, dial := range dials {
			f.stepClient(buildReceived(dial.Generation, 0, protocol.ServerMessage{Error: &protocol.Error{Code: protocol.CodeNoCapacity}}))
		}
		f.advanceTime(tick)
	}
	require.InDelta(t, 25, dialCount, 12)
}

func TestSecondHelloOfASearchWaitsLonger(t *testing.T) {
	f := newFixture(t)
	f.stepClient(clientstate.Closed{Generation: joinGeneration})
	for _, timeout := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
		closed := clientstate.Close{Generation: f.completeDial(ownerURL).Generation}
		f.effects = nil
		f.advanceTime(timeout - tick)
		require.NotContains(t, f.effects, closed)
		f.advanceTime(tick)
		require.Contains(t, f.effects, closed)
	}
}

func TestHelloToAnOwnerThatRespondsAgainStaysPendingAndHoldsBackConfirmations(t *testing.T) {
	f := newFixture(t)
	f.connectStandby()
	f.advanceTime(time.Second, buildOwnerHeartbeat())
	require.Equal(t, &protocol.Ping{Sequence: 1}, f.getLastMessage(joinGeneration).Ping)
	f.advanceTime(silenceTimeout)
	hello := f.completeDial(ownerURL)

	f.advanceTime(3*time.Second, buildOwnerHeartbeat())
	require.NotContains(t, f.effects, clientstate.Close{Generation: hello.Generation})
	require.Equal(t, &protocol.Ping{}, f.getLastMessage(joinGeneration).Ping)
}

func TestRefusedTokenEndsAJoinOnlyIfNoOtherNodeCanAcceptIt(t *testing.T) {
	for name, test := range map[string]struct {
		// otherCode is the reply of every node but one, or "" for silence.
		otherCode       protocol.ErrorCode
		expectedSeconds float64
	}{"all refuse": {protocol.CodeInvalidToken, 0}, "others are silent": {"", 31}, "others accept the token": {protocol.CodeRetry, 60}} {
		start := time.Unix(1_800_000_000, 0)
		f := &fixture{t: t, now: start, client: clientstate.New(clientstate.Config{URLs: []string{ownerURL, standbyURL, thirdURL}, Random: rand.New(rand.NewPCG(1, 1))})}
		for ; f.now.Sub(start) < time.Minute && len(filterEffects[clientstate.Ended](f)) == 0; f.advanceTime(tick) {
			dials := filterEffects[clientstate.Dial](f)
			f.effects = nil
			for _, dial := range dials {
				if code := cmp.Or(map[string]protocol.ErrorCode{ownerURL: protocol.CodeInvalidToken}[dial.URL], test.otherCode); code != "" {
					f.stepClient(buildReceived(dial.Generation, 0, protocol.ServerMessage{Error: &protocol.Error{Code: code}}))
				}
			}
		}
		require.InDelta(t, test.expectedSeconds, f.now.Sub(start).Seconds(), 0.7, name)
	}
}

func TestRepliesOfAnotherClusterDoNotCountTowardAStoreLoss(t *testing.T) {
	f := newFixture(t)
	f.refuseDials(40*time.Second, protocol.CodeOtherCluster)
	require.Empty(t, f.refuseDials(20*time.Second, protocol.CodeOtherStore))
	require.Empty(t, f.refuseDials(20*time.Second, protocol.CodeOtherCluster))
	require.Len(t, f.refuseDials(time.Second, protocol.CodeOtherStore), 1)
}
