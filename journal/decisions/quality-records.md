# Quality records travel with the standby's feed

## Problem

For a student who had no picture for 88% of a lesson, the admin API said `connected`, and afterward the participant was a 404. The engine already took a sample of each transport
every 2 s, and kept only its level. A summary has to outlast the node that measured it, because bad lessons and moves go together.

## Options

The figures are computed for 6,000 rooms and 45,000 people, where lease renewals alone are 600 writes a second.

| Where the counters go | Store writes a second | A crash loses | Verdict |
| --- | --- | --- | --- |
| A commit every 10 s | 600 | 10 s | Doubles the steady writes |
| A commit every minute | 100 | The minute before the crash, which is the one of interest | |
| A commit soon after each bad sample | Up to 600 in an overload | Little | Adds load exactly when the cluster is in trouble |
| The client reports them at a resume | 0 | Nothing | The SDKs of 0.3.0 report nothing, and a client could forge what support relies on |
| **The feed every 6 s, and a commit every 3 to 6 minutes** | 22 | Up to 10 s, or 6 minutes with both replicas | Chosen |

The feed repeats every room every 2 s anyway, so the summaries cause no call. A follower gets each encoding once.

## Merging

Two replicas can measure at once, and a late feed can arrive after an activation. Adding deltas would need to know which ones each side has. A summary is instead cumulative, and
a replica takes whichever copy has more samples: its own, the feed's or the store's. That never counts a sample twice, and needs no state about the other side.

Percentiles were left out. A histogram of the round trip would double the record, and the time at each level by cause already tells how long it was bad.

Reconnects are not sampled. They follow from the presence events in the room's state, so they are exact, also for a participant whom no engine measures.

## The live read

The replica emits an immutable copy with each sample, and the node answers the admin API from that. A query through the room's inbox would hang on a stuck room, which is one that an operator wants to look at.
The values have their own path instead of fields of a participant, so that reading participants still needs only the store.
