# Index grants

## Problem

A standby that continues a client's transport has the same SRTP key as the active replica. An AES-GCM nonce is the SSRC and the packet index, and two packets under one nonce reveal the authentication key.
The old replica may be paused for any time, or cut off and still sending. On a fixture, a standby that simply continued the indexes reused 35 to 41 nonces each time that the old one woke.
The receiver must also keep its decoder, so the sequence numbers must continue, and none may get a second content.

`internal/rtc/indexgrant` decides who may send what.

## Terms

| Term | Meaning |
| --- | --- |
| Number | The RTP sequence number, extended to 64 bits |
| Index | The number plus the replica's **rollover offset**, a multiple of 65,536 |
| Advance packet | Valid SRTP with an invalid padding length. It moves the receiver's rollover counter, and its RTP parser discards it. Its bytes depend only on its SSRC and index |
| Mapping | A function from numbers to packets that both replicas can evaluate: a source and constant offsets |
| Grant | An agreement between a **grantor** G and one standby S, for one transport. It has a **base** per stream |
| Pin | G's promise to use only one mapping for a range of numbers |
| Remainder | All indexes above a grant's ranges, the unallocated SSRCs, and the right to open the next grant |

## The layout

Distances are in units of 2,048 packets, so a rollover is 32. c is the base that G knows to be acknowledged. S holds b, which is c or c + 1, because an update moves a base by 1 and only one update is in flight.

| Indexes, above G's offset | Belong to |
| --- | --- |
| Below c + 8 | G |
| b + 8, b + 19, b + 30 | S's advance packets |
| b + 31 up to b + 44 | S. These are the numbers from b − 1 up to b + 12, one rollover higher |
| c + 8, c + 19, c + 30, c + 45, c + 54, c + 62 | G's advance packets, if it wins the remainder |
| From c + 63 on | G, if it wins: the numbers from c − 1 on, two rollovers higher |
| From b + 44 on | S, if it wins |

| Numbers | G | S |
| --- | --- | --- |
| The pin: from the start of G's mapping up to b + 4 | Only the pinned mapping | Only the pinned mapping |
| Others below c + 8 | Any | None |
| b + 8 up to b + 12 | None | Any |
| From c + 13 on | Any, if it wins | Any from b + 12 on, if it wins |

No range contains an advance index, so a healthy stream skips no number. No step exceeds 15 units, so a receiver that is at most 7 units behind the base follows.

**The remainder goes to the replica that wins the store's claim on the grant's epoch, and then [the client's vote](two-winners.md).** After a takeover that is S, which claims anyway. After the loss of S, G claims the room again, and advances past S's range.
A standby that is alive and not activated can instead release the grant, which needs no claim and no advance packet.

## Safety argument

The caller must ensure the following. Nothing else is assumed: messages may be lost, delayed and repeated, and replicas may pause or crash at any time.

1. A key gets one `NewHolder`, and no `Holder` or `Standby` is copied or restored. Keys never leave memory, so a restarted process has neither.
2. Each `Standby` has its own token.
3. At least one of these holds. For each epoch, at most one holder of a transport is told that it won the claim that ended it; that is the store's compare-and-swap, unless [the store is restored](independent-check-of-index-grants.md#findings). Or the client accepts at most one ballot per grant.
4. A replica builds the same datagram whenever it repeats a number within one run of a mapping. `rtpstream.Sender`, the uplink's replay window and `NumberHistory` ensure that today.
5. Every SRTP packet has an index from `AssignIndex`, `ExtendRun`, `RepeatNumber` or `AdvanceIndexes`. Every SRTCP packet has a sender SSRC from that replica's `AllocateSSRC`, except for one with fixed bytes at the highest index, which no other packet has, and for [a browser's challenges](two-winners.md#a-browsers-vote).

**At most one replica has the remainder.** The first holder has it. Opening a grant gives it up, and only its owner can open one. G gets it back by a release or a claim, and S gets it by a claim.
A release ends S before it is activated, and names its token, so S then never sends. By 3, only one of the two gets both the claim and the vote. A closed grant's messages change nothing, because every update and acknowledgement has the grant's serial and token.
The grants of a transport therefore form one sequence, and so have distinct serials.

**S's base is c or c + 1.** Only the standby with the token applies updates, and it applies them in order. G builds an update only after the previous one is acknowledged, and raises c only then. An activated S applies and acknowledges nothing.
G obeys a stream's first checkpoint from the moment at which it builds it. S sends on no stream without a checkpoint.

**No nonce has two packets.**
- *Between G and S:* for both values of b, the table's media ranges are disjoint from each other and from all advance indexes. Only one of its last two rows comes into use, and G's higher advance packets only with its own row. Two advance packets with one index are identical.
- *Between grants:* the winner's range starts above all media and advance indexes of the loser. The next grant's base is the winner's next number, so that grant lies inside the winner's range, and S's part of it above all that the winner has used. The loser keeps only its finite range, and streams that were in no grant.
- *Within a replica:* a number below the current run is only repeated, a new mapping must start above all used numbers, and 4 covers the rest.
- *New SSRCs and SRTCP:* a replica allocates from the block of 131,072 SSRCs that its grant's serial selects.

The client's feedback appears nowhere in this, so a client cannot cause a reuse while the store is intact.

**The receiver accepts one content per number,** if its feedback is true and the publisher gives each of its own numbers one content.
- G obeys the pins of both checkpoints that S may hold, so the second table gives each number to one replica, or to one mapping.
- The winner may use more numbers only after a report that the receiver has accepted one of its packets. All of the loser's indexes are then at least 18 units lower, where they fail authentication. So the numbers above the report's highest are unused, and stay so.
- The winner grants a stream again only after a report in which its own packet is the receiver's newest, and within 4 units of its next number. The next standby therefore inherits no reservation and no pending advance packet.

Both replicas may deliver the same packet, under different indexes. A receiver must drop duplicates by number.

## What a silent standby costs

| Situation | Effect on a stream |
| --- | --- |
| S is slow | None for about 14,000 packets, which are 4.7 minutes of audio, or 47 s of video at 300 packets a second |
| S is dead, and G claims within that time | Six advance packets. No keyframe, no gap and no signaling |
| The mapping must change before either | G jumps over the pin, by up to 10,240 numbers. Audio continues at once. Video needs a keyframe, as it does for any new mapping |
| The store is down for that long too | The stream needs a new SSRC, which G can allocate alone. That takes one offer |
| S takes over a stream without a pin | It skips to b + 8, and video needs a keyframe |
| S takes over while the store is down | After 4,000 to 8,000 packets it skips to b + 8, and after 8,192 more it needs a new SSRC |
| The winner's reply is lost for good, or a third node wins | Both ranges stay finite. New SSRCs work, but the transport gets no further standby |

Audio therefore stops only if the standby and the client's signaling both fail for over four minutes, or two after a new mapping. A transport can have 32,767 grants.

## Options

| Option | Verdict |
| --- | --- |
| **Finite ranges for both, and the remainder by the claim** | Chosen |
| S gets all higher indexes | The first design. Every dead standby then costs a new SSRC per stream: a keyframe per camera, a new jitter buffer per microphone, and all media for a blocked page. A takeover also cannot be reversed |
| The same, with a range of several rollovers for G | It only delays that. The advance indexes then lie in G's range, so G skips numbers, and a takeover needs four advance packets per rollover |
| G keeps all higher indexes | The same costs, after every takeover instead |
| Each replica owns every kth rollover counter | It needs no acknowledgement. But healthy streams would advance at every rollover and skip the advance indexes, and k limits the standbys |
| G announces a new mapping, and applies it one heartbeat later | Unsafe: in a partition S misses the announcement and continues the old mapping. The simulator finds that |
| An SSRC without a checkpoint has the base 0 | Safe, but G could then not escape to a new SSRC. S lacks such an SSRC's negotiation anyway |
| Checkpoints carry unconfirmed advance packets | The list grows with every takeover of a muted stream. Instead such a stream stays out of the next grant until it has sent, and a second takeover before that gives it a new SSRC |

## The simulator

The package's tests run the real state machines. Any message may arrive late, repeatedly or never, any replica may activate or win a claim at any time, and a crashed standby's successor gets its messages.
The audit knows nothing of grants. It records every encrypted datagram by nonce, and every accepted packet by the number that an RTP receiver derives. It also requires that the receiver accepts a complete flight from the newest replica.

Its receiver follows libsrtp's `rdbx.c` and pion/srtp 3.1.3, which estimate an index alike, with windows of 1,024 and 64 packets. A test compares it with pion on 10,000 encrypted packets at the edges of the estimate. libsrtp 2.5.0 agreed with it on 10,000 such packets too, in one run.

The exhaustive search has 32 sequence numbers and one stream, and bounds the packets, updates, claims and grants, but not the deliveries. The random schedules have five nodes and three streams, and half of them use the real layout.
In a fifth of them the client's reports are false, and only nonces are audited.
With `-large-bounds -seeds 300000`, six searches visit 1.8 million states, and the schedules have 2.5 million takeovers and 4.0 million reclaims, with up to 41 successive grants. Neither finds a violation.

Each of these broken designs is applied to the state machines in a test, which requires the violation:

| Design | Violation |
| --- | --- |
| S continues G's indexes; an advance index lies in G's range | Nonce |
| A grant names a node instead of a replica; an activated S acknowledges | Nonce |
| A replica takes the remainder after a timeout | Nonce |
| S starts an unknown SSRC at 0; S keeps G's SRTCP sender | Nonce |
| A retransmission bypasses the uplink's replay window | Nonce |
| The advance packets lie above a range of 40,000; G reverses a takeover without advancing; a stream is granted before its advance is confirmed | The receiver rejects everything |
| S continues a stream without a pin; a mapping changes one heartbeat after its announcement | Two contents |
| The application drops duplicates by index | Duplicate |

**The first random schedules were too weak.** They passed, but missed the heartbeat design in 1,000 seeds: most runs soon lost the remainder, and two senders rarely chose the same number.
They now prefer the newest grant's replicas, partition the two, and resend the receiver's newest numbers after a takeover. Of 29 mutations of the state machines, such as a range that is one packet longer, they then detect 27.
The other two are safe: a longer pin, and a report of a higher replica's packet, which only ends the advance packets of a replica that the receiver rejects anyway.

**One of 300,000 seeds found a real stall.** G had sent 8 units that the receiver rejected during S's turn, won the remainder, and had one old packet confirmed. Its next grant's base was then out of the receiver's reach. A confirmation must now be near the next number.

The simulator has no ICE, SDP or mutes, and treats a report as atomic. In a browser a report must be joined from transport-wide feedback and a later receiver report.
