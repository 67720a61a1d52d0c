# Durable and lossy messages

## Problem
A call survived a crash, but chat, raised hands and the whiteboard needed a second service that did not. A room already has one durable order with
exactly-once requests. Four things stood in the way of using it:

- Every event went to every participant, and clients require a gapless sequence.
- The log is trimmed every 32 commits, and a claim reads all that is left of it. A history in the log would slow every takeover.
- etcd's compaction scans every live key. With 288,000 keys it has fallen behind ([released rooms](figures-of-0.1.0.md#a-store-with-closed-rooms)). The peak sends 750 messages a second, or 2.7 million an hour.
- A ban shares the room's queue and its batches with whoever floods it.

All times below come from `go run ./bench/messages` on 3 cores of a 32-core machine whose load average was 55 to 95. The 40 clients, 3 nodes and 3 store members shared those cores.

## Order and privacy
| Option | Result |
| --- | --- |
| A second log with its own sequence | Needs its own replay, acknowledgement and trimming in both SDKs, and a second rule to order a message against a ban. Not built |
| A sequence per receiver | Hides even that a private message exists, but every resume and ping would need a mapping that survives a takeover. Not built |
| **An event, with a placeholder for those outside its audience** | Delivery needed no new state in either SDK. The SDKs of 22e1635 already skip an unknown event type. Others learn that some event happened, but not whose |

One function, `messages.Reader.MayRead`, decides every disclosure: live, on replay, in the history and for lossy messages. Groups inside a room can become a field of the message and of the reader.

A replay was a leak that the first design missed. A resume may name any sequence, and gets the untrimmed log from there. After a room is closed and its name is used again,
that included the previous lesson's public chat. Each session therefore has a floor, the sequence of the last closing.

A `send` stays out of a resume's `hello`: 32 pending messages of 16 KiB, with every byte escaped, are 3 MB, and a `hello` has at most 1 MiB.

## The history
| Option | Keys after an hour at the peak | Claim |
| --- | --- | --- |
| Keep the batches | 2.7 million | Reads the whole history |
| One key per commit outside the log | 2.7 million | Unchanged |
| One key per snapshot | 84,000 if every commit is a message, and more otherwise | Unchanged |
| **The newest messages in the state; a key for each 16 KiB** | 22,000 | At most 16 KiB more |

Only the last was built; the other counts are arithmetic. A lesson of 8 people and 480 messages of 60 bytes, with identities of 36 bytes and names, left 3 segments of 16.5 kB
and the rest in its snapshot, about 135 bytes a message. The peak thus writes 365 MB of history an hour. With lessons of an hour and an hour of retention, 1.5 hours' worth is live: 550 MB and about 45,000 keys.

A segment of 8 KiB would double the keys. One of 32 KiB would double what every snapshot rewrites. Segments are [compressed since](message-retention.md).

The state has no index of segments, because that would grow with the history. It has at most 90 spans of up to an hour or 512 KiB, which is enough to expire and to account for bytes.

A takeover therefore [takes as long](../../docs/performance.md#messages) with 10,000 messages as with none.

**Retention.** A room's log lives for up to 48 hours after its lesson. Keeping the history that long would be 17 GB at the peak, so segments have their own expiry, an hour after the room empties.
An idle room moves its last messages into a segment before it is released, so that its snapshot has none.

**A full history refuses; it does not drop the oldest.** Dropping would corrupt a whiteboard for late joiners, and would let a sender flush what it had written.

**A share per sender.** At first one participant could fill the room's 32 MiB in 10 minutes, after which nobody could send. A fixed quota either stops a tutor's long whiteboard or lets four students fill the room.
A sender may instead hold as many bytes as remain free, which is the rule by which switches share a packet buffer: one flooder stops at 16 MiB, the next at 8, and whoever has sent little can still send.
Exact counts would need state for every identity that has ever sent, and one total per sender could not follow the expiry of old messages. Each span therefore keeps a Misra-Gries summary of its 16 largest senders.
It never counts too much, and too little by at most a seventeenth of the span. That adds about 16 bytes per sender and span to a snapshot, and 25 kB at most.

**The store's quota.** 6,000 rooms of 32 MiB are far above it, and a full store stops joins and bans. Nodes therefore read the database's size every 5 s, and refuse messages from 73% of the quota: after the alert at 70%, and before the webhook backlog evicts at 75%.

## Not delaying moderation
A message above its rate is rejected, not delayed, because requests are ordered and the sender's mute would wait behind it. A batch takes at most 96 records or 32 KiB of messages, and other commands overtake the rest.
The backend's messages have their own idempotency keys: in the moderation's list of 1,000, a captioning bot would have evicted the key of a ban within a minute.

The largest snapshot (1,315 kB) and the largest batch (197 kB) left 45 kB below the store's limit, less than the grants, keys and segments that messages can add.
An owner now postpones a snapshot that does not fit beside its batch. Receipts of rejected backend messages would have taken 150 kB, and are not stored. That is also what a backend expects of a 429: the same key works later.

## Lossy messages
40 people at 30 a second are 47,000 deliveries a second. The owner collects them, and encodes one frame for all who may read it. Three alternating runs of 8 s:

| Flush interval | p50 | p99 | CPU of the three nodes |
| --- | --- | --- | --- |
| 0 (every step) | 0.9 to 1.1 ms | 7.0, 7.9, 10.0 ms | 0.66 to 0.72 cores |
| **2 ms** | 2.4 to 2.5 ms | 7.7, 7.9, 8.4 ms | 0.56 to 0.57 |
| 4 ms | 3.5 to 3.8 ms | 9.0, 9.1, 13.6 ms | 0.42 to 0.48 |
| 8 ms | 5.6 to 6.8 ms | 11.8, 12.4, 15.3 ms | 0.37 to 0.47 |

The first guess was 4 ms, which missed a p99 of 10 ms in two of five runs. At 0 a phone would get up to 1,200 frames a second. In the owner's profile at 4 ms, socket writes took 21% of its time, the room's steps 19% and reading 16%.

A lossy message needs no commit, so the fence does not stop a stale owner from relaying one after its sender's ban is confirmed. They therefore need the forwarding permit, as media does.
Without that check, `TestOwnerThatIsCutOffRelaysNoLossyMessageAfterAConfirmedBan` fails.

**Weak links.** At first only a full socket dropped lossy messages. In the scenario `cursors` they then displaced the media of the students with 1 Mbit/s.
The owner already knows each link's limit, so lossy messages now get a tenth of it. Single runs of 20 s, per participant-hour of the whole class:

| | Frozen video | Missing audio | Violations |
| --- | --- | --- | --- |
| No lossy messages (two seeds) | 146 s, 21 s | 1.2 s, 1.0 s | 0 |
| Lossy messages without the budget | 1,171 s | 30 s | 8: video paused on a link that could carry it |
| With the budget (two seeds) | 3 s, 114 s | 8.0 s, 4.7 s | 0 |

The budget only applies once congestion has been detected, and drops a quiet sender's messages as often as a busy one's.

A data channel would avoid TCP's head-of-line blocking, and would put them under the media's congestion control. The transport has no SCTP, so that was not tried.
The SDKs report lossy messages through their own callback. With one callback, a student could have sent chat as lossy messages, which the page shows and the history lacks.

## Do the checks find defects?
Each of these was put into the server, and run against 60 seeds of the simulator.

| Defect | Seeds that failed |
| --- | --- |
| Events are not redacted | 55 |
| The history ignores the audience | 40 |
| A snapshot loses the newest messages | 9 |
| The backend's key is ignored | 9 |
| Grants are ignored | 9 |
| A read includes a segment that was written after it began | 3 |
| Lossy messages are not flushed before a commit's events | 0; `TestBanOvertakesQueuedMessagesAndNoneFollowsIt` fails |
