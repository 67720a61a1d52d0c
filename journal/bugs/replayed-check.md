# A replayed STUN check diverted a stream

**Found by** the developers, who listed it as a limitation. A captured check that was sent again from another address moved the encrypted stream there for 500 ms.

**Cause.** A transport remembered only its last 128 transactions, which is two minutes of checks.

**Fix.** It remembers a 32-bit hash of at least the last 98,304. Requiring SRTP from a new address would have delayed the network switch of a browser that only receives.
A counter in the check would have protected only the Go SDK.

**Cost.** 4 bytes per check: 14 kB an hour at one check a second, and at most about 1 MB for a client that floods.

**Test.** `TestCheckFromADayAgoDoesNotMoveThePath`.

## A copy that overtakes its original
**Found by** the developer of that fix. The copy moved the path, the original was dropped as a replay, and the hold-down then ignored the client for 500 ms. A copy of an SRTP or SRTCP packet did the same.

| Option | Verdict |
| --- | --- |
| No hold-down | Delayed packets of a browser's old network would move its stream back |
| Challenge the new address, as QUIC does | An ICE-lite agent sends no checks, and whoever copies packets can relay the challenge |
| Send to both addresses for a while | It doubles the traffic of a client that changes between two pairs on one link |
| **Reverse a move when its datagram also arrives from the previous address** | Built |

**Why no rule can be complete.** Nothing in ICE or SRTP authenticates a source address. The node sees a datagram from X, and then the same one from A. Either the client is at A and a copy came first,
or it has moved to X and someone repeats its packets with the forged source A. A rule that always returns to A lets the second party hold a moved client's stream there for good, without even being fast.
The reversal is therefore limited to 500 ms after A's last new packet. A client that receives more than 16 packets a second sends feedback more often than that.

On a real cluster, a copy of each check of a Go client came 8 ms before the original for 8 s. The longest gap in its media was 546 and 540 ms in two runs without the reversal, and 41 and 44 ms with it.

**Cost.** Someone who sees a browser's new path and forges its old address can delay its switch by up to 500 ms. The Go SDK's nomination numbers prevent that.

**What remains.** A client that was silent for 500 ms, or all of whose packets are overtaken for that long (`TestKnownIssueCopyThatOvertakesASilentClientMovesThePath`).

**Tests.** `TestOriginalReversesTheMoveOfACopyThatOvertookIt`, `TestOnlyTheMovingDatagramReversesAMove` and `TestReplaysFromTheOldAddressDelayASwitchByAtMostTheHoldDown`.

## Regression: a keyframe storm
**Found by** the independent tester of the media fixes. With 30% of a publisher's packets copied, it sent about 200 keyframes in 10 s, and a subscriber with 2 Mbit/s lost much of the video.

**Cause.** The reversal gave the copy's address no hold-down, so each copy moved the path twice, and each move requests keyframes and resets the estimator.

**Fix.** After a reversal, that address is selected only once the client's has been silent for 500 ms. A plain hold-down would still allow four moves a second. The bound on a forged delay of a switch is unchanged.

Copies with [changing source ports](copies-from-many-ports.md) needed a further fix.

**Test.** `TestOvertakingCopiesMoveThePathOnlyOnce`.
