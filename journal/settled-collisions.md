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
