# Omitting the smaller layers

## Problem
The demand was a count from the smallest layer. In a 1:1 lesson the tutor therefore encoded and uploaded 360p for nobody, and a presenter encoded its screen twice.

## Design
The node also names the layers within the count that nobody needs. The first idea, to treat them as stopped, would have sent a subscriber whose element shrinks from 720p to 180p first, because the allocation chooses only live layers.
An omitted layer instead stays live with its last bitrates. The allocation chooses it as before, that choice restarts it, and the subscriber keeps its layer until the keyframe. The restart takes a round trip, as the keyframe request did.

| Rule | Reason |
| --- | --- |
| A limited link keeps every layer | It may move down at any time, and each restart can cost keyframes on the other layers |
| A camera keeps its smallest layer | By libwebrtc's source, a lone active layer has its resolution adapted instead of being stopped. A new tile also starts at once |
| An omitted layer gets no keyframe requests | They would repeat forever, and Chromium answers them on its other layers |
| A layer that is absent when a node takes over stays omitted | Restarting it would add an encoder reset to the failover |
| Only publishers with RIDs are told | The Go SDK's `OnLayerDemand` has a count |

## Measurement
One Chromium publisher at 720p and 15 frames/s, and one subscriber in a large element. Two alternating runs of 15 s, on four cores of a busy, shared machine.

| | Before | After |
| --- | --- | --- |
| A camera's upload | 1,631; 2,027 kbit/s | 1,368; 1,578 kbit/s |
| Its encoding time per second | 2.33; 0.47 s | 1.35; 0.47 s |
| A screen's frames a second | 4.8; 4.9 | 13.3; 14.7 |

The first run of each lacked CPU time. Stopping a layer caused no keyframe.

The screen's gain was not the saved CPU time, as an [earlier measurement](browser-simulcast.md) had suggested. Its rate was 5 even with CPU time to spare: Chromium applied the small layer's `maxFramerate` to the large one, which had none.
With an explicit 30 there and both layers active, one run had 14.8 frames/s at 2,332 kbit/s and 0.38 s of encoding per second. Omission alone thus saves a screen 500 kbit/s and about half of its encoding time.

## The first demand and Chromium's probes
About a quarter of all 720p cameras needed 18 s to reach that size on a fast link, before this change too. Their estimate was 300 to 480 kbit/s two seconds after a subscriber had joined, instead of over 2,000.

The first guesses were the node's 2.5 ms resolution of arrival times, and probes that precede the node's keys. But 40 ms of RTT did not help, and Chromium's log showed successful probes of several Mbit/s, followed by one of 300 kbit/s.
The node's first demand is the smallest layer if no subscriber has negotiated yet. It arrived between two probes. That fits libwebrtc's cap on a probe, twice the bitrate of the active layers, and its taking a probe's result for the new estimate.

The browser SDK now applies a track's first demand 2 s late. On a busy machine, 17 of 68 starts were slow before, and 0 of 34 after. The cost is at most 2 s of unneeded layers for each published track.
The node cannot do this itself, because it does not tell a new track from one that it has just taken over. The first probes of a standby link can meet a small demand in the same way; that was not measured.

Firefox has no such delay. With it, a Firefox page that offers no RTX failed the audit of nonces in 7 of 10 runs, against 0 of 5 without. While two layers were active it repeated packets with new transport-wide numbers,
although it had received no NACK, probably as padding. The node cannot prevent that. The browser SDK always offers RTX, and that of 22e1635 has one layer, so only a page with its own SDP is affected.
