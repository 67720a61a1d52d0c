# The final audit of a long run

## Problem

An hour of `churn` (1,600 participants at a time, 10,080 rooms in all, 8 cores) gave no report. The audit ran for over 10 minutes, a store dial timed
out, and the error discarded every measurement. No log of that audit was kept, so the cause below comes from a smaller reproduction.

## Cause

Each room's observer stayed until the run ended. The limit of 16 concurrent audits bounded the joins in progress, but not the sessions, so the audit built up
one session per room that had ever existed: six times the population that `churn` is sized for. Once the CPU is saturated, heartbeats are late, every
observer dials again, and those dials take the remaining CPU.

The reproduction has 2,000 rooms of one participant without media, 5 present at a time, on 2 nodes, 1 store member and 1 worker. Its 2 cores were shared
with other work (load average 9 to 27), so the wall times say little. Each version ran once.

| During the audit | Observers stay | Observers leave |
| --- | --- | --- |
| Result | Aborted after 110 s, with 1,594 observers joined | 83 s, 0 violations |
| The worker's descriptors | 18,171 and rising | at most 73 |
| The worker's memory | 983 MiB and rising | at most 132 MiB |
| A node's descriptors | up to 4,039 | at most 77 |
| A node's memory | up to 318 MiB | at most 97 MiB |

The figures are from samples every 3 to 4 s, which cover the first 62 s of the second run. The collapse began at about 900 observers. A goroutine dump of the worker had 17,825 pending
WebSocket dials and 17,657 runnable goroutines. The store timeout itself was not reproduced; a starved worker would explain it.

Wrong guesses: a store connection per room (there is one per worker), fixed waits (there are none), refusal by admission (an observer has a load of 2), and
quadratic work in the checker or the report. `load check` takes 1.3 CPU-s and 43 MiB for those 2,000 rooms, and 4.9 CPU-s and 81 MiB for five copies of them.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| No observer in an ended room | Weaker: the join also shows that a released or deleted room can be claimed, and without store access it is the only audit |
| Audit a sample of the rooms | Weaker |
| Audit each room when it ends | Adds load to the measured phase, and misses a loss in a later fault |
| Close the observer's sockets | The node keeps each session for the resume window |
| The observer leaves after the store is read | Chosen: the same checks, with one more commit per room |

## A failure after the measured phase

The report is now printed in any case, with the errors in `failures`, and the history is kept. The checker treats a room without an audit like one in a run
without store access, and still returns an error, so that a saved history cannot pass later. It ignores that room's observer, whose interrupted join would
be a false violation. A history without its quiet period is not checked at all, because most checks take their deadlines from it.

## The trend in the summary

It showed five single samples. One node's memory varied between 151 and 297 MiB in that hour, with 36 MiB live, so single samples could
hide a leak or suggest one. It now shows the mean and the peak of each sixth.

## The code against the RFCs and its libraries

A model that did not write the code compared it with these texts.

| Source | Sections read |
| --- | --- |
| STUN, ICE, TURN | RFC 5389 (7.3, 10.1.2, 15.4), 8445 (7.3, 8.2), 7675 (5), 6544 (4.2, 10.1), 4571 (2), 7983 (7), 7065 (3.1) |
| SRTP, DTLS | RFC 3711 (3.3.1 to 3.4, part of 9.2), 7714 (8.1, 8.4, 9.1, 9.4, 11, 14.2), 5764 (4.4, 5.2), 6347 (4.1.2.6, part of 4.2.2) |
| RTP | RFC 3550 (6.1, A.3, A.8), 4585 (3.1, 6.2.1, part of 4.2), 5104 (4.3.1.2), 5761 (4), 8285 (4.2), 7741 (4.2), 7587 (4.1) |
| SDP | RFC 3264 (8); a copy of BUNDLE without its RFC number (5 to 7.3.1); draft-uberti-rtcweb-rfc8829bis-05 for RFC 9429 (profiles, subsequent offers and answers, verification) |
| WebSocket | RFC 6455 (5.5.1, 8.1), 7692 (7.2.2) |
| Source | etcd's error codes, request limits and watch replies; pion's STUN and RTP decoders and DTLS certificate checks; the frame reader and extension negotiation of gobwas/ws; libwebrtc's VP8 reference finder; excerpts of its frame buffer and of NSS |

RFC 8489, 8656 and 8866 were not in the archive used. RFC 4588 does not apply without RTX. Transport-wide feedback was not compared with its draft.

| Fixed | Who reaches it |
| --- | --- |
| etcd's "too many requests" ended a call, as if every member would return it. It means that this one member has over 5,000 entries to apply | A node that prefers or probes a member that is catching up. Tested with a model of the members |
| Consent expired after 6 s, which is one check interval of RFC 7675 | Firefox, after one lost check, while it sends no media or RTCP |
| SRTCP replay windows covered 64 sender SSRCs | Firefox with more sections than that |
| A TURN URL with port 0 or above 65535 was accepted | A mistake in the configuration |
| Payload types 64 to 95 were accepted, whose packets with the marker bit are classified as RTCP | No known client |

A Firefox 153 listener ran for 120 s, before the consent fix, with every second check dropped. Its checks were 4.4 to 6.0 s apart, and none was repeated.
Two new sections added two RTCP sender SSRCs. We expected gaps in its audio and saw none, because its RTCP, about every 50 ms, renewed consent.
Ten further ICE usernames, presumably standbys, each ended one check after a lost one. Both SDKs applied the standby's setup timeout of 5 s, counted from its dial,
to a later `disconnected` too. They now wait 7 s for it to recover. Waiting for `failed` would keep a dead standby for up to 30 s. The Firefox run was not repeated.

Other wrong guesses: pion does discard attributes after `MESSAGE-INTEGRITY`, and libwebrtc's source accepts a keyframe whose `PictureID` appears to go backward.
Repeating DTLS records unchanged would stall NSS only if a flight had two datagrams; the server's largest has 773 bytes of 1,200.
No mismatch was found in index estimation, nonces, key derivation, or sequence and timestamp wrap.

The deviations that remain are in docs/media.md. The WebSocket server also accepts binary messages, and answers invalid UTF-8 with `invalid_message` instead of status 1007.
