# Synchronizing audio and video

**Problem.** Every forwarded track had its own msid stream id and CNAME. With a publisher's audio delayed by 400 ms on its way to the node, a subscriber
played it 444 to 537 ms behind the video, for all of 90 s.

All numbers: Chromium 156, loopback, 2 shared cores at a load average of 4 to 15 unless stated. The skew is the injected delay plus the audio's jitter buffer delay minus the
video's, sampled once a second. It leaves out decoding and the output devices.

## What Chromium needs

| Source in libwebrtc | Behavior |
| --- | --- |
| `AddRecvStream` | The group is the first stream id of the msid, not the CNAME. We write both, as RFC 3550 binds a participant's streams by CNAME |
| `Call::ConfigureSync` | One audio and one video stream per group are paired. A screen therefore needs its own group |
| `UpdateRemoteStreams_w` | A receive stream is created only for a new SSRC. A reused section changes group because it gets one; a live track cannot change group |
| `RtpToNtpEstimator` | It fits one line through the last sender reports, so a step in the mapping does harm until it has left that window: about 20 s |
| `RtpStreamsSynchronizer` | It runs once a second, and delays the earlier stream by a part of the difference |

## Naming a group

| Option | Result |
| --- | --- |
| The id of the group's first track | Not built: it changes when that track is unpublished |
| The session id | Not built: a string adds 16 bytes to each copy of a subscription |
| A 32-bit hash of the session id | Not built: a client chooses its secret, so it could search for a tutor's group and have its own audio delay the tutor's video |
| **A counter of the owner** | Chosen. No transport outlives its owner, so nothing is stored. It fits in the padding of `negotiation.Track` and of a section, and is shorter in SDP than the track id that it replaces |

The sound of a screen share was an ordinary `audio` track, which would have competed with the microphone for the camera. It is now the kind `screen_audio`.
A flag on the track would have needed a stored field, while a kind also has its own grant and moderation.

Result: the skew falls from about 450 ms to 120 ms in 11 to 13 s after a join (5 runs), and in 10 to 11 s after a crash (3 runs). The screen share on reused sections took 11 s.

## Timestamps across a mute

A downlink used to choose a new timestamp offset at every restart, from the arrival times. That turns the delay variation of one keyframe into a step in the mapping.

| Attempt | Step in the forwarded audio mapping | Skew in the following seconds |
| --- | --- | --- |
| Keep the offset if the source's step is within 2 s of the elapsed time; mute of 1 s | 1,049 ms | −237 to 440 ms |
| The same; mute of 5 s | −5,036 ms for two reports, then −6 ms | Down to −247 ms, from −103 ms |
| **Also require that the source's clock ran for half of that time, and discard its report at an unmute**; both mutes | −12 ms, then 5 ms | −19 to 48 ms |

The wrong guess was that an RTP clock always runs. Chromium's video clock does, but its audio clock stops during `replaceTrack(null)`. We did not measure the original
rule in a browser; the unit tests show its step.

## The test

`estimatedPlayoutTimestamp` is computed from the sender reports, so it would agree with wrong ones. The test delays the uplink instead and reads the jitter buffers.
It delays audio and not video, so that video is the stream that waits.

Some planned handovers first showed a skew that rose again and then overshot, once to −319 ms. We guessed a step in the mapping, but a log of every report showed none.
The publisher's bitrate target had collapsed to 30 kbit/s, and its pacer queued the video. That happened in 2 of 4 runs with transport-wide feedback, which also covers the
delayed audio, and in none of 4 without, at a load average of 14 to 33. The test therefore removed that extension from the publisher's SDP for a time.
It has the feedback again, and passed 3 of 3 runs at a load average of over 50 on 32 cores.

## A move discarded the delay

A move gives the browser new receivers, which started without the added delay. The skew returned to 420 to 440 ms, and was corrected again in 11 to 13 s.

The SDK now reads the jitter buffers of the playing link once a second. If a track waits 80 ms or more for the other one of its group, its receivers on other links get that difference as `jitterBufferTarget`.

| Choice | Reason |
| --- | --- |
| Carry the difference, not the whole delay | The other track's buffer starts anew too, so the part that only matched it would make video late |
| Lower it by 1 ms a second, and remove it after 2 minutes | Chromium builds its own delay only while it measures a skew. With a constant target, that took 21 s at a skew of 118 ms and about 45 s at 50 ms |

The cost is one `getStats` a second, and a pause of the waiting track for its delay: with 400 ms, video froze for 394 to 520 ms at four moves. sync.test.js checks the first second after each move.

## Open

- After two of the four logged collapses of the publisher's bitrate, the subscriber's video delay kept growing, to 789 and 825 ms where about 470 ms was right. One earlier
  overshoot of that shape ended after 18 s. We did not find the cause in Chromium.
- A move [prolongs a skew that the browser has not finished correcting](../bugs/move-before-synchronization.md).
- If the skew ends with the move, the carried delay is [wrong until the first sender reports](../bugs/carried-delay-skew.md).
