# Browsers beside LiveKit

## Question
Does a class of real browsers cost half of LiveKit's server CPU time, at the same picture? [Performance](../../docs/performance.md#browsers-beside-livekit) has the figures.

## Method
One Chromium, one clip and one page run both SDKs, in turn. LiveKit's media passes through the same emulated link: the page rewrites the server's candidate, and the server is ICE-lite so that it cannot reach the page directly.
Each SDK keeps its own encodings. LiveKit's smaller layers have 20 frames/s and rsfu's 30, so rsfu forwards the better picture.

## What we found
The expectation, from the synthetic load, was a quarter of LiveKit's time. For one class rsfu used more, because three idle nodes and a store member take a fifth of a core.
The difference between one class and none was too close to the noise, so five classes were run. They gave about 3% of a core each, a quarter of LiveKit's. By those slopes, the total would reach half at about eight classes on three nodes. That was not run.

With five classes, LiveKit's last student had no audio packets in all three runs. It was not traced. One browser then holds 25 pages with several audio contexts each, so the fault may be the benchmark's.

A later series ran six cases side by side, on a host that withheld 7 to 22% of the CPU time. The idle cluster then took 24 to 30% of a core, and one class added about 1% in the two runs that were not starved.
It included the class of 25 on 1 Mbit/s, in which LiveKit's student had no picture and lost 54 to 55% of the audio in all three runs. Its settings other than the defaults were not tried.

In the first series, LiveKit showed no time without a picture 1:1 on 1 Mbit/s. An earlier trial on a saturated machine had 17 to 24%.
