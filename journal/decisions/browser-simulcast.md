# Simulcast in the browser SDK

## Problem

The node had layers and preferences, but a browser sent one layer at Chromium's own bitrate. A student on 1 Mbit/s had no picture of the tutor for 88 to 90% of the time,
and a class of five in small tiles cost each student 5.2 Mbit/s. All figures here are from `npm run benchmark:lessons` on four cores of a busy machine (load average 40 to 100).

## Layers of a camera

| Option | Result |
| --- | --- |
| As many RIDs as the source needs | A change of size or device needs a new section |
| Three RIDs with the scales 4, 2 and 1 | Chromium encodes fewer layers for a small source, so the full size can be the one that is missing |
| **Three RIDs, of which the first one to three are used** | The scales follow the source's size through `setParameters`. No offer is needed |

The page cannot observe a change of a source's size, so each step of the driver compares `getSettings`.

**Chromium starts every layer at each description.** It copies the paused flags of `a=simulcast` into the sender's `active`, and a node marks nothing as paused. The idle link then encoded too, until the next
`setParameters`. The suite's check that a track is sent on one link failed 281 times in 200 collisions. The SDK now writes its own flags into the node's SDP.

**A crossing offer failed.** For a simulcast sender, Chromium adds `video-layers-allocation` with the lowest free id. After a first section of audio without the MID that was 4, which the node's first video uses for the MID,
and Chromium keeps the ids of an offer that it has rolled back. The node's first section now lists the MID, whatever its kind.

## Layers of a screen

| Option | Result |
| --- | --- |
| One layer | Scrolling at 2.5 Mbit/s pauses it for every slow student |
| A second one at half the size | Not built. Text at 540p is not readable |
| **A second one at the full size, 5 frames/s and 500 kbit/s** | The presenter encodes 1080p twice while someone needs the full frame rate |

With that, a class of 25 on 1 Mbit/s was still without a picture of the screen for 42% of the time, with gaps of up to 4.8 s. A trace of the allocation showed why. Between two slides the large layer measured 33 kbit/s,
so the student moved up; its keyframe of 130 to 170 kB then measured 1,000, so the student moved down, with another keyframe. That repeated about every 2 s. A mean over one second says nothing about a screen.

| Rule | Purpose |
| --- | --- |
| A larger layer costs at least its keyframe in 1 s, and its average falls over 30 s | No move up between bursts |
| The smallest layer is averaged over 4 s | A slide does not pause it |
| The screen keeps its keyframe's rate free, within its class's half | The pacer serves streams in turns, so a slide got only what the cameras left, and waited up to 3.3 s |
| The estimate of an unmeasured screen layer is limited | The camera's formula gave 3.2 Mbit/s for 1,080 rows, and 10 Mbit/s for a second layer of "2,160" |
| Those who spoke last are a class | The tutor had the same lowest frame rate as 23 silent classmates |

Together, and with the layer raised from 400 to 500 kbit/s, the screen's share of gaps fell to 14.5% and its longest gap to 1.5 s, and the tutor rose from 10 to 24 frames/s. I did not measure the rules one by one.
What remains is the slide itself: about 110 kB take 0.9 s on 1 Mbit/s, while the previous slide stays visible.

**The second layer costs frames on a slow CPU.** With one student on a fast link, the screen had 3.9 frames/s; with only the large layer 5.5, and with a small layer of half the size 4.9 (one run of 10 s each).
In the class of 25, whose browsers shared four cores, Chromium reported a CPU limitation and sent 1.1 to 1.9. The demand is a count from the smallest layer, so the publisher cannot stop that one while everyone takes the large one.
A set of layers instead of a count would remove this cost, and a third of a camera's uplink in a 1:1 lesson. Its price is a round trip and an encoder start whenever a subscriber must move down. It was [built later](layer-omission.md).

## Failover

docs/performance.md has the gaps. They equal the release's, but with one layer today's SDK is 30 ms faster after a crash and 130 ms after a pause at the median, in three noisy runs. Its gaps without a fault were about 50 ms shorter too,
and Chromium had lowered it to 540p, so the encoder's CPU time is the likely cause. A trace of two crashes showed one keyframe on each layer, and 720p from the first frame.

After a silent change of address from 20 to 1.5 Mbit/s, a trace showed the first picture after 1.2 s, and the node's limit 0.1 s later. The browser's reconnect is thus most of that gap. The screen took 4 s, with a keyframe of each layer.

## The element's size

A `<video>` without a style has the size of its video. Following that size would keep it on whichever layer came first, and the manual's example has such an element. Ignoring every element that has the video's size would make a tile
of exactly 320×180 alternate between two layers. The SDK therefore remembers the last size that differed from the video's, which only the page can have set.

An element outside the document, or a `mediaStreamTrack` that has been read, means a consumer that the SDK cannot see, so it limits nothing.

## Speakers

A page could poll `audioLevel`, but the Go SDK has no decoder, and an unsubscribed track has no level. The node already reads the levels, so it sends the set, at most every 300 ms and only to clients that ask.
Such a message replaces a heartbeat, which is due every 200 ms anyway. One loud packet used to make a speaker; now it takes 100 ms of sound.

My first version kept a room's timer running while someone spoke, so that the end of speech was prompt even without any packet. That timer runs at the feedback interval, and it raised the CPU time of nodes with sparse audio by 25 to 30%. It is gone.
