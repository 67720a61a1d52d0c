# A replayed STUN check diverted a stream

**Found by** the developers, who listed it as a limitation. A captured check that was sent again from another address moved the encrypted stream there for 500 ms.

**Cause.** A transport remembered only its last 128 transactions, which is two minutes of checks.

**Fix.** It remembers a 32-bit hash of at least the last 98,304. Requiring SRTP from a new address would have delayed the network switch of a browser that only receives.
A counter in the check would have protected only the Go SDK.

**Cost.** 4 bytes per check: 14 kB an hour at one check a second, and at most about 1 MB for a client that floods.

**What remains.** Nothing in ICE or SRTP authenticates a source address, so a copy that overtakes its original still counts as the original.

**Test.** `TestCheckFromADayAgoDoesNotMoveThePath`.
