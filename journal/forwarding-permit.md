# A permit for forwarding

## Problem
An independent check of 7e82ea8 found a confirmed ban bypassed for 20 s (1,003 packets) by an owner that was cut off from the store and its peers, the same for
two nodes that were cut off together, and a leak from an owner that woke from a pause. [The earlier design](stale-forwarding.md) counted an unanswered call as
"has stopped". A node that hears nothing can only be stopped by its own clock, and it must not stop in a plain store outage.

## Design
A node forwards for 2 s after it last verified its rooms, in the store or at half of the nodes. The media engine compares that deadline with the real clock, so a
paused node sends nothing when it wakes. The owner saves a moderation at once, and the admin API waits for the confirmation separately.

| Question | Options | Choice |
| --- | --- | --- |
| How does a node verify in the store? | (a) Read its owner records, 100 keys several times a second per node. (b) Trust a committed lease renewal. (c) A renewal, once the watch has reached its revision | (c). It adds no store request, because the watch already asks for progress every 150 ms. (b) is wrong with a stalled watch |
| Who may be an earlier owner? | (a) The last eight that this node has seen. (b) A list in the owner record. (c) Any node | (c). (a) is wrong on a node that started later, and the simulator had an exemption for that. (c) deletes the lists, and costs one call per node for the first moderation after a move |
| When are the nodes called? | (a) At every claim. (b) At the first moderation | (b). With 60 nodes, (a) would add up to 3,500 TLS handshakes to the moment of a restore (computed, not measured) |
| How does the owner know a silent node's quorum? | (a) From its own view of the membership. (b) From the node's record | (b), see below |

## Wrong guesses
- **"More than half of the registered nodes" is not enough.** Isolate two of four nodes. After 5 s the sweep removes their records, so the other two are "all
  registered nodes" and confirm, while the isolated pair still counts four and has its half. Adding nodes breaks the rule in the same way. Each node therefore
  publishes the quorum that it obeys, and others remember a swept node for 10 minutes. A node of the release publishes none, which correctly reads as "never stops".
- **The published quorum lagged.** The first real-process test answered `unconfirmed` for one of three nodes: the first node to start had published 1, and records
  are written once a second. A higher quorum is now written at once.
- **A refused connection does not prove a crash**, because a firewall can reject. Such a node cannot vote, but the owner still waits for its permit to end.
  The first moderation after a crash therefore takes 2.25 s to confirm. It is saved and enforced on the new owner before that.
- **Learning of the loss and extending the permit race.** The verification that reveals a claim also extends the permit, but the room's goroutine removes its table
  later. The permit now waits for that.

## Limits
The memory of a swept node is local and lasts 10 minutes, or a cluster of two that lost a host could never confirm again. Half of a cluster that stays isolated
for longer, with clients that reach only it, is therefore not covered, and neither is one that a node which started after the sweep has never seen.
A replica set in the room's log would make this exact.

# Related changes to the takeover rules

**Waiting sessions.** A node that can neither claim nor call the owner now lists the waiting sessions in its node record, and without the store sends them to
every peer, which passes them on by a call and by its own record. A new store key was rejected because the release would never delete it.

**The 20 s limit on `unreachable` moves** kept a class on a dead owner for 17 to 19 s. It exists to stop two groups of clients with opposite views from moving a
room back and forth, and now applies to only that case. An owner's own handover disconnects nobody; an owner that is silent and does not renew is dead; and a
client with a standby ticket of the current epoch did reach this owner. An exponential backoff was rejected because it would slow a second real fault.

**Refused probes.** Waiting for one missed renewal before a crash claim would be exact, but adds over 100 ms to every real crash. A node instead stops believing
a peer's refusals once that peer has renewed its lease after one. The first refusal can still move rooms once.
