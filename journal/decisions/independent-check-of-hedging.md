# An independent check of hedging, reports, votes and messages

Someone who wrote none of this code checked the promises that changed after 22e1635, on real processes of 8ab6fe0. The machine was shared, with a load average of 15 to 65 on 32 cores.

| Promise | Changed by |
| --- | --- |
| No packet reaches a Go application twice, and no SRTP nonce has two contents | Hedged audio |
| A confirmed mute or ban holds on every replica | Hedged audio; votes from a quorum |
| A session does not expire while its client reaches a node with a path to the store or the owner | Reports to the owner only; the search budget |
| A durable message reaches its audience once and in order, and none follows a ban | New |

## Runs

| Run | Settings | Result |
| --- | --- | --- |
| `tests/promises`, seeds 9101, 9102 and 9104 to 9106 | 150 or 180 s, 4 to 9 nodes, 3 or 5 members, 6 or 8 rooms | No violation |
| The same, seed 9103 | 7 nodes, `-faults 'replica-\|late-\|owner-'` | [Three violations of check 8](#an-uninjected-store-outage) |
| The same, seed 9107, on b3e65ae | 120 s, 6 nodes, 5 members, 12 rooms of up to 24 | No violation |
| `messages`, seed 9204 | Built in | No violation |
| Pauses of 110 ms to 3.5 s, kills and partitions of owners and standbys, one in about 3 s | 100 s, 60 changes and messages a minute per participant, up to 200 ms RTT and 5% loss | No violation |
| For 45 s the clients reach only two nodes of five, which lack the store; then random faults | Once with all nodes new, and once with two nodes and the store of 22e1635 | No violation and no expiry |
| For 45 s the clients reach one node of four, which lacks the store or its peers | Two nodes of each version. Four runs, in which that node is old or new | No violation and no expiry |
| `TestHedgedAudioRespectsRestrictions`, `-hedge-seed` 1 to 11, `-hedge-rounds 28` | Four runs had a node of 22e1635. Seeds 7 to 11 added partitions, so the first six no longer give the same faults | [One finding](#audio-from-before-a-resubscription) |

The last test is new. A student keeps sending after a moderator's mute or ban, because its signaling is suspended, and a fault follows each unmute at once.
In 308 restrictions and 139,133 SRTP packets from nodes, it found no duplicate, no reused nonce, and no audio from a mute or after a ban. 3,677 packets came from a node other than the owner.

It fails if the router ignores mutes, or if the merger accepts duplicates. It does not fail without the `Restart` in `restartFromSource`, because a muted uplink caches nothing.
Its nonce check has not been seen to fail, and does not cover SRTCP, TCP or a client's packets.

The reports then changed again, so these were repeated on 072c293, without a violation: `tests/promises` with seeds 9323 to 9325 (100 s, 4 to 6 nodes), the four mixed clusters of four nodes,
the five new nodes with seed 9303, and 24 restrictions with `-hedge-seed 12`.

## Audio from before a resubscription

In 2 of 77 unsubscribes, the subscriber received about 100 ms of audio that had been spoken after its unsubscribe was saved. Each time a node was paused from before the unsubscribe until it subscribed again.

A replica that is stalled through both changes wakes with its old table and a backlog. An old owner forwards the originals, and a standby answers the queued silence reports with copies.
The SDK accepts the track again by then, and a packet's number does not tell when it was spoken. If a newer packet arrives first, the merger drops the backlog, so a direct attempt succeeded in 4 of 9 runs.

The subscriber had the grant throughout, and gets nothing until it subscribes again. A moderation is confirmed only after such a replica has it or has lost its permit.

**The fix** needs no message, because the owner's first packet already tells the first number of a subscription. Until it arrives, the SDK refuses that audio from other links, and afterward the merger refuses lower numbers.
The wait ends after 3 s, when no permit can cover such a backlog any longer, so an owner that fails before that packet cannot silence the track. Estimating when a packet was spoken from its timestamp was rejected: an application's clock may drift or stop.
The randomized test no longer exempts these packets.

## An uninjected store outage

With seed 9103, three rooms lost 2.6 to 3.6 s of media at one instant. The tester had just started five more clusters that shared that run's only core. Packets arrived up to 1.5 s late, and the store
had no leader for about 3 s without a fault of its own, while three of the seven nodes were partitioned in turn. That fits known issues M2 and O12, but the cause was not proved.
The same seed had no violation with a core of its own.

## Not checked

Browsers and their hedging, the SDKs of 22e1635, video beside hedged audio in the new test, the removal of a subscribe grant during hedging, and more than 9 nodes, where relays and the search budget matter most.
