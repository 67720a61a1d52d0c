# Webhooks as an outbox in the room's log

## Problem
A webhook must survive the crash of the node that owes it, in order, without doubling the store's commits or letting a dead receiver fill the store.

## Where undelivered webhooks live
1. **Derived from the untrimmed events.** No extra bytes, but a `left` event has neither the session id nor the tracks, and a new owner has no roster older than the snapshot.
2. **A list in the snapshot.** It is rewritten at every 32nd commit. The largest snapshot already has 1.14 MB of the 1.5 MiB that etcd accepts.
3. **Records in the batch of their event**, with a cursor that holds back trimming. Each is written once, and every owner and release sends the same content. Chosen. The first two were not built.

Their own gapless number lets a receiver see a drop. Event sequences would not, since most events have no webhook.

## The cursor
A commit per delivery would at least double the commits of the changes that have a webhook. The cursor instead rides in the room's next commit, and gets its own only after an idle minute.
The price is repetitions after a move.

## Limits
The specification suggests retrying for days. Here an undelivered webhook holds its room and the rest of its log in etcd, where a full store would stop every room. So the limit was one hour, until they got [a backlog outside the log](webhook-backlog.md).

## Findings
- One request at a time is slow against a burst. In a simulated run, 437 webhooks of one room at about 100 ms each and 5% failures drained at 8 a second, and missed the simulator's
  50 s for convergence. The simulated receiver now recovers when the other faults end, and the documentation states the rate. Batching would raise it, and was not built.
- With trimming changed to ignore the cursor, the unit test and the test on real processes failed. The simulator needed more than 90 seeds and fewer than 300.
