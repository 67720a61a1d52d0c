# A session expired up to 0.6 s early

**Found by** an independent tester of the recorded histories.

**Symptom.** A client lost its signaling, and later its media. It left 32.7 s after that, where the [guarantees](../../docs/guarantees.md) state 33 to 37 s. The 30 s for a resume were never shortened.

**Cause.** The engine reports a transport's packets at most every 500 ms, and the absence counted from the last report. The step that took a report also counted the 100 ms before it.
Only a client whose media outlasts its signaling is affected.

**Fix.** The absence starts 500 ms after the last report at the earliest. The engine and the replica share that interval as `table.ActivityInterval`. A report at the end of each burst would need a timer for every transport.

**Cost.** A client that crashes leaves up to 0.5 s later than before. One that vanishes silently is not affected.

**Test.** `TestResumeWindowStartsAtTheLastPacket`. It used to require the expiry 33 s after the last report, and now requires the exact tick.
On real processes, 8 clients without signaling were killed. They left after 32.53 to 33.33 s before the fix, and after 33.22 to 33.62 s with it.
