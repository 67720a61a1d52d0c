# A planned move interrupted a track that had just been published

**Found by** a long run of the simulator, in one of 100,000 seeds (3095499): "lost a packet of track-0-2". It has not been reproduced on real processes.

**Cause.** The target of a planned move defers its claim while any link is negotiating, but for at most 1 s. The owner went on committing publications, so some link was negotiating throughout that second.
The last track was committed 0.36 s before the claim. A distant subscriber had answered the owner's offer and received the track, but its answer to the target was still on its way when the publisher switched.

**Options.** Our first guess was that the target did not wait for answers at all. A longer wait would let a busy room delay every move, and end in the same race.
Deferring only the owner's offers would leave a confirmed track without media. Holding requests from the moment that the room is prepared would start too early, because a drain paces its claims.

**Fix.** When a node asks the target of a planned move to claim, its replica holds publish and subscribe requests, as it holds joins. The target's second then covers only streams that were committed before.
The clients send the held requests to the new owner, as after any move. Takeovers and relocations are unchanged.

**Cost.** Such a request, and the same client's later ones, wait for the claim and one more round trip. If the target does not claim, each waits at most 1.5 s. No format or protocol changes.
On real processes, we restarted the owner of eight rooms of six, with 90 changes a minute and half of the clients at a round trip of 300 ms, six times for each build on a busy machine.
The time until a change kept its median of 304 ms, and its p99 rose from 571 to 1,107 ms. The median move of a run took 1.0 to 1.7 s before, and 1.1 to 1.3 s after. Neither build had a violation, and each lost 756 packets that the checks exclude.

**Limits.** The claim still does not wait over 1 s for a slow client, which `TestKnownIssueSlowNegotiationInAPlannedMoveLosesPackets` shows in the simulator. From reading the code, a commit that is in flight when the target is asked can also reach it only with the claim, and so be offered there that much later. No random seed has shown either.

**Tests.** `TestPublishingDuringAPlannedMoveLosesNoPacket`, `TestPlannedMoveHoldsNewStreamsForAtMostTheClaimTimeout` and `TestOwnerHoldsNewStreamsOnlyForAPlannedClaim`.
