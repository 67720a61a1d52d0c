# Hidden participants and the recording mark

## Problem
A recorder was an ordinary participant: it had a tile, and it kept its room open, so `room.finished` never came. Hiding it must not hide that the lesson is recorded.
And a recording service must find its rooms among 6,000 without reading 6,000 logs.

## Hiding
| Option | Result |
| --- | --- |
| Sessions outside the roster, without events | Presence, subscriptions, moderation and the standby's feed would each need a second path. Not built |
| **In the roster, with redacted events** | One flag on the event, and one more case in the function that already redacts private messages. The SDKs of 22e1635 skip the placeholder |

The flag is stored in the event, because a replay must redact the events of a participant who has since left. Three leaks were not events:

- `room_full` would have counted hidden sessions, so each kind has its own limit.
- A message or an attribute change names its author. A hidden one's now looks like the backend's. Forbidding them was simpler, but a note-taker would then need the admin token to send captions.
- A `replaced` event has one audience. A join that changes an identity's kind is a `left` and a `joined`.

What remains visible is that a sequence was skipped, and that a publisher is asked for the layers and the codec that the recorder needs.

The mark is its own event in the recorder's commit. Deriving it from the redacted join would have made redaction depend on the state. It stays while the recorder is reconnecting, because its media can still flow then.

The end of the last visible session ends the hidden ones in the same commit, after it, so the recorder sees the last `left`. `room.finished` follows them and still has the visible session's reason.

## One recorder per room
Replacement by identity alone would let two recorders that poll at once take a room from each other forever. A join is therefore refused while the recorder is connected, and replaces it only while it is reconnecting.

## Finding the rooms
| Option | Cost of one poll at 6,000 recorded rooms |
| --- | --- |
| `GET /rooms` | 6,000 logs |
| Ask every node for its rooms | 60 calls, and a stalled node delays or hides its rooms |
| A key for every room that asks | 6,000 keys, for each recorder and second |
| **A key for every room that asks and has no connected recorder** | None in the steady state |

Only the last was built. The key is written in the room's own fenced commit, so it cannot disagree with the log. On one store member, 50 reads of all pages through `etcdstore` gave:

| Rooms that wait | p50 | Maximum |
| --- | --- | --- |
| All 6,000, as when every recorder is down | 33 ms | 46 ms |
| None, just after those 6,000 were deleted | 1.7 ms | 4.0 ms |

The member and its client shared 3 cores of a machine with a load average of about 50.
