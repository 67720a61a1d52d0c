# The recorder

## Problem
A trial built a recorder on the Go SDK. It had no capture times, so it aligned tracks by arrival. pion's Ogg writer dropped a mute of 5 s, which made all later speech 5 s early. It had no takeover either.
The targets were 100 two-person lessons per core, audio and video within 40 ms after an hour with mutes and failovers, and at most 2 s lost to a power loss.

All figures are from a shared machine with a load average of 35 to 100.

## Capture time in the SDK
| Option | Result |
| --- | --- |
| Spliced RTP timestamps and one sender report | Not built. The splicer joins two links by arrival, so each move can shift a browser's track by 90 ms or more, for good |
| The `abs-capture-time` header extension | Not built. It needs negotiation and forwarding, and bytes in every subscriber's packets |
| **Each link's sender report, applied before the splicer** | Nodes already map their reports to the publisher's clock. It allocates nothing |

A new link has no report for a second or more. The SDK then follows the spliced timestamps from the last known capture time. A report older than 10 s counts as none, because the clocks drift during a mute.

## From capture time to the file's time
A publisher's clock can be wrong by hours, drift and step. Its tracks share one offset to the recorder's clock, which follows the lowest delay at no more than 0.5 ms a second up and 2 ms down.
Sharing it is what synchronizes them; its value only aligns participants with each other.

Each row removes one mechanism from `TestLongLessonStaysSynchronized` (6 virtual minutes) or `TestPublisherClockCannotMisplaceTheMedia`. The skew includes 6.5 ms of the Opus encoder and up to 10 ms of the test source's rounding.

| | Audio is later than video by |
| --- | --- |
| Everything | -6 to 31 ms |
| Arrival times instead of capture times | -198 to -61 ms |
| No filling of gaps in audio | -122 to 478 ms, and half of the pulses are gone |
| No minimum filter over 3 s of reports | -10 to 31 ms, but one report that is 200 ms late moves a pulse. The Go SDK reports the time of a write, so any stall of a publisher causes that |
| No detection of clock steps | A step of 600 ms misplaces the media. Those of 2 s and of an hour are still caught by the bounds on a frame's delay |

A first design let a track that saw a jump move the shared offset at once. On paper it never converges: if one track's jump is a real correction, the two tracks move the offset back and forth forever.
A track now ignores a jump for up to 9 s, and the offset moves only when no track has had a usable time for 3 s.

Audio must be continuous, because a decoder that writes samples, like ffmpeg's for a WAV file, ignores gaps in the timestamps. A gap gets up to 60 ms of empty Opus frames, which the decoder conceals, and then silence.
Drift inserts or drops one packet whenever the error exceeds 15 ms. Resampling would be smoother, but needs a decoder and an encoder, and so cgo.

## Files
| Option | Why not, or why |
| --- | --- |
| Ogg and IVF from pion | The Ogg writer drops gaps, and no browser plays IVF |
| Fragmented MP4 | VP8 in it is not widely played, so there would be two muxers |
| One file with a participant's audio and video | Tracks come and go, but a file's header is fixed |
| ebml-go's block writer | It owns the file and a goroutine, so the caller cannot tell what a sync covers |
| **One Matroska file per track, with ebml-go's marshaller** | One complete cluster per flush, in a segment of unknown size. Any prefix plays. H.264 needs only another document type |

The recorder requests no periodic keyframes, because every subscriber would pay for them. Its files therefore seek slowly, and the composed video is the one to watch.

A flush runs every 800 ms, and packets wait up to 700 ms for a retransmission, which leaves 500 ms for the disk. `saved-until.txt` is a separate file because a line per flush would bury the timeline, and a write in place succeeds on a full disk.

## Takeover and disks
A room admits one recorder, so recorders need no coordination of their own. Each joins at most 8 rooms per listing, in random order, so that 60 of them do not all join each of 6,000 rooms.
The price is a gap at each handover, even at a planned one. Overlapping two recorders would remove it, and would need a second recorder's session per room.

A slow disk could drop packets and go on. Leaving the room instead needs no partial state, turns the mark off, and lets a healthy recorder continue.
A recorder with a full disk could refuse all rooms, but if it is the only one, nobody would get a webhook. So it waits 5 s for the others, and then fails each room once.

The messages of a gap are not copied from the room's history: they may be from a time in which the mark was off.

## Where the time goes
100 lessons of two receive about 22,000 packets and 12 MB a second, and take 0.55 to 0.62 cores. The first version met the target, so nothing was tuned. `perf` on one core:

| Work | Share |
| --- | --- |
| The SDK's receive path, with one `recvmsg` per packet and the copy into the inbox | 35% |
| Assembling, muxing (7%) and writing (6%) | 20% |
| `fsync`, 625 a second | 14% |
| Go's system monitor, which those blocking calls keep awake | 9% |
| Garbage collection | 6% |

The same 200 publishers in 5 rooms take 0.31 to 0.33 cores, so nearly half of the cost of small lessons is per room and not per packet.

## Composing
One ffmpeg graph overlays every file on a black background. Cutting the lesson into pieces per layout would decode each file from its last keyframe, which can be its first frame.
`-reinit_filter 0` keeps a change of resolution from restarting the graph. An hour with three participants, mutes and a still screen took 106 MB at 180 rows.

With ffmpeg's default of a thread per core in each filter, 27 s of a class of 40 had not finished after a minute on 26 busy cores. With one filter thread it took 38 s.

One file of invalid H.264 made ffmpeg fail for the whole lesson; invalid VP8 and Opus did not. After a failure, each file is now probed, and the graph runs again without those that have no frame.
600 files took 47 s for 6 s of video on two busy cores, which was not investigated.

The first version ended a mute at the unmute event, and so showed the last frame from before the mute until the next keyframe. The test of the composed video found that. The timeline's `resumed` line now ends it.

## Checked by hand
On a tmpfs that filled up, the backend got `disk_full` with the system's error, the files played, and recording continued 3 s after space was freed.
A recorder that was paused for 8 s saved the 6 s that waited in its socket at their right times, and named the other 2 s as a gap.
With `-every-byte`, ffmpeg decoded every complete frame of an Opus, a VP8 and an H.264 file of 3 s, cut at each byte after the first frame. The default test cuts about 70 times per file.
Chromium showed each of the four rotations upright. A simulcast camera of Chromium decoded without a warning through changes of layer, a restart and a pause of its node.
A power loss is only simulated, by keeping what each `Sync` has covered. That does not test the syncs of directories.
