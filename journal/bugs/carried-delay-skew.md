# A carried delay outlasted the skew that it corrected

**Found by** the independent tester of the SDKs. It was a regression of [carrying the delay across a move](../decisions/audio-video-sync.md#a-move-discarded-the-delay).

**Symptom.** Audio was 400 ms late until a move, and on time afterward. Video then played 275 to 345 ms behind audio, and within 120 ms only after about 15 s. After a minute both still waited 250 ms.

**Cause.** The SDK kept the carried delay for 2 minutes whatever happened, so Chromium could correct the skew only by delaying audio too.

**Options.** Undoing the carry brings back 12 s of skew at every move of a publisher whose skew persists. That is the usual case, because both tracks share one path.
Subtracting the measured lag would do so twice while a jitter buffer still drains.

**Fix.** The SDK compares the `estimatedPlayoutTimestamp` of both tracks. It drops the carried delay if the track lags by over half of it, so the skew cannot grow by that.
In one run each, the skew was within 120 ms after 4 s instead of 13 s, and video then waited 45 ms instead of 410 ms. A skew that persisted kept its delay.

**Cost.** No further statistics are read. Once dropped, the delay does not return, so if a sample wrongly shows a lag, Chromium needs about 12 s to restore 400 ms. A browser without `estimatedPlayoutTimestamp` keeps the delay for 2 minutes, as before.

**What remains.** The new receivers have no such timestamps until they have had sender reports, so nothing can tell the two cases apart before that. That took 3 s, and 6 s on an overloaded machine.

**Tests.** web/test/unit/playout-delay.test.js, whose known-issue test shows what remains.
