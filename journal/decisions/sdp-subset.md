# Which SDP the server writes

**Problem.** Chromium and an unmodified pion `PeerConnection` must accept our SDP, the server must end up as the DTLS
server, and a takeover negotiates up to 80 sections with each of 800 clients at once.

## The DTLS role when the server offers first

| Option | Result |
| --- | --- |
| Offer `actpass`, as JSEP says | Not run. In pion v4.2.29 (`CreateAnswer`, `DTLSTransport.role`) the answerer of an ICE-lite offer becomes the DTLS server, so both sides would wait |
| Let the server be a DTLS client too | Not built: a second handshake path for one client library |
| Offer `passive`, require `active` in the answer | `TestPionAnswersFirst` fails: pion writes `passive` in that answer too |
| **Offer `passive`, ignore the answer's role** | Chosen. Chromium 156 answers `active`. By its source, pion takes the inverse of an explicit remote role, whatever it wrote |

These tests stop at the SDP, so they do not show pion's handshake after a server's first offer.

## Other choices

- At first there were no header extensions and no [RTX](uplink-rtx.md). Every stream has an `a=ssrc`, and both clients accept that. It also avoids Chromium's
  extension id conflicts after a rollback. Simulcast declares no SSRC, so such a track is rejected.
- Connection, ICE and DTLS attributes appear once, at the session level. `a=setup` is repeated in the BUNDLE tag's section,
  because pion reads it only from sections.
- The stream id in `a=msid` was the track id too, since a browser keeps the old track object on a reused section. It is now the
  [synchronization group](audio-video-sync.md).
- The only remote text that is written back is a mid (a token of at most 32 bytes) and a kind and protocol from pion/sdp's
  fixed lists. `FuzzParse` checks that parsing what we write returns the same model.
- A section that we cannot use gets port 0 in an ordinary answer. A `rejected` reply would need a rollback, which pion lacks.

## Cost

`go test -run '^$' -bench . -benchtime 300ms -count 3`, on 2 shared AMD EPYC cores; ranges of 3 runs.

| Sections | Offer bytes | Marshal | Parse | All server work for a new transport |
| --- | --- | --- | --- | --- |
| 80 | 15,090 | 31 to 32 µs | 196 to 202 µs | 0.25 to 0.32 ms, 189 KB allocated |
| 800 | 151,070 | 249 to 297 µs | 2.1 to 2.3 ms | 2.7 to 3.2 ms, 1.6 MB allocated |

The cost is linear. 800 clients with 80 sections each come to about 0.25 CPU-seconds, and most rooms are far smaller, so we
kept pion/sdp and did not try a parser of our own. Parsing is where a gain would be.

Header extensions later made each section about 60% longer, and pion/sdp allocated 81 MB for 269 joins. `syntax.go` replaces it: it keeps only the attributes that we
read, as substrings, in one slice. We did not time that change by itself.

**Open limit.** Chromium's offer was measured at 202 KB for 80 sections. By extrapolation it exceeds the 1 MiB message limit near
400 sections, below the 800 that a full room allows.

## GStreamer, aiortc and pion
Each of these was found by running the stack against a node (`tests/clients`).

| Failure | Options | Choice |
| --- | --- | --- |
| GStreamer 1.22 and aiortc 1.4 have no AES-GCM | An `srtp.Context` for such peers; a second stateless cipher | The cipher, tested against pion's. A context estimates the rollover counter itself, which the session must control |
| GStreamer needs `a=setup` in every section | | Written everywhere, 17 bytes a section |
| aiortc refuses an offer with `a=setup:passive`. This appeared only after the cipher was added | Always `actpass`, which would make pion a DTLS server; `actpass` once the roles are fixed | The second. aiortc must therefore make the first offer |
| pion stops a receiver for good at a second `inactive` offer | Reject and recycle idle sections, which costs a browser a new transceiver each time; offer them as `recvonly` | `recvonly`. The client answers `inactive` as before |

The DTLS certificate expired after a month. Renewing it would need a timer and a certificate per room, because a transport's fingerprint must not change. It now lasts 20 years.
