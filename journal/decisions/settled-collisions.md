# When a collision has settled

## Three definitions

The checker stopped the clock at the next answer, even if another offer followed at once. The simulator required a stable client, but forgot the collision
when any transport closed, even a standby's, and counted only time after the last fault. Only the Go client limited a chain of offers.

All now use the strictest one: the client is stable and does not offer again at once. Neither a later collision nor a new transport restarts the clock.
The browser ends a chain after 1 s too (`offer-chain.json`). The simulator counts all time in which the client hears its owner, during faults too, and 10,000 seeds had no violation.

## The collision of 5.3 s

One run under random faults had a collision of 5.3 s. The guess was a timer that restarts too often. To reproduce it, 24 participants made a change a second each
at 200 ms RTT and 1% loss, under `random_faults` every 3 s, in two runs of 4 minutes.

Of 2,156 collisions by the new definition, 20 took over 5 s, and the longest 9.0 s. Each of the 20 contained at least 4.1 s without any message from an owner.
Less its longest silence, no collision took more than 1.93 s. So the guess was wrong for these runs: the time is the outage's.

A client cannot settle alone. A local rollback is unsafe, because the owner may have answered. Discarding the transport makes it stable, but stops media that
still flows while only signaling is down. Neither was built, and the 5 s still exclude time without a connection.

## Why no protocol settles during an outage

This holds only if the transport, and so its media, must survive the outage. A client that discards the transport is stable at once, which was rejected above for its cost.

After a rollback the client must offer its track again, or that offer is lost. Let the network fail just after it has sent that offer, and consider two runs. In the first the offer is dropped.
In the second it arrives, and the answer is dropped. The client receives the same messages in both, so it is in the same state after 5 s, while the owner has the track only in the second.
Any stable state of the client therefore contradicts the owner in one run. More messages only move the argument to the last one, as in the two generals' problem.
What a protocol can bound is the time after the outage. Both sides repeat their last reply and their pending offer with the resume, so that needs no timeout.

## The simulator's clock

The simulator's clock advanced only when a message of the owner arrived, by at most 500 ms. An owner that stopped answering, or a client that reconnected slowly, was therefore
almost free. The clock now runs in full while the client is `connected`, and while it is not but reaches an owner that can commit, or a node that can claim the room.
It is also checked between messages. In 12,000 seeds, 19,480 collisions settled within 1 s, 498 within 3 s and one within 4 s.

Seeds 6631 and 16706 then exceeded 5 s. In both, the only running node had started with a stalled watch and could serve nobody. The first version of the check had counted it as able to claim.

Seed 31105 was the only failure in 100,000 after that, at 5.07 s. Nodes crashed five times in 4.2 s, and the clock had added up three periods of 0.5 to 1.1 s in which a node was up but
crashed before the client could attach. The promise excludes all time without a connection, so the check was wrong. A reconnect that a new fault ends no longer counts. One that
succeeds, or is still going on, counts in full, which is still stricter than the promise.
