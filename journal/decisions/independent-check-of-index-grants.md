# An independent check of the index grants

A model that wrote none of `internal/rtc/indexgrant` read it against [its safety argument](index-grants.md), and tried to give one nonce two packets, or one number two contents.

**The state machines hold under the five preconditions. The store does not guarantee precondition 3.** No node encrypted under a grant at that time. [The client's vote](two-winners.md) has since closed finding 1, and [the engine](stream-state.md#a-takeover-in-the-media-engine) findings 2 and 5.

## A second model

It shares no code with the package's simulator, and was not kept. It adds what that simulator lacks or limits:

- Every update, acknowledgement, release and report reaches every replica, at any later time and any number of times.
- A grant may name a past or a future epoch, or the token of an earlier standby. A claim may precede the activation.
- A report pairs any earlier accepted index with the current highest number. In a fifth of the schedules, reports are false and only nonces count.
- The receiver has no replay window, and any packet may be lost. A unit is 1, 2 or 3 packets, so that most schedules reach the edges of the layout.

300,000 schedules had 773,000 grants, 406,000 takeovers and 358,000 remainders won by a claim, and no violation.
The model detected each of ten mutations within 5,000 schedules, among them a range that is one packet longer at each of three edges, and four in `ReceiveReport` and `discardReservations`.
With two winners of an epoch, it reused a nonce in 122 of 200 schedules.

## Findings

| | Finding | Evidence | What the moving transport needs |
| --- | --- | --- | --- |
| 1 | **A rollback of the store gives an epoch two winners in one generation.** A generation ends only once some node has noticed the rollback. A forced start on a restored disk is such a rollback too | On a real member: G claims the room, the disk is backed up, S wins the claim on G's epoch, and the disk is restored. G, which has been paused, then renews its lease without an error and wins the same epoch. Its advance packet at c + 45 has the index of the standby's 26,625th packet, which may have been sent long before | A rule that does not rely on the store's history, or this exception in its guarantee. S has a way to notice the rollback, but that is too late, and G has none |
| 2 | **A stream can stall for good after a jump.** A winner's last advance packet is at c + 62, so the receiver follows only to the number c + 14. A grantor that has used its range skips the standby's numbers, to c + 13 | The receiver model follows after 2,000 further lost packets, and not after 2,100. That is 7 s of video. A single sender survives 32,000. The simulator's `mayLosePacket` loses no packet after a jump | A new SSRC for a stream that is still unconfirmed near that number |
| 3 | **An RTX SSRC as a stream of its own breaks one content per number.** A report on the media SSRC frees the loser's numbers, while the receiver still accepts the loser's RTX packets that contain them | From reading. Downlinks have no RTX | No RTX on downlinks, or a report on both SSRCs before the reservations end |
| 4 | A silent standby can leave audio 2 minutes, not over four | After a new mapping has jumped over the pin, 6,144 numbers remain | Nothing. The entry is corrected |
| 5 | `mirror.Sender` calls `NewHolder` for each standby and epoch, which violates precondition 1 | From reading. Its indexes are only compared | One holder for the life of the keys |
| 6 | Epoch 0 is won each time that a room is created | From reading. A running room never has it | Nothing. `ReceiveClaim` now ignores it |

## What held

| Case | Why |
| --- | --- |
| A claim that is sent to several members | The owner record has a random id of the call, so only that call's duplicates report success |
| A claim with an unknown outcome | The node claims the next epoch, which is not the grant's. Nobody gets the remainder |
| A claim that is reported twice, or a grant with an outdated epoch | Only the same holder can be told again |
| A replaced store, or a rollback that a node has noticed | Every transaction compares the generation, and a node that fails that drops its rooms with their keys |
| A late report | It must name an index of the stream's current rollover offset, which no other replica uses |
| SRTCP | The nonce has the replica's own feedback SSRC, also in a compound packet with sender reports |
| Indexes above 48 bits, which `buildNonce` would merge with the SSRC | Nothing refuses them. But all grants together add 2^32, and `rtpstream.Sender` limits the rate of skipped numbers |
