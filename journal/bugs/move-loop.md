# One client moved its room without limit

The independent tester of the core found that a client on a path with a small MTU moved its room again and again. Each move restarted every resume window, so nobody expired.
A rerun with replicas had 17 moves in 60 s. The handover for a waiting client had no rate limit.

Reading found two twins. A client that reports an activation makes the owner claim again every 3 s, which reset the resume windows and the rate limits.
A join waited without limit for a handover whose target never claims.

## Options
- **Pass the used part of each window to the next owner.** The figure can be out of date, and would then end a session early.
- **A fixed interval above the resume window.** A second, unrelated fault would wait that long.
- **An interval that grows with the number of recent moves.** Chosen. Every node counts them from the owner records that it watches, so nothing new is stored or sent.

## Fix
The interval is 3 s per recent move, at most 15 s. From the third move on, the owner first lets absent sessions expire. Resume windows continue when a node claims its own room again.
The first version kept the rate limits too. The simulator showed that this charges a request twice if its commit was fenced, so [those claims are limited](false-activation-report.md) instead.
A handover holds a join, or a change to `reconnecting`, for at most 3 s.

The cost is that a client that needs a fourth move in quick succession can wait for one resume window. It keeps its session.

## Tests
`TestIntervalBetweenRelocationsGrows`, `TestRepeatedRelocationWaitsForTheExpiryOfAnAbsentSession`, `TestResumeWindowContinuesOnlyIfNoOtherNodeHasOwnedTheRoom` and `TestJoinCommitsIfTheTargetOfAHandoverNeverClaims`.
The tester's case now has 3 moves, and the absent classmate expires.
