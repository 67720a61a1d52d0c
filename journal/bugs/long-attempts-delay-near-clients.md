# Long attempts delayed near clients (partly open)

**Found by** the independent tester of the ownership fixes. It is a regression of the fix for [distant clients](distant-client-blocks-relocation.md).

**Symptom.** Once a search had run for 30 s, a room of near clients moved up to 21 s later than before that fix.

**Cause.** All nodes had their attempt of 12 s in the same round. Only a further client that waited at another node ended one, and not once clients without links were involved. One delayed `hello` also counted as the round trip.

| Option | Problem |
| --- | --- |
| Remove the long attempts | A client whose round trip has grown since its `hello` blocks the move forever |
| End any attempt after 3.2 s for a further client without media | That client may be distant |
| Assign the rounds in the order of the first attempts | Built first. The standby took the earliest round, and the test of a grown round trip exceeded its minute |
| Measure the round trip continuously | It needs a new exchange on every connection. Not built |

**Fix.** Each of up to eight nodes has its long attempts in a round of its own, and the standby has the last. A long attempt loses its extension while another node has not been tried for a further unserved client.
The time from the `welcome` to the first ping limits the measured round trip.

| Seconds to the move, with 4 nodes on real processes | Before the regression | With it | Now |
| --- | --- | --- | --- |
| A second client loses its media after 30 s | 9 to 13 | 18 to 30 | 9 to 13 |
| The same by signaling, beside a client without links | 5 | 13 | 5 |
| A node becomes reachable after 33 s | 6 to 10 | 22 | 6 to 12 |
| A `hello` was delayed by 1.2 s | 10 to 13 | 15 to 18 | 12 to 15 |

Clients at 600 and 1,000 ms still get their move in 11 to 21 s.

**Cost.** If a client's round trip has grown since its `hello`, the node that it reaches gets a long attempt between the fourth and the eleventh round, instead of the fourth.

**Open.** A near client still waits 8.8 s more for each long attempt in its round. After a delayed `hello`, each attempt lasts about 5 s, because the first ping follows the `welcome` by 500 ms. `TestKnownIssueNearClientWaitsForALongAttempt` shows both.
A round has an attempt with every node, so with 20 candidates the first long attempt starts after more than 3 minutes. A client whose round trip has grown beyond about 320 ms since its `hello`, and whose media does not reach the owner, can wait that long.
`TestKnownIssueLongAttemptsStartLateInALargeCluster` shows that delay. Earlier long attempts would bring back the regression above, and measuring the round trip continuously was not built.

**Tests.** `TestRoundOfAttemptsHasAtMostOneLongAttempt`, `TestLongAttemptEndsForAFurtherClientWithoutMedia`, `TestLongAttemptThatInvolvesClientsWithoutLinksEndsForAFurtherClient` and `TestFirstPingLimitsTheRoundTripOfADelayedHello`.
