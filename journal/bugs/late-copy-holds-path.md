# A late copy kept a stream diverted

**Found by** the independent tester of the clients. It is a regression of the fix for [keyframe storms](replayed-check.md#regression-a-keyframe-storm).

**Symptom.** A relay copied every datagram of a client that changed its socket every 2 s. 30% of the copies came first, and the others late. The client's audio had gaps of up to 5.4 s, against 0.9 s before that fix.

**Cause.** A copy just after a switch moved the path irreversibly, because the switch still counted as the reversible move. When the client moved the path back, a late copy reversed that.
The copier's address then needed to be silent for 500 ms, which its early copies prevented.

**Fix.** A move for a higher `NOMINATION` is not recorded as reversible. After a reversal, another address also wins once it has been first with 12 more of the recent packets than the selected one. That move cannot be reversed.
Each address has its own count, so copies from changing ports never reach it.

In the tester's case, the longest gap of 20 clients fell from 6.5 to 0.7 s, and the fewest audio packets of 500 rose from 5 to 447.

**Cost.** A copier that is first with over half of the packets now gets the stream. Before, it needed all of them for 500 ms. [One burst](burst-of-copies-wins-path.md) is enough for a short diversion.

**Why both cannot be avoided.** When every datagram arrives from two addresses, a selected client that is first with 30% looks the same as a selected copier that is first with 30%. A rule keeps both or neither.
We prefer the faster path, because the other rule lets a slow copier hold the stream. `TestKnownIssueCopiesThatAreUsuallyFirstHoldThePath` shows what remains.

**Tests.** `TestAddressThatIsUsuallyFirstWinsAContestedPath` and `TestCopyJustAfterANumberedSwitchIsReversed`.
