# One package for codecs

## Problem
A stream's codec was the flag `Video`, and VP8's descriptor was parsed in six packages, by two parsers: once for the keyframe, again for simulcast, and again for each subscriber. H.264 would have needed a branch in each place.

## Design
`internal/rtc/codec` has one table row per codec: its SDP name and parameters, a parser, a reader of the picture's size, and a function that shifts frame numbers. `table.Stream`, an SDP section and a negotiated track have a `Codec`.
A packet is parsed when it is decrypted. The result, 8 bytes, travels with it through the cache and the queues. Only a payload whose numbers change is read again, in its copy.

| Option | Verdict |
| --- | --- |
| An interface per codec | Not built. It would add 16 bytes to each stream, and `table.Stream` is compared and copied as a value |
| Keep `Video`, and add a codec that defaults by kind | Not built. Two fields could contradict each other |
| One flag for each property of a payload | Built first. With it a transport took 122,066 bytes, above the test's bound of 121,000. One enumeration of the frame's part replaced four flags |
| The size in every packet's result | Not built. Only simulcast needs it, and only from keyframes |

Token buckets and the history of transport-wide numbers now keep Unix nanoseconds instead of a `time.Time`, which with a reordering of fields took a downlink from 360 to 288 bytes, and paid for the larger packets.

`BenchmarkForwarding` did not change beyond its noise. These are medians of nine alternating runs on one core of a busy, shared machine, in thousands of packets per CPU-second. The second row also has RTX, hedging and the display extensions.

| | 1 frame per batch | 4 | 20 |
| --- | --- | --- | --- |
| 22e1635 | 251 (232 to 291) | 438 (387 to 577) | 541 (446 to 768) |
| With the codec package | 253 (229 to 264) | 441 (391 to 481) | 529 (501 to 590) |

## Does H.264 fit?
A trial, commit 72689c1, made H.264 the default video codec, with one file of about 85 lines, one table row, and another MIME type in the browser SDK. Nothing else changed.
In Chromium it passed all 13 tests of failover, simulcast, nonces, rotation and color. It took the packet with the SPS as the start of a keyframe, and left the temporal layer and the frame numbers zero.

The trial did not have to solve these, which [supporting both codecs](h264.md) does:
- A subscriber's offer needs the track's codec. Either the room's state records it, or every video section lists all codecs and the node chooses the payload type.
- `sdp.Parse` takes the first supported `rtpmap` of a section. H.264 has several, which differ in `packetization-mode` and the profile.
- The Go SDK's `TrackConfig` has no codec, so `client/media.go` uses the default.
- Without picture ids, a receiver needs every sequence number. Dropped padding closes its gap, but a number that was given to lost padding stays open.

## Padding
A video packet without a payload takes the path of a dropped temporal layer, which closes the gap in the sequence numbers. A downlink gets that filter at its first padding, so other streams keep a constant offset.

## Orientation and color space
Chromium encoded no frame that carried a rotation, and showed BT.709 as BT.601: green was 211 instead of 182. Both header extensions are now forwarded, and cached so that a retransmission stays identical.

Negotiating the orientation has a cost. By their source, Safari and Android then stop turning the pixels, and Firefox 153 has no such extension, so a phone's camera would have become sideways there.
The browser SDK therefore removes the extension from its uplinks on those platforms. Neither could be tested. Turning the element in Firefox would need the angle in signaling, and was not built.

## The order of layers
SDP does not state a layer's size, so the node compares the heights in keyframes, and exchanges two layers that are inverted. Comparing the last known heights would be wrong: a stopped layer keeps the height of an earlier source.
Two heights are compared only if both were valid at one time. Renumbering the uplinks in the table was rejected, because it would reopen them and need new keyframes.

## A failure on the way
The mechanical replacement of `Video` left one test's sections without a codec, so the node rejected them, and it then ran out of its 1 GiB. The release does too with such offers.
`Marshal` reserved 400 bytes for each section, a rejected one used 43, and the send queue counted only the length. It now copies a result that would waste a quarter. The same flood then peaked at 309 MiB.
