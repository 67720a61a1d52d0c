# Audio toward browsers

## Problem
A browser concealed every audio packet that its downlink lost. It sent no NACK, because none was negotiated. The publisher added no error correction, because it was told only of its own uplink's loss.
The targets were 0.5% concealed at 5% downlink loss, and 4% at 20%.

## Measurements
`npm run benchmark:loss -- audio` sends a synthetic voice between two pages of one browser, and drops packets at random on the listener's downlink. Runs last 20 to 45 s after 15 s of loss.
They had 3 cores of a shared machine with a load average of 15 to 100. A cell is the concealed share of the samples: a range over three runs, or the value of each single run.

| Chromium 156 | 5% at 40 ms | 20% at 40 ms | 5% at 150 ms | 20% at 150 ms |
| --- | --- | --- | --- | --- |
| 22e1635 | 4.9% | 20.1% | | |
| NACK alone | 0.45% | 2.5% | 5.0% | 2.6% |
| NACK, and the subscriber's loss in the report | 0.05 to 0.10% | 0.5 to 0.7% | 1.2 to 1.3% | 0.7 to 6.1% |
| **NACK, and three times that loss** | 0.11 to 0.39% | 0.7 to 0.9% | 1.6 to 1.8% | 1.6 to 8.0% |

| Firefox 153, which sends no NACK | 5% at 40 ms | 20% at 40 ms |
| --- | --- | --- |
| 22e1635 | 5.2% | 26.8% |
| The subscriber's loss in the report | 4.1%, 4.9% | 6.9%, 10.1% |
| Twice that loss | 2.4%, 3.9% | |
| **Three times that loss** | 1.4 to 2.1% | 7.4 to 7.7% |

- **NACK** needs only a line in the node's description, so pages with older SDKs get it too. The first guess was that the SDK would have to edit its own description. libwebrtc reads the setting from the remote one.
  Repair costs delay: at 40 ms, Chromium's jitter buffer grows from under 40 ms to between 80 and 140 ms while there is loss.
- At 150 ms it depends on whether the buffer grows. By libwebrtc's source, a packet is requested only if it can arrive in time. Runs in which the buffer reached 210 ms concealed under 2% at 20% loss, and those at about 60 ms concealed 6 to 8%.
- **Error correction** covers three packets in four of this voice, and only single losses. Firefox added none for a reported 5%, hence the factor. In Chromium the factor gains nothing, and those runs were slightly worse; they were not alternated.
  It takes bits from every listener's audio, whose quality was not measured. The cap of 20% bounds what one subscriber can cause.
- Only the report's fraction is raised. By its source, libwebrtc's bandwidth estimate uses the cumulative count.
- **RED** was not built or measured. Firefox does not offer it for audio, so it would help only Chromium on long paths. It doubles a listener's audio bitrate, and a retransmission would have to repeat the same redundant frames.

With these two mechanisms, the targets are met in Chromium at 40 ms, and missed at 150 ms and in Firefox.

## Repetition
What remained was every case in which a browser does not ask. The node now sends the previous packet again, as the identical datagram, ahead of each new one.

| Option | Verdict |
| --- | --- |
| RED | Not built. It has the same redundancy with fewer packets, but not in Firefox, and each subscriber would need its own payload |
| A larger `jitterBufferTarget`, so that Chromium asks | Not built. It adds a round trip of delay to the conversation, and does nothing in Firefox |
| Both copies at once | Not built. Wireless loss comes in bursts |
| **The copy 20 ms later** | Built. It needs no negotiation, and the receiver's replay window drops a needless one |

Three runs of 30 s each, on four cores of a shared machine with a load average of 24 to 31. Loss is independent, which favors any redundancy.

| Concealed | 5% loss | 20% loss | Jitter buffer |
| --- | --- | --- | --- |
| Chromium, 150 ms | 0, 0.05, 0.22% | 0.86, 1.08, 1.31% | 51 to 88 ms |
| Firefox, 40 ms | 0.11, 0.23, 0.34% | 0.87, 1.14, **14.3%** | 51 to 75 ms |

The run with 14.3% had almost no error correction either, a download between those with and without copies, and a jitter buffer of 8 ms. It was not traced. Five more runs of 20 s had 0.9 to 1.5%.

The trigger is the subscriber's reception report, which counts a retransmitted packet as received. A Chromium whose NACKs work therefore gets no copies.
The copies also hide the loss that they repair, so any loss extends them by 30 s. One report's fraction would be no trigger: a single loss is 2% of a speaker's second, and 40% of a silent microphone's.

## Silence suppression
With `usedtx=1`, a silent microphone sends a packet every 400 ms. The SDK sets it and not the node, because only the SDK knows which section carries music.
A gap in a browser's audio is therefore no evidence of a fault. Chromium's fake microphone is a beep between silences, so the browser tests now feed it a continuous sound.

## Stereo
An encoder needs `stereo=1` in the remote description. That was not enough: Chromium mixed the channels again, because its decoder takes the parameter from the local description.
The node marks `screen_audio` with `sprop-stereo=1`, and the SDK edits only those sections, so 40 microphones are not decoded in two channels each.
`getDisplayMedia({audio: true})` captures one channel with the filters for speech, so the application must turn them off.

One payload type then has two sets of parameters in a BUNDLE group, against RFC 9143. Chromium only logs that today, but has a field trial that refuses it (`WebRTC-SdpBundlePayloadTypeCollisionCheck`). `web/test/browser/audio.test.js` would notice.
