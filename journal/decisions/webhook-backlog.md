# Keeping undelivered webhooks for three days

## Problem
A webhook was dropped after an hour of a failing receiver, and the backend could never learn that a lesson had taken place. The limit existed because an undelivered webhook kept its room running and its log untrimmed.

At 6,000 rooms an hour, three days are 432,000 rooms and 51 million webhooks. As running rooms they would be 72 times the cluster's peak, and would retry 7,200 times a second. As batches they would be over 30 million keys, and a compaction scans 80,000 a second.

## Options
| Option | Verdict |
| --- | --- |
| Raise the limit | See above |
| Release the room with its webhooks in its log, and claim it again to deliver | It reuses the owner's rules. But each delivery costs a claim and a release that every node watches, a room that has lost its webhooks still needs two keys for the notice, and a running room at the log's limits needs a second mechanism. Not built |
| A queue on each node's disk | A lost host loses it. Not built |
| **Compressed entries outside the log, and one elected dispatcher** | Chosen |

## Why it needs no fence and no new format
The owner writes the entries first and advances its cursor afterward, as after a delivery. A crash in between only archives them twice. A key names its range of numbers, so a late write cannot replace a longer entry with a shorter one.
22e1635 ignores the keys, so a rollback leaves them in place.

Two senders that each go in order deliver first copies in order, so nothing is locked. The first webhook of each epoch, and the first after an archival, delivers its room's entries itself. That costs one read for each claim, and for each repetition of that webhook: about 130 a second while 6,000 new rooms retry.
The dispatcher runs the same `outbox.Outbox` on an entry as the owner does on the log.

## A webhook that always fails
The old limit also unblocked the webhooks behind a permanent 500. Without it, an outage and one bad webhook look the same to a room.

| Option | Verdict |
| --- | --- |
| Try a later webhook after an hour, as after a refusal | At the end of every long outage, some rooms would get a later webhook first. A receiver that keeps the highest number would then skip all earlier ones |
| Send a webhook type that means nothing | A receiver whose database is down still accepts the types that it ignores. For the same reason, an accepted notice is no evidence |
| Postpone it after an hour and eight failures while the node has other webhooks accepted | Chosen. In a cluster without any other traffic, the later ones wait until there is some |

## Size
One member on a shared machine, with 108,000 lessons: half with 2 people, 40% with 4 to 13 and 10% with 20 to 40. Each person had a UUID, two tracks with UUIDs and 10 toggles, which gave 118 webhooks a lesson.
The database grew by 295 MiB, or 2,868 bytes a lesson with keys and unused page ends. Three days take 1,181 MiB by that rate.

The guess had been 1.9 kB. With the 723 MiB of 360,000 closed rooms, three days exceed 75% of the former quota of 2 GiB, so the default is now 4 GiB. The bound of 500,000 entries is then reached first, after 83 hours.
It adds about 6 s to each compaction, by the configured rate. A columnar encoding could approach the 800 bytes of random ids and times, but would need a change for every new field.

A read of 1,000 of those 112,640 keys took 49 ms, because etcd counts the whole range under a lock that writes need. The keys are therefore in 32 shards.

The bound uses the store's reported usage, because the backlog must yield to everything else. `rsfu store` gives etcd three times the quota, and had to be changed to report the real one. A member of 22e1635 still reports the triple, which leaves only the bound on entries.

One participant can cause 3 MB of `message.sent` webhooks a second. Under the first bounds, which spare every entry for two hours, that would have filled the store, and evicted all other rooms on the way.
A large archival is therefore refused at once above half of the quota, with a notice.

## Requests
While the receiver is down, the backlog sends 2 requests a minute, or 16 if they are refused, and each running room 1 or 2. Afterward, 128 rooms at 100 ms each drain 1,280 webhooks a second, so three days at the peak rate take about 11 hours. New rooms do not wait for that.

## What a review found
| Defect | Fix |
| --- | --- |
| The next lesson in a room with the same name is a new instance, and did not wait. Its `room.started` preceded the earlier lesson's `room.finished`. In 22e1635 the undelivered webhooks had kept the instance alive | The key has the name's hash before the instance. An eviction now lists all keys to find the oldest, which by the rate above is about 2 s of reads a minute, and only beyond a bound. An index by age would double the keys |
| A refused webhook at the end of an entry had no later one to try, so it blocked its room for an hour, and without other traffic until its eviction | After eight refusals, the next entry or the running room supplies the later webhook |
| A rollback to 22e1635 left the webhooks of rooms that had been empty for a minute undelivered, although that release keeps them for an hour | Until the finalization, only the limits at which 22e1635 drops them cause an archival |

## Tests
`internal/server/webhook/backlog` runs days on a virtual clock. `TestWebhooksOfAnEndedLessonOutlastItsRoomAndEveryNode` uses processes.
