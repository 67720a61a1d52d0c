# Rollback, collisions and lost messages

**Problem.** Both sides offer on one transport, any message in flight can be lost, and one missed rollback leaves a
participant stuck.

## Design

The state is a list of agreed sections and the intent. An offer is a modified copy of that list, which replaces it when the answer
arrives. A rollback drops the copy. The alternative, editing transceivers in place and undoing the edits as browsers do, was
not built: it needs an undo rule for every field. A remote offer is merged into a copy and checked before it is applied,
so a remote offer is never rolled back.

Rules that the design left open:

| Question | Decision and reason |
| --- | --- |
| How many outcomes are stored | One. A new offer proves that its sender is done with the previous one |
| Must offer ids arrive without gaps | No. The client can roll back an offer that was lost, and never resends it. A lower id is an error |
| When does the client roll back | On the crossing offer or on `collided`, whichever is first. After a resume the reply is first |
| A rejection that names no offered track | An error, since the same offer would follow forever |
| An answer that does not receive a track | Treated as a rejection of that track, for the same reason |
| May the peer repeat an SSRC | Only on the same mid. A browser cannot choose the SSRC of a transceiver that it reuses. Our own side always draws a new one |
| Memory of used SSRCs | Limited to 100,000 per transport, after which the transport is discarded |

**Wrong guess.** We expected pion's `AddTrack` to take over a downlink section as Chromium's does. It added its own section. The
case is accepted anyway and has a test with edited SDP.

## Exploration

Depth is the number of intent changes plus cuts on a path. Deliveries and resumes are unlimited, so every path runs until it
converges. There are two start states: a new transport, and a client one track below the limit.

| Depth | States | Steps | Collision rollbacks | Rejection rollbacks | Time | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 4 (default) | 17,780 | 36,168 | 1,428 | 356 | 3.5 s | 0 |
| 6 | 513,322 | 1,249,895 | 49,742 | 13,422 | 79 s | 0 |

Defects inserted on purpose, one at a time:

| Defect | Caught by exploration | Also caught by |
| --- | --- | --- |
| Skip the rollback | yes | 9 other tests |
| Drop the intent after a rollback | yes | 5 other tests |
| Check for a collision before a repeated id | yes | scripts |
| `Resend` omits the last reply | yes | scripts |
| Refuse a gap in offer ids | yes | none; the script's gap was before the first offer, and has since been moved |
| The server offers between the client's reply and offer | no: finite changes still converge | the starvation test |

## web-platform-tests

`wpt_test.go` names the file for each behavior. These cases do not apply:

| Case | Reason |
| --- | --- |
| Rollback through the wrong method, or of a remote offer; the track events that it fires | There is no rollback call, and a remote offer is answered or refused within one `Receive`. We test that a refused one has no effect |
| Transceivers that survive a rollback because of `addTrack` | There are no transceiver objects, and we never send on the peer's section |
| Rollback with only a data channel | Data channels are rejected |
| `iceGatheringState` | Candidates are fixed. We test the remote endpoint after a rollback instead |
| `restartIce()` as the offerer | Only a browser restarts ICE. We test the answerer |
| 11 additions per side | A client may send 8 tracks, so we add 8 |

`go test ./internal/rtc/negotiation -chromium /usr/bin/chromium` passed with Chromium 156.0.8078.159, at the SDP level: crossing first
offers, unpublish and republish in collisions, an ICE restart in a collision, recycling by both sides, VP9 only, and data channels.
