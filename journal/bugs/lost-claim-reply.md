# A lost reply to a claim stopped the media for a whole store outage

**Found by** a review of the ownership code, and then confirmed in the simulator and on real processes.

**Symptom.** The owner crashed or handed over, the standby's claim committed, and the store failed before the reply. Media stopped 2 s later, and returned only with the store.

**Cause.** A replica retires when its node learns of a later epoch, by the watch or from a peer's vote. That included the node's own epoch, because the reply normally promotes the replica at once.
Without the reply it needed another claim within 2 s. The previous owner retired for the same epoch, so no replica was left.

| Option | Problem |
| --- | --- |
| Promote the replica with the state that it has | It may lack the last batches, and an owner gives final answers |
| Let the previous owner continue | It cannot tell a lost reply from an owner that commits bans |
| The claimer's replica forwards as an activated standby does | Chosen |

**Fix.** Once the claimer is degraded, its replica activates under the new epoch and forwards under the node's permit. That requires that it was current until the claim.
No confirmed moderation can be missing: the previous owner confirms only what this replica has installed, nobody commits under the new epoch, and another node's claim retires the replica as before.
It stops when the permit ends, because a client with a link there asks no other node to claim. The node still offers the room to its peers, in case only its own store link has failed.

**Cost.** None in a move whose reply arrives. If a peer regains the store first and accepts that offer, the clients resume cold, as they did before.

**Tests.** `cluster/lostclaim_test.go`, and `TestMediaFlowsAfterALostClaimReply` in the simulator, which covers a crash, a move and a reclaim.
Its first version failed 6 of 300 seeds, because it expected tracks that had been muted or unsubscribed just before the claim.
On real processes, the store's replies to the standby were dropped, and the store paused for 12 s from 450 ms after the fault:

| Longest gap in the media | Before | After |
| --- | --- | --- |
| Crash, 3 runs | 10.7 to 10.8 s | 0.13 to 0.24 s |
| Move, 3 runs | 10.4 s in one. The other two did not lose their owner | At most 0.17 s |

## A write that the claim fences

Seed 737 of 1,000 found another order: an owner claims its room again, the store refuses a write of the old epoch, and only then does the node learn whose claim that was. The refusal had already retired the replica, so it did not count as current until its own claim, and the room had no media for the outage. It now does, unless the claim turns out to be another node's.
