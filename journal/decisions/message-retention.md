# The store's size once messages expire

## The problem

The size of the [message history](messages.md) at the peak was only arithmetic: no run had lasted until messages expired. That arithmetic also assumed a new room for each lesson.
A tutor's own room, in which lessons follow each other, is never empty for an hour, so it keeps 25 hours of messages. At 135 bytes each, 750 a second reach 73% of the default quota after 8.6 hours. Every room's chat would then get `store_full` on a long, busy day.

## Options

| Option | Result |
| --- | --- |
| Retain less than 24 hours in a room that is in use | It breaks a documented limit, and a day-long whiteboard. Not built |
| A default quota of 8 GiB | Twice the time, and twice every member's disk. Not built |
| Compress each segment with zstd's `EncodeTo` | Dropped before it was measured, in favor of the gzip that snapshots already use |
| **Compress each segment with gzip** | 50 bytes a message in the database, with the room's log and etcd's overhead, instead of 135. The same case lasts 23 hours |

The benchmark's messages are 60 random letters and digits, so what shrinks is mostly the repeated identities, names and framing. A segment is built once per 16 KiB, which is about six times a second in the whole cluster.

## Runs

`bench/messages retention` has the peak's rates of messages, rooms and joins, but sends each lesson's messages within seconds, so that it fits on two cores. It therefore lacks the messages of running lessons, which the manual adds by arithmetic.

| Minute, with the default retention | Lessons | Segments | Database in use, MB |
| --- | --- | --- | --- |
| 4.5 | 417 | 1,392 | 49.8 |
| 13.5 | 1,261 | 4,736 | 67.6 |
| 22.5 | 2,038 | 7,845 | 88.4 |

About 40 MB of that are the logs of the rooms that emptied in the last 3 minutes, and are not released yet.

That run was meant to last 90 minutes, and failed after 22. A browser test took its two cores for a minute. The benchmark kept starting lessons, and with hundreds of them joining at once, the generator and the cluster never caught up on those cores.
It now runs at most 16 at a time, and counts the rest as skipped.

Its cluster kept running, and got the same load again an hour after its start, while the first lessons expired by the default rules. From minute 4 to 14 of that, it had 7,038 to 7,164 segments and 88.6 to 93.4 MB in use.
The benchmark's tokens last an hour, so those rooms' whole logs expired with their messages. Only the next run shows segments that are deleted before their log.

A second build had an `EmptyRoomRetention` of 4 minutes and a `segmentExpiryMargin` of 1. No lesson failed or was skipped.

| Minute | Lessons | Segments | Database in use; file, MB |
| --- | --- | --- | --- |
| 3 | 277 | 833 | 43.4; 43.5 |
| 6 | 558 | 1,786 | 51.1; 54.8 |
| 10 | 933 | 1,782 | 55.8; 57.4 |
| 15 | 1,402 | 1,785 | 54.0; 59.5 |
| 20 | 1,871 | 1,781 | 54.0; 61.1 |

What still grows is the released rooms, 94 a minute, which stay until their tokens expire.
