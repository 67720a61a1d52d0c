# H.264 beside VP8

## Problem
Phones encode H.264 in hardware and VP8 in software. But not every subscriber has H.264: Debian's Firefox 153 lists it neither for sending nor for receiving, because it needs a plugin that Debian does not package.
The SDKs of 22e1635 accept only VP8, and existing Go programs write whatever they receive into VP8 files.

## Where a track's codec is known
A subscriber's offer needs it, on the owner, on the standby and after a cold resume.

| Option | Verdict |
| --- | --- |
| Each replica reads it from the publisher's SDP | Not built. After a cold resume, subscribers that arrive before the publisher would negotiate twice. The SDKs could not tell an application what it will not get |
| Every video section lists both codecs | Not built. A browser without H.264 would accept the section and then show nothing, and each video section of a large room would grow |
| **`Track.codec` in the room's state** | Built. It is format 3, so it is stored only after the finalization |

Before the finalization a node drops the field, exactly as a node of 22e1635 does. A join cannot know what the cluster supports, so refusing it would have needed a retry in each SDK.
The stored codec is the authority. The browser SDK encodes whatever is stored, and the Go SDK, which cannot change its application's encoder, reports the track as rejected.

## Who can decode it
The client lists its codecs in the `hello`, and the node offers it nothing else. Letting the client reject the section was not built: it may be the first one, which carries the bundle,
and a released SDK would find out by failing. A subscriber with nothing to receive now gets the idle section, so that its transport connects.

A new section that lists both codecs gets VP8, in any order, as it did at 22e1635. A section that has a codec keeps it, because a client's later offers may list both.

## The default
| Default | For a class |
| --- | --- |
| VP8 | Everyone sees everyone. Phones encode three layers in software |
| H.264 | A tutor with such a Firefox, or a page with the released SDK, does not see the student. Laptops gain nothing where their encoder is software too, and lose the temporal layers |
| A second encoding for those who lack H.264 | Not built. The phone would run both encoders and upload both |
| **H.264 for the cameras of phones and tablets, until a subscriber lacks it** | Built |

The owner commits `codec_fallback` when an attached subscriber lacks the codec of a track that allows it. The publisher moves the track to a VP8 section, and subscribers get a new section under the same track id, so their elements play on.
In one run with a Chromium publisher and the real Firefox as the latecomer, the other subscriber's longest frame gap was 187 ms. On nodes of 22e1635, the same publisher played as VP8 without a warning.
The change goes one way, which bounds it at one event per track. The cost is that a phone stays on VP8 after that subscriber has left, until it publishes a new track.

`mediaCapabilities.encodingInfo` would tell whether the encoder is hardware, but it is asynchronous, and a track is described synchronously in its join. The user agent is used instead.
Screens stay VP8, because their two layers depend on its temporal layers.

**No phone or hardware encoder was available.** The tests use Chromium's OpenH264 with a phone's user agent. `preferredCodec: "vp8"` is the way out for a device with a faulty encoder.

## Parsing
pion's `H264Packet.Unmarshal` copies every unit and keeps fragments, so only its `IsPartitionHead` is used for each packet. pion has no reader of the SPS.
The trial's own reader ignored cropping, which gives 368 rows for 360 and 192 for 180, so a `max_height` of 184 would have chosen the smaller layer. mediacommon's reader is used instead, once per keyframe of a simulcast layer.

An H.264 payload has no temporal layer, so a limited subscriber steps between spatial layers at the full frame rate.

At 5% loss and 80 ms RTT, on either the uplink or the downlink, a Chromium camera needed no keyframe with either codec. H.264 played 30 frames/s and was frozen 0 to 2% of the time, and VP8 25 and 0 to 3.5%
(`npm run benchmark:loss -- camera-downlink --h264`, runs of 15 s on a busy machine).

A run of twelve files of the browser suite with H.264 as every camera's codec found one fault: the standby link got no start bitrate, because only VP8's parameters carried it. A phone would have restarted at 300 kbit/s after each move.

## VP9 and AV1
Not added. VP9 has picture ids and references that a layer switch must rewrite, and AV1 needs the dependency descriptor for frame boundaries and temporal layers. Each would also be another reason for a fallback.
