# One distant client kept a room from moving for media

**Found by** the independent tester of the recorded histories.

**Symptom.** A client's media reached neither the owner nor the standby. If it or a classmate had a round trip of 600 ms, the room did not move in 60 s (9 of 9 runs).

**Cause.** A link takes up to ten round trips, and every attempt ended after 3.2 s. The client was then named another node, and started again.

| Option | Problem |
| --- | --- |
| Double each node's attempts | The first round is wasted, and every later round is slow for near clients too |
| Extend an attempt while the candidate has the client's connection | So has every candidate that its media does not reach |
| Time the answers to offers | Includes a browser's processing, which can take seconds |
| Time the `hello` from the upgrade request | Chosen. That is one round trip, also through a load balancer |

**Fix.** Each step of an attempt lasts ten round trips of the slowest client for which it waits, from 3.2 s to 20 s. A round trip may grow after the `hello`, so the fourth attempt with a node, and every eighth after it, lasts at least 12 s.
A step that has had no result for 3.2 s ends when a further client waits at another node.

**Cost.** Nodes that a distant client cannot reach take longer to rule out: at 500 ms the tester's case took 18 s instead of at most 11 s. A search that has failed three times slows by a third on average. These long attempts [delayed near clients](long-attempts-delay-near-clients.md), and are now spread over the rounds.

**Tests.** `TestRelocationWaitsForTheLinkOfADistantClient` and `TestLongAttemptEndsForAClientThatWaitsAtAnotherNode`.
`TestAnotherUnservedClientEndsTheBackoffOfACandidate` assumed which node is tried after 100 s. It now makes its check after each of ten attempts.

| The tester's case, on real processes | Before | After |
| --- | --- | --- |
| The unserved client has 600 ms | No move in 60 s | 19 s, or 21 s with TLS |
| A served classmate has 600 or 1,000 ms | No move in 60 s | 11 and 19 s |
| Nobody is distant | 9 to 11 s | 9 s |
