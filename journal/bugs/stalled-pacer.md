# A starved node delayed and dropped paced video without a pause

**Found by** its fixer, in `video-class` on a machine with a load average of 164. Packets arrived up to 13 s late, and 80,952 frames were lost outside any pause, while little audio was missing.

**Cause.** The pacer makes up for at most 20 ms without a call, so as not to overflow the link. A node that runs every 100 ms therefore sends a fifth of the limit, while the allocation still divided all of it.

**Fix.** The pacer adds up the time that it lost while it had packets. Above 200 ms, the allocation divides correspondingly less, and so lowers layers or announces pauses. Longer bursts would have cost audio on the link.

**Cost.** On a limited link, a long stall of the node can pause a video that used to play late.

**Test.** `TestStalledPacerPausesVideoInsteadOfDelayingIt`.
