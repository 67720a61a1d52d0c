# Overtaking copies from changing ports caused keyframes

**Found by** the developer of the [previous fix](replayed-check.md#regression-a-keyframe-storm), who listed it as what remained.

**Symptom.** A third party sends copies of a publisher's packets ahead of the originals, each from a new port. Each copy moved the path twice, and each move requests keyframes and resets the estimator.

**Cause.** A reversal marked the copy's address. A new port has no mark.

**Fix.** A reversal marks the address that it restores. While that one is selected, any other needs a higher `NOMINATION`, or 500 ms of silence.
A budget for the keyframes alone would have left the resets and the diverted packets.

**Cost.** After a copy, the browser's next network switch waits until its old address has been silent for 500 ms. The Go SDK numbers its sockets, and does not wait.

On real processes, 30% copies from a new port each caused 205 to 230 keyframes in 10 s before the fix, and 1 after it. [Late copies](late-copy-holds-path.md) needed a further rule.

**Tests.** `TestOvertakingCopiesMoveThePathOnlyOnce` and `TestCopiesDelayOnlyTheNextSwitchWithoutANominationNumber`.
