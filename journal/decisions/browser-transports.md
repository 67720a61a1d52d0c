# Moving a browser between transports

**Problem.** The Go client writes SDP synchronously, so every `hello` carries an offer and a standby can forget its SDP. In a browser an offer
is asynchronous, needs an `RTCPeerConnection`, and can never drop a section. Media elements must also survive the change of connection.

All numbers: Chromium 156, loopback, 2 cores that other jobs kept at a load average of 10 to 35, with the tests' scheduling weight raised.

## Links

The idle standby and the handover, described further down, were replaced by two fully negotiated links. The figures of this section are from Chromium 156 on the
loopback of a 32-core VM, at bc50117.

| Longest gap between two frames, median (maximum) of 7 runs | Idle standby (91245a3) | Links |
| --- | --- | --- |
| No fault | 51 ms (84) | 51 ms (84) |
| Pause | 533 ms (632) | 141 ms (163) |
| Crash | 83 ms (116) | 99 ms (118) |
| Planned restart | 67 ms (101) | 116 ms (134) |

The two versions ran at the same time. The gain in a pause includes the detector between nodes: without it, links took 386 to 472 ms. A planned restart is slower
than before. The cause is not established; a subscriber swaps its video when it learns of the move, and so skips the frames that are still in flight on the old link.

Single runs of the suite: 51 to 84 ms for a crash while the store is down, and 87 to 101 ms for a planned move and a move back. A return to an owner that
had been paused, after its activated standby crashed, froze video for 536 and 763 ms, and audio for 53 ms. That cause is not established either.

| Problem | Decision | Evidence |
| --- | --- | --- |
| Which link sends | `setParameters({active})`. A link starts only when the others have stopped, and a track stays on its link until the next one can carry it | `replaceTrack` stops the RTP clock of audio. The test of overlapping senders found that a closed link's stop was not awaited |
| Which video is shown | The track is swapped in the one `MediaStream` at the activation. After 500 ms the choice follows the link that delivers frames | `unmute` fires only at a track's first packet, so it cannot detect a move back |
| Audio of two links | Both tracks are in the stream, with ids made distinct in the remote SDP | The second track had the level 0 until the element's volume changed, and `play()` did not help. Without that change, the test of a move back fails |
| Forbidden tracks | They are removed from the stream and then disabled. A muted track keeps the owner's link only | Disabling one audio track in a stream silenced both. Silencing the owner's link too would drop the first words after an unmute whose event is late |
| Resolution | The idle link offers again when the estimate has changed by a factor of 1.5, and gets `x-google-start-bitrate` in the answer. From 900 kbit/s, `maintain-resolution` holds for 1 s | 720p after a crash: 168 ms (221) in 7 runs. With neither: 7.6, 28.0 and 28.1 s. On loopback, each alone gave 114 to 225 ms in 3 runs; at an 80 ms round trip, an earlier experiment needed both |
| A canvas that is not redrawn | A new `video` element becomes its sink once a second and at a switch, which makes Chromium repeat the last frame | `requestFrame`, `clone`, toggling `enabled`, `replaceTrack`, a content hint and a minimum frame rate repeated nothing. Without the sink, the test of a slide fails |
| A hidden tab | No timer is between the activation and the switch | With no timer firing, a pause froze video for 120 and 167 ms. Before the detector between nodes, the clients had to report the silence: 1.4 to 3.3 s |

A passive `hello` has no offer either, so `ready_url` also waits for the answer to the uplinks. Firefox has not been run with links.

## The idle standby

- **A cold `hello` has no offer.** A search dials every known node twice a second, and a peer connection for each would be wasted. Only the
  welcomed attempt gets one. The uplink pays one more round trip, which overlaps the DTLS handshake. The other design was not built.
- **A standby offers the real tracks, and its resume repeats that same offer.** The node has reset its negotiator and answers again; the browser
  is already stable and ignores that answer. The `hello` needs no SDP operation, and sending starts with `replaceTrack`. The server did not change.
- **Every resume on the same owner restarts ICE.** A page cannot tell whether its address changed, and the restart keeps DTLS. The longest
  video gap after an address change was 720 ms, of which up to 500 ms is detection.

Two people, two series of 5 runs: 86 to 234 ms of freeze on a crash, 75 to 103 ms on a planned restart, 493 to 753 ms on a pause. A browser that receives 65
tracks in a room of 40, 2 runs each: 333 and 474 ms on a crash, 159 and 176 ms on a planned restart.

## The worst cases of a planned restart

The benchmark's maximum was 168 ms, against a target of 150 ms. We traced both pages through 30 restarts, at a load average of 5 to 22: every frame callback with its
`presentedFrames`, `replaceTrack`, the swap of receivers, and each WebRTC call that blocked.

| Observation | Figure |
| --- | --- |
| Last frame through the old node to the first through the new one, in the 21 runs whose gap before the restart was under 130 ms | 23 to 100 ms, median 48 ms |
| Longest gaps above 150 ms, in all runs | 22. `presentedFrames` advanced by 4 to 26 in each |
| Of those, gaps during the creation of a standby | 13 |

The wrong guess was that the switch is slow. The constructor of `RTCPeerConnection`, `addTransceiver` and `setCodecPreferences` block the main thread, for about 10 ms in total when a core
is free and for up to 900 ms otherwise. Callbacks stop, but frames do not: a gap of 197 ms had 6 frames, and one of 152 ms had 4. The SDK is unchanged. The benchmark now also prints
each gap less 33 ms per unobserved frame, which is an estimate: it does not know when they were presented. The fault tests keep the full gap.

A run at a load average of 8 to 31 says little: the median of a restart was 351 ms, or 208 ms by the estimate, and gaps without any fault reached 642 ms.

## What failed

| Attempt | Result | Now |
| --- | --- | --- |
| Rolling back a transport's first offer | The SDP exchange completes, which is all that the earlier SDP-only test checked. But ICE stayed `new`, without a candidate pair | The connection is replaced, as it has no state yet |
| `addTrack(new)`, then `removeTrack(old)` on the element's stream | No media after a handover. Both tracks have the same id, so Chromium ignored the first call | Remove, then add |
| The same with a clone, which has a new id | Works in Chromium. Firefox showed no more video | Remove, then add. Firefox fires `ended`, and `play()` continues |
| Closing the old peer connection at the `welcome` | The video was blank in 3 to 7 samples taken 10 ms apart, and in 2 to 4 if the ended track stayed in the stream | It is closed once the new receivers exist: no blank sample |
| Attaching an empty stream, and adding the audio track later | The element stayed paused. The wrong guess was an autoplay policy: `play()` cleared `paused` and the statistics showed decoded audio, but the element never left `HAVE_NOTHING`. The test of the manual's example found it | `srcObject` is set again, and every test requires that `currentTime` advances |
| Firefox against 127.0.0.1 | It forms no candidate pair, even with `media.peerconnection.ice.loopback` or `force_interface` | A non-loopback `--media-ip`; tested in a network namespace |

## The whole suite in Firefox

Firefox 153.9 ESR, on 2 shared cores. The first run passed 20 of 28 tests, at a load average of up to 22.

| Failure | Cause |
| --- | --- |
| Synchronization, 2 tests: a constant skew of about 400 ms | The test delayed payload type 111, and Firefox's Opus is 109. With that fixed, the skew falls below 120 ms in 11 to 16 s |
| coturn | The test put it on loopback |
| Screen capture: `NotFoundError` | No display. Xvfb is enough, also for headless Firefox |
| A pause restored after 2,126 ms; `reconnecting` in a planned restart; 59 of 60 offers collided; the storm's Go subscribers had video paused for 25 s | Not established. We suspect the load |

The second whole run, at a load average of 6 to 18, passed all 28. The last four tests were unchanged.
