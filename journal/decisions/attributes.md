# Attributes

## Problem
A class needs state, not only messages: who is the tutor, whose hand is up, which slide is open. Built from messages, a late joiner would have to read the whole history,
and a student could send "I am the tutor". The state must also fit a snapshot that had about 70 kB left below the store's request limit.

## One event for any number of targets
A change names the room and any participants, and is one event. "Lower her hand and put her in the spotlight" is then atomic without a transaction API.
It reuses the path of durable messages: the same rate limits, the same quarter of each batch left to moderation, the same list of idempotency keys. No SDK needed new state for delivery.

| Question | Options | Choice |
| --- | --- | --- |
| How is a role protected? | Lock the keys that the token sets; grants with a wildcard and exceptions; grants that list keys | The list, without a wildcard. With `*`, a student whose token has no role could give itself one, so locking is not enough |
| The order of raised hands | A time in the value; a sequence per key | `attribute_sequences`. A student could forge a time, and a late joiner has not seen the events |
| A new name | Its own request, grant and webhook; a reserved key | The key `name` |
| Lowering the hand of someone who has just left | Reject the change; ignore that part | Deletions for absent identities are ignored, and values for them are rejected. A tutor's "lower all hands" would otherwise fail at random |
| A page reload | Start from the token; keep everything; keep what the token does not set | The last. Keeping everything would let an old value override a new token's role |

The cost of that last rule is that a reload with an old token undoes a backend's change of a role. Remembering attributes per identity, as restrictions are, would fix that, and would multiply the worst case of the state by 12.

Control characters are refused because JSON writes most of them with six bytes. 100 participants with 2 KiB of them would make a `welcome` of 1.2 MB, above the protocol's 1 MiB.

## The snapshot
| Option | Result |
| --- | --- |
| 50 kB of attributes per room, shared | Fits, but 25 students could use it up, and a join with a role could then be refused. Not built |
| Drop the text of older stored rejections | Frees 250 kB, but a repeated request would no longer get its original outcome. Not built |
| Attributes in keys outside the log | A takeover would need a second read before it could admit anyone. Not built |
| **Compress a snapshot above 512 KiB** | A room at every limit, filled with random text: 1,857 kB plain and 1,292 kB compressed, against a limit of 1,556 kB |

Much of the largest snapshot is repeated words such as `screen_audio` and error texts, so the bound holds for random user data too. `TestLargestFinalizedSnapshotFitsTheStoreRequestLimit` builds it.

## The backend's late requests
An abandoned `PATCH` must not undo a later one, so it needs a precondition. The first design treated it like any command without an identity, which conflicts with all others.
A backend that sets the slide ten times a second would then have superseded the attempts of a ban. Attribute changes now conflict only with each other, per participant where they name one, and yield to a close.

## Do the checks find defects?
Each of these was put into the server, and run against 30 seeds of the simulator. The unchanged server passed 3,000.

| Defect | Seeds that failed |
| --- | --- |
| Grants are ignored | 27 |
| A snapshot loses the room's attributes | 30 |
| A snapshot loses the sequences | 25 |
| A hidden participant's events are not redacted | 30 |
| A welcome lists hidden participants | 19 |
| A snapshot loses the recording mark | 29 |
| A recorder keeps its room open | 2 |
| A pending recording is never deleted | 30 |

## Time through each interface
[Performance](../../docs/performance.md#attributes) has the Go SDK and the admin API in a class of 40. These are single runs on the same 3 shared cores, with `rsfu dev`, one store member and one participant:

| | A few bytes, p50; maximum | 32 KiB |
| --- | --- | --- |
| Chromium | 5.7; 13 ms (100 samples) | 9.4; 22 ms (15) |
| `rsfu room set-attributes`, with the start of the process | 41; 51 ms (15) | 52; 66 ms (15) |

A small change costs what a message does: one commit. The admin API adds its redirect and the reads for the precondition.

## Groups
Breakout groups can be one more field of a participant, which one event sets for many, as here. Two functions then decide who gets what: `Roster.Subscriptions` with `findSubscription` for media, and `messages.Reader` for events and messages.

## A wrong guess about `muted_by`
This field of `track.muted` seemed harmless before the finalization, because a node of 22e1635 only omits it. But that node then repeats a webhook with another body, and
`TestUpgradeRollbackAndSecondUpgrade` failed. The field is now stored only in format 3.
