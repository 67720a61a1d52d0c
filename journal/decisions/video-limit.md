# Announcing the video limit

## Problem
A packet above `--max-video-kbps` was confirmed in transport-wide feedback and then dropped. The sender saw no congestion and kept its rate, so the video froze.

## Options
1. **`b=AS` or `b=TIAS` in the answer.** It limits one section, while the flag limits the sum. We also expected it to replace Chromium's own cap for the
   resolution, so that the default of 10,000 would raise a small camera's bitrate. That was not measured.
2. **Report the dropped packets as lost.** The sender would find the limit only by exceeding it, with a freeze each time. Not built.
3. **REMB with each report.** It covers the whole transport, only lowers the sender's estimate, and needs no negotiation. Built.

With a limit of 150, Chromium sent 107 kbit/s of payload, and its subscriber lost no packet in 300 frames (`web/test/browser/bitrate.test.js`, one run).
Firefox was not run.
