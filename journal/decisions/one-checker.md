# One history format and one checker

## Problem
The load tool (4,820 lines of checker) and `tests/promises` (1,662) judged the same promises with two history formats, two roster reducers and two notions of an outage. Every new feature had to be checked twice.
Each was stricter than the other in places, so neither could simply be deleted.

## Options
| Option | Verdict |
| --- | --- |
| Keep both | Their independence was real when they were written, and by now the same changes edit both |
| Keep the small one | It holds every write in memory, has no lossy links, and measures nothing |
| Convert one history into the other | A third format, and the conversion would need its own checks |
| Record `tests/promises` in the load tool's format, and move its rules | Built |

## Rules that became stricter for load tests
| Rule | Before |
| --- | --- |
| On a lossless link, only an injected fault or a move excuses a gap, a slow offer or `reconnecting` | Any outage that the SDK reported did |
| The parts of a wait for an offer add up | Only one uninterrupted part counted, and an offer that was answered late passed |
| `reconnecting` is due 6 s into an absence | Any time before the absence ended passed, although the manual said otherwise |
| Real-time order and the fence use the first copy of an event | Only acknowledgements |
| A packet is forbidden 1 s after anyone saw its subscription end | 1 s after the subscriber had applied that |
| Every join event belongs to a call of `Join`; the SDK's reason for an end equals the log's; a rollback names its cause | Not checked |
| A client is connected throughout the quiet period | At any moment of it |

`tests/promises` gained the restore deadlines, the SDP checks, lossless handovers, the checks of standby links and a fresh observer. Its workload, seeds and faults are unchanged, except that the quiet period lasts 5 s instead of 3.
It now records each fault where it is injected, so a fault names only the nodes that it hits.

## Where the load tool's rule was wrong for overlapping faults
Six runs of 90 s against 22e1635 gave nine violations of check 8, all false:

| Cause | Rule |
| --- | --- |
| A mute or unsubscribe took effect locally during a store outage, long before its commit | The stream counts as withheld. A load test has the same case, but no scenario had provoked it |
| A track was published just before the owner crashed in a store outage, and the subscriber could not learn of it | The same, until the subscriber has applied that event |
| Two of three nodes were out during a store outage, and the third had to stop forwarding | An exemption only for histories that set `may_lose_votes`. `soak --seed 701` fails for this reason, and still does |

After that, those six histories and eight new runs of 120 s had no violation.

One of 14 later runs failed check 3: a node had lost only its clients' WebSockets for 5.8 s, just after both other nodes had been paused, and its rooms did not move in that time. Media flowed throughout.
The first guess was that the deadline does not fit such a fault, and 99f20f5 exempted it. That was wrong: a new delay for clients whose media still arrives had caused it, and b68c272 fixed that. The exemption is gone again.

The former `failover` rule, all audio from 5 s after a crash in a store outage, is covered by checks 3 and 8: an activated standby without a fault excuses no gap. Its precondition is slightly narrower, because a standby link counts only 5 s after a fault of its node, where it was 1 s.
The former counts of retried admin replies were only logged, and are gone.

## Rules that the merge had loosened
A comparison with the former checker, rule by rule, found these. Each now has a history in the checker's tests that passed before.

| Rule | What passed after the merge |
| --- | --- |
| The `failover` rule is back, with its margin of 1 s | A standby that forwarded at first and then stopped, if the SDK reported `reconnecting`. Checks 3 and 8 did not cover that, as assumed above |
| Only a user's choice withholds a stream outside explained time | A subscriber that was `reconnecting` without a fault and so missed a new track |
| A refused unsubscribe withholds a stream only until its outcome | Any later gap beside a reported outage |
| `reconnecting` is shown at its deadline | `reconnecting` and then `connected`, while the client stayed away |
| A witness must be connected only before that deadline | No `reconnecting` at all, after a move early in the absence |
| `degraded` and `cannot_commit` delay presence and expiry only near a fault of the cluster | An owner that excused itself |
| `room_full` needs more clients than a room holds | Any join could be refused with it |

The moderation rule also covers `screen_audio` again. 58 saved histories got the same number of violations as before.

What remains looser: a second `reconnecting` deadline within one absence is not checked, and neither are the webhooks of events in the quiet period.
For load tests, a withheld stream is a new exemption, and audio may now come through two nodes even from a client that sends no copies.

## Mutations of the product
Each ran under the default `go test ./tests/promises`.

| Mutation | Verdict |
| --- | --- |
| A moderator's mute does nothing | Passed, and would have passed the former checker: the reply said that no session had changed. Check 21 now compares that with the log |
| A moderator's mute is forgotten for later tracks | Check 21 |
| A ban is not read back from the store | Check 21 |
| A removal revokes no token | Check 21 |
| Some `track.unmuted` webhooks are skipped | Check 23 |
| The SDK delivers one packet in 1,000 twice | Check 8 |
| The SDK drops the eighth packet of every 1,000 | Passed. The default seed has a fault of the cluster from second 5 to 39, so few packets are due |
| The SDK drops one packet in 200 | Check 8 |

## A false violation of check 3
One default run on a busy machine reported that a session had an owner again only 11.6 s after its standby was paused. The client had been using that standby, and returned after 1 s
to its owner, whose log shows it as attached throughout. The check waited for a new welcome, which came with the next move. Such a return now counts, unless that owner had demoted the client.
A failed run now keeps its history.
