# Bounding a log, and rooms that cannot run

## The log
One participant that reported no event as applied, and sent 50 rejected requests a second, stored 180,001 batches in an hour. Claiming them took 2.7 s and
delayed another node's lease renewal by 1.8 s. The only limit counted events. An undelivered webhook retained batches in the same way.

1. **Delete the batches without events.** Older nodes require consecutive indexes.
2. **End a session as soon as it retains too many batches.** A storm of other participants' changes would end a session within its resume window.
3. **End it once it has retained more than 10,000 batches or 8 MiB for a whole resume window.** Chosen. At the default rate, one participant can add about 2,200
   batches in that time. Webhooks are dropped at the same limits.

## Refused joins
An expired token caused 1,100 commits with 1,100 joins. A final answer needs a commit, because a delayed copy of the join could otherwise succeed. Charging the
identity's bucket would let an old token delay the live session. Refusals have their own bucket, and above it they get `retry`, which promises nothing.

## Rooms that cannot run
An unreadable room was claimed up to seven times a second, and an invalid commit was repeated 6,000 times in ten minutes, both without a log line.

A final error for clients would end sessions that an upgrade of the node could still save. Passing the room to another node would let it circulate at full speed,
because each node has its own backoff. The owner therefore keeps it, reports each failure and backs off to one attempt a minute: 10 claims in the first 5 minutes.
The operator can delete the room.
