package backlog

import (
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/outbox"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
)

func TestEntriesAreSmallAndDecodeToTheirWebhooks(t *testing.T) {
	lesson, large := buildLesson(8), buildLesson(40)
	for index := range large {
		large[index].Name = drawText(2600)
	}
	for maxBytes, stored := range map[int]entry{2200: {newRoom(1), lesson}, maxEntryBytes: {newRoom(2), large}} {
		values, decoded := stored.encode(waitingPrefix), entry{room: stored.room}
		for _, key := range slices.Sorted(maps.Keys(values)) {
			require.LessOrEqual(t, len(values[key]), maxBytes)
			part, err := decodeEntry(values[key])
			require.NoError(t, err)
			decoded.room, decoded.webhooks = part.room, append(decoded.webhooks, part.webhooks...)
		}
		require.Equal(t, stored, decoded)
	}
}

func TestOutageOfFourDaysCostsFewRequestsAndLosesNothing(t *testing.T) {
	const roomCount, outage = 300, 96 * time.Hour
	for maxRequestsPerMinute, failure := range map[int]outbox.Result{3: unavailable, 16: refused} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for index := range roomCount {
				f.archiveRoom(index, 1, 20)
			}
			f.answerAll(failure)
			f.runDispatchers(1, time.Hour)
			require.Less(t, f.requestCount, 60*maxRequestsPerMinute)
			time.Sleep(outage)
			f.runDispatchers(1, time.Hour)

			f.answerAll(accepted)
			f.runDispatchers(1, 20*time.Second)
			require.Empty(t, f.values)
			require.Empty(t, f.losses)
			for index := range roomCount {
				require.Equal(t, listNumbers(1, 20), f.numbers[newRoom(index).Name])
			}
		})
	}
}

func TestOverlappingEntriesArriveInOrderDespiteTwoDispatchersAndFailures(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 20 {
			// The second owner of the room has not seen the cursor of the first.
			f.archiveRoom(index, 1, 30)
			f.archiveRoom(index, 11, 600)
		}
		f.writeFailureRate = 0.2
		f.answer = func(webhook.Message) outbox.Result {
			if mathrand.IntN(10) == 0 {
				return unavailable
			}
			return accepted
		}
		f.runDispatchers(2, 50*time.Minute)
		require.Empty(t, f.values)
		for index := range 20 {
			require.Equal(t, listNumbers(1, 600), f.numbers[newRoom(index).Name])
		}
	})
}

func TestLaterWebhookOfARoomWaitsForItsBacklog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveRoom(1, 1, 5)
		f.archiveRoom(2, 1, 5)
		attempt := outbox.Attempt{Webhook: buildWebhooks(6, 6)[0], FollowsBacklog: true}
		f.answer = func(message webhook.Message) outbox.Result {
			if message.Data.Number == 3 {
				return unavailable
			}
			return accepted
		}
		require.ErrorIs(t, f.backlog.Deliver(t.Context(), newRoom(1), attempt).Err, unavailable.Err)

		f.answerAll(accepted)
		f.requestCount = 0
		require.NoError(t, f.backlog.Deliver(t.Context(), newRoom(1), attempt).Err)
		require.Equal(t, map[string][]uint64{newRoom(1).Name: listNumbers(1, 6)}, f.numbers)
		require.Equal(t, 4, f.requestCount, "the progress of the failed attempt is saved")
	})
}

func TestWebhookThatAWorkingReceiverNeverAcceptsIsPostponedAndThenReportedAsLost(t *testing.T) {
	for _, failure := range []outbox.Result{refused, unavailable} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.archiveRoom(1, 1, 10)
			f.answer = func(message webhook.Message) outbox.Result {
				// Other rooms have a webhook accepted all the time.
				if f.acceptedAt = time.Now(); slices.Contains([]uint64{2, 3, 7}, message.Data.Number) {
					return failure
				}
				return accepted
			}
			f.runDispatchers(1, outbox.StrictOrderAge+5*time.Minute)
			require.ElementsMatch(t, []uint64{1, 4, 5, 6, 8, 9, 10}, f.numbers[newRoom(1).Name])

			f.requestCount = 0
			runHourly := func(hourCount int) {
				for range hourCount {
					time.Sleep(time.Hour - 45*time.Second)
					f.runDispatchers(1, 45*time.Second)
				}
			}
			runHourly(70)
			require.Empty(t, f.losses)
			require.Less(t, f.requestCount, 3*12)
			runHourly(14)
			require.Equal(t, []webhook.Loss{{Room: newRoom(1).Name, RoomInstance: newRoom(1).Instance, Numbers: [][2]uint64{{2, 3}, {7, 7}}}}, f.losses)
			require.Empty(t, f.values)
		})
	}
}

func TestEachWebhookBeyondTheBoundIsNamedInANotice(t *testing.T) {
	const roomCount = 2500
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range roomCount {
			f.archiveRoom(index, 5, 7)
		}
		usage, _ := f.ReadQuotaUsage(t.Context())
		f.quotaBytes = int(usage * float64(f.quotaBytes))
		f.runDispatchers(1, 90*time.Second)
		require.Len(t, f.values, roomCount, "no entry has the minimum age")

		time.Sleep(minRetention)
		f.runDispatchers(1, 10*time.Minute)
		usage, _ = f.ReadQuotaUsage(t.Context())
		require.LessOrEqual(t, usage, maxQuotaUsage)

		f.answerAll(accepted)
		f.runDispatchers(1, 30*time.Second)
		require.Empty(t, f.values)
		require.Len(t, f.losses, maxEvictedCount)
		slices.SortFunc(f.losses, func(x, y webhook.Loss) int { return int(x.RoomInstance - y.RoomInstance) })
		for index := range roomCount {
			if expected := newRoom(index); index < maxEvictedCount {
				require.Equal(t, webhook.Loss{Room: expected.Name, RoomInstance: expected.Instance, Numbers: [][2]uint64{{5, 7}}}, f.losses[index])
			} else {
				require.Equal(t, listNumbers(5, 7), f.numbers[expected.Name])
			}
		}
	})
}

func TestRoomWithLargeWebhooksNeitherFillsTheStoreNorEvictsAnother(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.quotaBytes = 1 << 20
		f.archiveRoom(1, 1, 3)
		time.Sleep(2 * minRetention)
		for number := range uint64(20) {
			large := buildWebhooks(number+1, number+1)
			large[0].Name = drawText(110 << 10)
			require.NoError(t, f.backlog.Archive(t.Context(), newRoom(2), outbox.Undelivered{Waiting: large}))
		}
		f.archiveRoom(3, 1, 3)
		f.runDispatchers(1, 2*boundsInterval)

		f.answerAll(accepted)
		f.runDispatchers(1, 20*time.Second)
		require.NotEmpty(t, f.losses)
		require.Len(t, f.numbers[newRoom(2).Name], 20-len(f.losses))
		require.Len(t, slices.Concat(f.numbers[newRoom(1).Name], f.numbers[newRoom(3).Name]), 6)
	})
}

// drawText returns text that compresses to about two thirds of byteCount.
func drawText(byteCount int) string {
	var text strings.Builder
	for text.Len() < byteCount {
		text.WriteString(rand.Text())
	}
	return text.String()
}

func TestOldestNoticesAreMergedAndThenSummarized(t *testing.T) {
	for lossCount, expectedCount := range map[int]int{1: maxLossCount, 2: 1} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for index := range maxLossCount {
				maps.Copy(f.values, encodeNotice(slices.Repeat([]webhook.Loss{{Room: "algebra", RoomInstance: int64(index + 1)}}, lossCount)))
			}
			for index := range maxNoticeCount + 1 - maxLossCount {
				f.values[fmt.Sprint(noticePrefix, "later", index)] = nil
			}
			require.NoError(t, f.backlog.mergeNotices(t.Context()))
			require.Len(t, f.values, maxNoticeCount+2-maxLossCount)

			maps.DeleteFunc(f.values, func(key string, _ []byte) bool { return strings.Contains(key, "later") })
			f.answerAll(accepted)
			f.runDispatchers(1, time.Second)
			require.Len(t, f.losses, expectedCount)
			last := f.losses[expectedCount-1]
			require.Equal(t, [2]int64{1, maxLossCount}, [2]int64{f.losses[0].RoomInstance, max(last.RoomInstance, last.LastRoomInstance)})
		})
	}
}

func TestUnreadableEntryIsReportedAndBlocksNoOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveRoom(1, 1, 3)
		for key := range f.values {
			f.values[key] = []byte("damaged")
		}
		f.archiveRoom(1, 4, 5)
		f.answerAll(accepted)
		f.runDispatchers(1, time.Minute)
		require.Equal(t, []webhook.Loss{{RoomInstance: newRoom(1).Instance, Numbers: [][2]uint64{{1, 3}}}}, f.losses)
		require.Equal(t, listNumbers(4, 5), f.numbers[newRoom(1).Name])
	})
}

func TestNextInstanceOfARoomWaitsForTheBacklogOfTheEarlierOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var instances []int64
		for instance := range int64(3) {
			require.NoError(t, f.backlog.Archive(t.Context(), Room{Name: "algebra", Instance: instance + 1}, outbox.Undelivered{Waiting: buildWebhooks(1, 2)}))
		}
		f.answer = func(message webhook.Message) outbox.Result {
			instances = append(instances, message.Data.RoomInstance)
			return accepted
		}
		attempt := outbox.Attempt{Webhook: buildWebhooks(1, 1)[0], FollowsBacklog: true}
		require.NoError(t, f.backlog.Deliver(t.Context(), Room{Name: "algebra", Instance: 4}, attempt).Err)
		require.Equal(t, []int64{1, 1, 2, 2, 3, 3, 4}, instances)
	})
}

// refuseNumber returns the answer of a receiver that accepts every other webhook.
func refuseNumber(number uint64) func(webhook.Message) outbox.Result {
	return func(message webhook.Message) outbox.Result {
		if message.Data.Number == number {
			return refused
		}
		return accepted
	}
}

func TestRefusedLastWebhookOfAnEntryDoesNotBlockTheRunningRoom(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveRoom(1, 1, 3)
		attempt := outbox.Attempt{Webhook: buildWebhooks(4, 4)[0], FollowsBacklog: true}
		f.answerAll(refused)
		require.True(t, f.backlog.Deliver(t.Context(), newRoom(1), attempt).Refused)

		f.answer = refuseNumber(3)
		require.NoError(t, f.backlog.Deliver(t.Context(), newRoom(1), attempt).Err)
		require.Equal(t, []uint64{1, 2, 4}, f.numbers[newRoom(1).Name])

		f.answerAll(accepted)
		f.runDispatchers(1, 5*time.Minute)
		require.Equal(t, []uint64{1, 2, 4, 3}, f.numbers[newRoom(1).Name])
	})
}

func TestRefusedLastWebhookOfAnEntryDoesNotBlockTheNextEntry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveRoom(1, 1, 3)
		f.archiveRoom(1, 4, 6)
		f.answer = refuseNumber(3)
		f.runDispatchers(1, 2*time.Minute)
		require.ElementsMatch(t, []uint64{1, 2, 4, 5, 6}, f.numbers[newRoom(1).Name])
	})
}
