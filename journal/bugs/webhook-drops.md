# Webhooks were dropped although the receiver worked, or soon would

**Found by** the independent tester of the rooms' leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A receiver answered 404 for 10 s, and then to half of the requests for 20 s. It lost 32 to 49 of 400 webhooks | After an accepted probe, one more refusal dropped a webhook | That webhook is postponed, and repeated until it is an hour old. The delivery cursor stays before it, so a new owner repeats it too |
| 46 to 74 of 100 webhooks behind a permanent 500 were never sent | They reached the age limit during the backoff of the first | After an hour, only a failed attempt drops a webhook, and the next one is sent at once. The limit without an attempt is two hours |
| One student's rejoins, at 36 webhooks a second, erased 13 of a classmate's 20 | The limit of 2,000 dropped the oldest, whoever had filled the queue | That limit is gone; the log's limits still bound a room at 8 MiB. An identity with 500 waiting webhooks is slowed to 4 a second, unless the receiver fails |

**Rejected.** Counting only 400, 413 and 422 as refusals does not help a receiver whose replica has the wrong secret. Dropping after several refusals between accepted
probes either blocks the room for minutes per webhook, or still loses some. Probing past a 5xx would break the order that such receivers are promised.

**Regressions of the first version,** found by the independent tester of these fixes. It held an identity until fewer than 500 of its webhooks waited, so a reload after a receiver's outage took 45 s.
And a new owner needed five refusals for each postponed webhook again, so 12 of them delayed new ones by 66 s. `TestOnlyTheFirstOfManyRefusalsDelaysLaterWebhooks` covers the second. The delay is now 5 s, for the first refusal; the repetitions remain.

**Cost.** A receiver that always refuses one type gets each such webhook about 13 more times, its empty rooms run for an hour, and a move repeats up to an hour of webhooks.

**Tests.** `TestIdentityThatOutpacesAWorkingReceiverWaitsAlone`, `TestReceiverWithOneRefusingReplicaLosesNothing`, `TestWebhooksBehindAPermanentFailureAreDeliveredAfterItIsDropped` and `TestBacklogWithinTheLogLimitsIsDeliveredWhole`.
The last replaces the test of the removed limit. Two other tests now expect the later drop.

## A move repeated every webhook since the oldest postponed one
**Found by** the independent tester of these fixes. The log had only the cursor, which a postponed webhook holds for up to an hour, so a new owner sent all later ones again, ahead of new ones.

A batch now lists the numbers that have finished behind a postponed one since the previous batch, and a new owner postpones the others up to the highest. A new kind of record would make the room
unreadable for the previous release, which ignores a field and only repeats as before. Storing the postponed set in every batch would cost up to 10,000 numbers a commit.

**Cost.** About 2 bytes for each such webhook, and at most one more commit a minute. **Test.** `TestNextOwnerRepeatsOnlyThePostponedWebhooks`.
