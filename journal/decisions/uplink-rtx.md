# Retransmission without nonce reuse

## Problem
A browser that resends a packet without RTX gives it a new transport-wide number and encrypts it under the old SRTP index. Two headers under one AES-GCM nonce reveal the authentication key (RFC 7714, section 8.4).
An audit at a UDP relay found this in every retransmission that a node had requested: 44 of 44 in Chromium 156, and 108 of 108 in Firefox 153. `web/test/browser/nonces.test.js` repeats that audit, and in Chromium fails on 22e1635.

The missing RTX had a second cost. Chromium probes a screen share's link with padding, which then used the media SSRC and could not be resent. Every lost one caused a keyframe.

All figures below come from `npm run benchmark:loss`, on 3 cores of a shared machine with a load average of 15 to 100.

## Options
| Option | Verdict |
| --- | --- |
| **RTX for uplink video, no transport-wide numbers for uplink audio, and no NACK for anything else** | Chosen. It also moves the padding off the media SSRC |
| `AES128_CM_HMAC_SHA1_80` for all browsers | Safe, but `BenchmarkForwarding` falls from 216,000–238,000 to 166,000–176,000 packets per CPU-second for small batches, and from 472,000–562,000 to 268,000–325,000 for large ones |
| That cipher only for clients that have shown no RTX | Not built. It would keep the repair for pages with the SDK of 22e1635, but at an upgrade those are all pages, so every node's forwarding would cost 1.3 to 2 times as much at once. The cipher is chosen before a client may have offered video, so the new SDK would also need a marker |
| No transport-wide numbers for video without RTX | Not built. The NACK would be safe, but the browser would lose its congestion control, because the node's REMB is a constant |
| Transport-wide numbers for the Go SDK's audio, whose retransmissions are identical | Not built. SDP does not tell the SDKs apart, and audio is never limited. Its bytes count as unnumbered ones in the estimate |

## What it costs
A page with the SDK of 22e1635 filters RTX out of its offer, and now gets keyframe requests. One run each of a camera of 290 kbit/s, with 1% uplink loss at 40 ms, for 30 s:

| Page | Node | Frozen | Keyframes |
| --- | --- | --- | --- |
| 22e1635 | 22e1635 | 0% | 0 |
| 22e1635 | New | **10.6%** | 10 |
| New | New | 0% | 0 |

A node of 22e1635 declines RTX and still requests packets, so the reuse ends only when the nodes are upgraded.

## Design
- An RTX SSRC has no state of its own beyond a replay window. It takes the path of a stream that is not open, which already authenticated packets and confirmed them in feedback. Only then is it related to an uplink, by `a=ssrc-group:FID` or by the repaired RID.
  Putting a learned RTX SSRC into `table.Stream` was the first idea. That would reopen the uplink, and cost a keyframe, at the first retransmission.
- The original index must pass the original stream's window. RTX does not authenticate the original's rollover counter, so it cannot start a stream, and may lead it by fewer than 128.
- Feedback was scheduled only after an accepted media packet. A still screen sends almost only RTX, so it is now scheduled after any packet.
- Chromium gives a new transceiver the header extensions of the first one of its kind, and pion only the codecs that were negotiated. The node's first video section therefore lists RTX and the simulcast extensions, although the node sends neither.
  Without the RTX, a pion client that subscribed before it published lost its repair.

## A still screen
A tab of text from `getDisplayMedia`, with 1% uplink loss for 120 s, in three runs:

| | Keyframes | Packets at the subscriber | Payload |
| --- | --- | --- | --- |
| 22e1635 | 32 to 34 | 20,651 to 26,258 | 5.5 to 5.9 MB |
| RTX, with simulcast and Chromium's three temporal layers (one run) | 19 | 2,938 | 3.4 MB |
| RTX, with two temporal layers | **0** | 160 to 254 | 0.09 to 0.20 MB |

The middle row was a surprise, and the first guess, a fault in the node's filter, was wrong: a log showed that every frame was forwarded unchanged. It also happened without loss, 6 times in 40 s.
After a large keyframe the encoder dropped the top layer's sync frame, and the receiver then completed almost only frames of layer 0. That fits libwebrtc's reference finder, which holds back a frame whose references it cannot derive.
A still screen has one frame a second, so layer 0 came every 4 s, and Chromium asks for a keyframe after 3 s without a decodable frame. `L1T1` and `L1T2` each had no keyframe in 70 s. The SDK uses `L1T2`, which still lets the node halve the frame rate.

## RTX on downlinks: no gain
A prototype of 40 lines sent every repeated or late packet as RTX, with its own transport-wide number. Chromium's statistics confirmed that it arrived as RTX. A camera at 80 ms, three runs of 30 s, both variants at the same time:

| Downlink loss | Frozen, identical datagram | Frozen, RTX | Frames a second, identical datagram | Frames a second, RTX |
| --- | --- | --- | --- | --- |
| 5% | 0.8 to 3.2% | 0.8 to 3.3% | 24.7 to 26.8 | 25.8 to 26.4 |
| 15% | 6.0 to 12.0% | 8.0 to 11.3% | 19.4 to 20.8 | 19.0 to 20.5 |

Neither needed a keyframe, and the jitter buffer was the same. RTX would add an SSRC, an index and three SDP lines to every video downlink, so it was not kept. A limited link was not measured.
Commit 3a2d6f8 has the trial.
