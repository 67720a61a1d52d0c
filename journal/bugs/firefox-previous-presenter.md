# Firefox played the previous presenter under the next one's track

**Found by** the independent tester of the SDKs.

**Symptom.** One participant unpublished just as another published. The new track showed the old picture in 7 of 48 swaps with delayed media, and played
a short tail of the old sound in 28 of 60. Chromium did so in 0 of 36.

**Cause.** The node reuses a section at once. The [earlier fix](reused-receiver.md) took any new RTP timestamp for the new track's first frame, also that of
a late frame of the old stream, and it ignored audio.

**Options.** A node that reuses only long-idle sections would help every client, but only up to some delay, and its descriptions would grow.

**Fix.** In Firefox, a receiver that has changed its track is used only after `getSynchronizationSources` lists the SSRC of the offer. Audio is also used after 1 s,
so that a muted track does not lose its first words. With 500 ms, a tail passed once in 12 swaps at 300 ms of delay.

**Cost.** The sources are polled, so a track on a reused section can start 250 ms later in Firefox. Old audio that is over 1 s late can still play under a track that starts muted.

**Tests.** The two tests of reused receivers in web/test/unit/firefox.test.js.
