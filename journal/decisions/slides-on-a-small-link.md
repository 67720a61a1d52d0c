# Slides and the speaker on a small link

## Problem

In a class of 25 on 1 Mbit/s, the screen had a gap of about 1.4 s at each new slide. After a switch from 20 to 1.5 Mbit/s, the tutor had returned after 1.2 s on a busy machine, against an aim of 1 s.

## Causes

A build that logged every frame of the screen and every allocation showed three.

1. The pacer gave each stream one turn, so three silent cameras took about a quarter of the link while a slide waited.
2. Chromium encodes a new slide at its coarsest quantizer and refines it afterward, but its coarsest is 56 of VP8's 63. Between two peer connections, a slide of the benchmark had 72 to 77 kB, and 52 to 56 kB at 63.
3. After a switch, the node kept sending each video's previous layer, which could not be decoded, and requested a keyframe of that layer too. The tutor got one of 360p and then one of 180p, behind a queue of 660 ms.

## Options

| Option | Result |
| --- | --- |
| A lower bitrate for the small layer | No smaller slide: 58 kB at 250 kbit/s, because the quantizer is already at its limit |
| The content hint `motion` | 68 to 75 kB |
| A small layer of 720p | 32 to 41 kB. Not chosen, because small text would never become sharp |
| **`x-google-max-quantization=63`** | A quarter smaller. Text of 14 px stayed readable in a keyframe that libvpx encoded at 63. It also applies to cameras, when their bitrate is too low for 56 |
| The screen before every camera | Not built: the tutor would stop for each slide |
| Silent cameras wait for the screen and the speaker | The first version had no bound, and those cameras then had gaps of over 1 s in 4 of 9 runs |
| **The same for at most 400 ms** | Built |
| **A video that needs a keyframe on a limited new link sends nothing until then** | Built. It then resumes on the layer that fits |

## Each change by itself

`class-weak` for 40 s, on eight cores of an otherwise idle machine. The pacer's wait had no bound in these runs.

| Build | Runs | The screen's longest gap, ms | Its time without a picture |
| --- | --- | --- | --- |
| Before | 1 | 1,367 | 17.7% |
| The quantizer | 1 | 1,000 | 0% |
| The pacer | 3 | 1,000, 1,000, 1,200 | 0, 0, 8.2% |
| Both | 3 | 900, 933, 1,000 | 0% |

On 20 Mbit/s the quantizer cost no frames: two alternating runs of `class-tiles-screen` on four busy cores had 4.0 and 4.8 a second with it, and 3.9 and 4.3 without.

The third change showed no gain on that machine: the tutor's gap was 867 ms before, in one run, and 833 to 1,000 ms after. The 1.2 s had been the busy machine's.
It stays because it saves a keyframe of each video and the repairs of the whole gap, which `TestLimitedNewLinkCarriesNothingBeforeTheKeyframes` counts.

[The manual](../../docs/performance.md#lessons-in-browsers) has the current figures.
