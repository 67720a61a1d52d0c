# VP8 picture ids jumped across a pause

**Found by** a review of other forwarding servers' bug reports. After 20,000 withheld frames, `PictureID` stepped by 20,017 and `TL0PICIDX` by 49, and Chromium froze for about 3 s.

**Cause.** Only the filter for simulcast rewrote those fields.

**Fix.** Every video sender shifts them by a constant per segment, so a retransmission stays identical to its original. Giving every downlink the filter would have cost its memory too.

An independent tester then found that the ids jumped at every later move, because each node has its own shift. The Go SDK, which joins the nodes' streams, now continues them too
(`TestPictureIDContinuesAcrossSourcesThatNumberDifferently`).

**Cost.** 8 bytes per downlink, and after a pause one copy of each payload before it is encrypted.

**Test.** `TestPictureIDOfASingleLayerContinuesAcrossAPauseAndAReopening`. The run with Chromium was not repeated.
