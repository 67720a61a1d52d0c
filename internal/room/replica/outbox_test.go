package replica_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// newWebhookFixture returns a room with the three webhooks of alice's join. The first is in flight.
func newWebhookFixture(t *testing.T) (f *fixture, alice *connection) {
	f = newFixture(t)
	f.startOwner(replica.Config{Webhooks: true})
	return f, f.joinRoom("alice")
}

// toggleMute commits count batches with one webhook each, and reports their events as applied.
func (f *fixture) toggleMute(c *connection, count int) {
	for range count {
		actions := []protocol.Action{protocol.ActionMute, protocol.ActionUnmute}
		f.stepOwner(c.buildRequest(protocol.Request{ID: uint64(len(c.outcomes) + 1), Action: actions[len(c.outcomes)%2], TrackID: c.identity}))
		c.ping.Sequence = c.events[len(c.events)-1].Sequence
		f.stepOwner(c.buildPing())
	}
}

func (f *fixture) saveArchive(archive replica.Archive) {
	if f.archiveErr == nil {
		f.archives = append(f.archives, archive)
	}
	f.stepOwner(replica.ArchiveResult{Epoch: archive.Epoch, Err: f.archiveErr})
}

func listNumbers(webhooks []room.Webhook) (numbers []uint64) {
	for _, webhook := range webhooks {
		numbers = append(numbers, webhook.Number)
	}
	return numbers
}

func (f *fixture) confirmDeliveries(count int) {
	for range count {
		f.stepOwner(replica.DeliveryResult{})
	}
}

func (f *fixture) listDeliveryNumbers() (numbers []uint64) {
	for _, webhook := range f.deliveries {
		numbers = append(numbers, webhook.Number)
	}
	return numbers
}

func TestFailedDeliveryIsRepeatedWithBackoffBeforeAnyLaterOne(t *testing.T) {
	f, _ := newWebhookFixture(t)
	for index, backoff := range []time.Duration{500 * time.Millisecond, time.Second, 2 * time.Second} {
		f.stepOwner(replica.DeliveryResult{Err: errors.New("status 500")})
		f.advanceTime(backoff / 2)
		require.Len(t, f.deliveries, index+1)
		f.advanceTime(backoff/2 + tick)
	}
	f.confirmDeliveries(3)
	require.Equal(t, []uint64{1, 1, 1, 1, 2, 3}, f.listDeliveryNumbers())
}

func TestNextOwnerContinuesAtTheSavedCursor(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.toggleMute(alice, 10)
	f.confirmDeliveries(5)
	f.toggleMute(alice, 100) // saves the cursor, and trims the log several times
	f.confirmDeliveries(1)

	f.startOwner(replica.Config{Webhooks: true})
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7, 6}, f.listDeliveryNumbers())
	require.Equal(t, f.deliveries[5].Webhook, f.deliveries[7].Webhook)
	require.Equal(t, f.deliveries[5].Sequence, f.readStoredRoom().Events[0].Sequence)
}

func TestCursorGetsItsOwnCommitOnlyAfterAnIdleMinute(t *testing.T) {
	f, _ := newWebhookFixture(t)
	f.sendsMedia = true
	f.confirmDeliveries(3)
	f.advanceTime(time.Minute - tick)
	require.Len(t, f.commits, 1)
	f.advanceTime(3 * time.Minute)
	require.Len(t, f.commits, 2)
	require.Empty(t, f.readStoredRoom().Webhooks)
}

func TestBacklogWithinTheLogLimitsIsDeliveredWhole(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.stepOwner(replica.DeliveryResult{Err: errors.New("status 503")})
	f.toggleMute(alice, 2097)
	require.Len(t, f.runReceiver(new(1), time.Second, func(replica.Delivery) bool { return false }), 2100)
	f.toggleMute(alice, 32)
	require.LessOrEqual(t, len(f.readStoredRoom().EventCounts), 32)
}

func TestWebhooksAreArchivedAboveTheEventLagLimit(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.commitMutes(alice, 10_000, protocol.MaxPendingRequests) // only the first has a webhook
	require.Empty(t, f.archives)
	f.commitMutes(alice, 1, 1)
	require.Len(t, f.archives, 1)
	require.Equal(t, []uint64{1, 2, 3, 4}, listNumbers(f.archives[0].Waiting))
}

func TestEmptyRoomArchivesItsWebhooksAfterAMinuteAndThenEnds(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.stepOwner(finalized)
	f.stepOwner(alice.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionLeave}))
	f.now = f.now.Add(time.Hour)
	f.advanceTime(55 * time.Second)
	require.Empty(t, f.archives)

	f.archiveErr = errors.New("no store member answered")
	f.advanceTime(time.Hour)
	require.NotContains(t, f.transitions, replica.TransitionRoomDeleted)
	f.archiveErr = nil
	f.advanceTime(2 * time.Second)
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6}, listNumbers(f.archives[0].Waiting))
	require.Contains(t, f.transitions, replica.TransitionRoomDeleted)
}

// After a rollback, the previous release would deliver only what is in the log.
func TestEmptyRoomKeepsItsWebhooksInTheLogForTwoHoursUntilTheFinalization(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.stepOwner(alice.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionLeave}))
	f.advanceTime(2 * time.Minute)
	require.Empty(t, f.archives)
	require.Len(t, f.readStoredRoom().Webhooks, 6)

	f.now = f.now.Add(2 * time.Hour)
	f.advanceTime(tick)
	require.Len(t, f.archives, 1)
}

func TestWebhookAfterAnArchivalOrAClaimFollowsTheBacklog(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.now = f.now.Add(2 * time.Hour)
	f.advanceTime(tick)
	require.Len(t, f.archives, 1)

	f.toggleMute(alice, 3)
	f.confirmDeliveries(1) // number 1 was in flight
	f.stepOwner(replica.DeliveryResult{Err: errors.New("earlier webhook: status 503")})
	f.advanceTime(time.Second)
	f.confirmDeliveries(1)
	f.startOwner(replica.Config{Webhooks: true})
	require.Equal(t, []uint64{1, 4, 4, 5, 4}, f.listDeliveryNumbers())
	for index, expected := range []bool{true, true, true, false, true} {
		require.Equal(t, expected, f.deliveries[index].FollowsBacklog, "delivery %d", index)
	}
}

// runReceiver answers every delivery after the first answeredCount for duration, and returns the numbers that it accepted.
func (f *fixture) runReceiver(answeredCount *int, duration time.Duration, refuses func(replica.Delivery) bool) (accepted []uint64) {
	for range duration / tick {
		for ; *answeredCount < len(f.deliveries); *answeredCount++ {
			if delivery := f.deliveries[*answeredCount]; refuses(delivery) {
				f.stepOwner(replica.DeliveryResult{Err: errors.New("status 400"), Refused: true})
			} else {
				accepted = append(accepted, delivery.Number)
				f.stepOwner(replica.DeliveryResult{})
			}
		}
		f.advanceTime(tick)
	}
	return accepted
}

func TestRefusedWebhooksArePostponedOnceALaterOneIsAccepted(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.toggleMute(alice, 100)
	answeredCount, refuses := 0, func(delivery replica.Delivery) bool { return delivery.Number >= 2 && delivery.Number <= 101 }
	require.Equal(t, []uint64{1, 102, 102, 103}, f.runReceiver(&answeredCount, 10*time.Second, refuses))

	f.runReceiver(&answeredCount, 59*time.Minute, refuses)
	require.Empty(t, f.archives)
	require.Less(t, answeredCount, 100*16)
	f.runReceiver(&answeredCount, 63*time.Minute, refuses)
	require.Len(t, f.archives, 1)
	require.Len(t, f.archives[0].Postponed, 100)
	require.Empty(t, f.readStoredRoom().Webhooks)
}

func TestReceiverWithOneRefusingReplicaLosesNothing(t *testing.T) {
	for seed := range uint64(20) {
		f, alice := newWebhookFixture(t)
		f.toggleMute(alice, 17)
		answeredCount, random := 0, rand.New(rand.NewPCG(seed, 0))
		f.runReceiver(&answeredCount, 10*time.Second, func(replica.Delivery) bool { return true })
		accepted := f.runReceiver(&answeredCount, 20*time.Second, func(replica.Delivery) bool { return random.IntN(2) == 0 })
		if seed%2 == 0 {
			f.commitRejections(alice, 40, 1) // saves the cursor, and trims the log
			answeredCount = len(f.deliveries)
			f.startOwner(replica.Config{Webhooks: true})
		}
		accepted = append(accepted, f.runReceiver(&answeredCount, 2*time.Minute, func(replica.Delivery) bool { return false })...)
		for number := range uint64(20) {
			require.Contains(t, accepted, number+1, "seed %d", seed)
		}
	}
}

func TestWebhooksBehindAPermanentFailureAreDeliveredAfterAnHourIfTheReceiverWorks(t *testing.T) {
	for isReceiverWorking, expected := range map[bool][]uint64{true: {1, 2, 3}, false: {1}} {
		f, _ := newWebhookFixture(t)
		failureCount := 0
		for ; failureCount < 62 && f.deliveries[len(f.deliveries)-1].Number == 1; failureCount++ {
			f.stepOwner(replica.DeliveryResult{Err: errors.New("status 500"), IsReceiverWorking: isReceiverWorking})
			f.advanceTime(time.Minute)
		}
		require.Greater(t, failureCount, 60)
		if isReceiverWorking {
			f.confirmDeliveries(1)
		}
		require.Equal(t, expected, slices.Compact(f.listDeliveryNumbers()))
		require.EqualValues(t, 1, f.readStoredRoom().Webhooks[0].Number)
	}
}

func TestReceiverThatRefusesEverythingLosesNothingWithinAnHour(t *testing.T) {
	for refusedNumber, expected := range map[uint64][]uint64{0: {1, 2, 3}, 1: {2, 3}} {
		f, _ := newWebhookFixture(t)
		answeredCount := 0
		f.runReceiver(&answeredCount, 58*time.Minute, func(replica.Delivery) bool { return true })
		require.Empty(t, f.archives)
		require.Less(t, answeredCount, 200)

		accepted := f.runReceiver(&answeredCount, time.Minute+tick, func(delivery replica.Delivery) bool { return delivery.Number == refusedNumber })
		require.Equal(t, expected, accepted[len(accepted)-len(expected):])
	}
}

func TestRetryAfterDelaysTheNextAttemptUpToALimit(t *testing.T) {
	for retryAfter, expected := range map[time.Duration]time.Duration{2 * time.Minute: 2 * time.Minute, 24 * time.Hour: 10 * time.Minute} {
		f, _ := newWebhookFixture(t)
		f.stepOwner(replica.DeliveryResult{Err: errors.New("status 429"), RetryAfter: retryAfter})
		f.advanceTime(expected - tick)
		require.Len(t, f.deliveries, 1)
		f.advanceTime(tick)
		require.Len(t, f.deliveries, 2)
	}
}

func TestIdentityThatOutpacesAWorkingReceiverWaitsAlone(t *testing.T) {
	f, alice := newWebhookFixture(t)
	toggleEveryTick := func(count int) {
		for range count {
			f.advanceTime(tick)
			f.toggleMute(alice, 1)
		}
	}
	toggleEveryTick(498)
	require.Len(t, alice.outcomes, 498)
	toggleEveryTick(300)
	require.Len(t, alice.outcomes, 598)
	require.NotNil(t, f.joinRoom("bob").welcome)

	f.stepOwner(replica.DeliveryResult{Err: errors.New("status 503")})
	countAtFailure := len(alice.outcomes)
	toggleEveryTick(100)
	require.Len(t, alice.outcomes, countAtFailure+100)
}

func TestOnlyTheFirstOfManyRefusalsDelaysLaterWebhooks(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.toggleMute(alice, 100)
	require.Contains(t, f.runReceiver(new(0), 10*time.Second, func(delivery replica.Delivery) bool { return delivery.Number%2 == 0 }), uint64(103))
}

func TestNextOwnerRepeatsOnlyThePostponedWebhooks(t *testing.T) {
	f, alice := newWebhookFixture(t)
	f.sendsMedia = true
	f.toggleMute(alice, 100)
	answeredCount, refuses := 0, func(delivery replica.Delivery) bool { return delivery.Number == 2 || delivery.Number == 50 }
	f.runReceiver(&answeredCount, 70*time.Second, refuses)

	f.startOwner(replica.Config{Webhooks: true})
	require.Empty(t, f.runReceiver(&answeredCount, 10*time.Second, refuses))

	answeredCount = len(f.deliveries)
	f.startOwner(replica.Config{Webhooks: true})
	require.Equal(t, []uint64{2, 50}, f.runReceiver(&answeredCount, 10*time.Second, func(replica.Delivery) bool { return false }))
}
