# Stopping, muting and closed objects in the browser SDK

**Problem.** Trials in Chromium found faults of three kinds.

| Kind | Observed |
| --- | --- |
| The SDK assumed that only it closes browser objects | A suspend of 5 s ended the session with `browser_error`. A stopped source stayed published |
| A user's decision waited for the network | `leave` in an outage kept playing and never resolved. StrictMode's join, leave, join ended the second session in 14 of 60 tries |
| A privacy choice was saved at exit | After a tab crash or duplication, the classroom rejoined unmuted |

## Closed objects

| Option | Verdict |
| --- | --- |
| Listen for `signalingstatechange` and `ended` | A suspend fires the first, but `RTCPeerConnection.close` and `MediaStreamTrack.stop` fire nothing. Not built |
| Replace `source.stop` with a wrapper | It changes an object that the application owns. Not built |
| Read both states before every step of the state machine | Built. A step follows every heartbeat, so it needs no timer, and a resume never asks to keep a closed transport |

An exception of a peer connection now fails its transport instead of the session. A constructor that always throws would then cause a tight loop of resumes, so such failures
are reported at most once a second. The two permanent causes that we know, no WebRTC and an invalid `iceTransportPolicy`, are refused by `join`.

## Stopping

The session that the application sees ends separately from its driver. One `AbortController` marks the moment: it stops sending, empties the room view, and rejects the join and all later changes.

The first version aborted the driver at the 3 s timeout of `leave`, and at a join's timeout. That left a silent participant until its expiry. The driver now goes on until it has delivered the leave, for at most 30 s.

The end of a session emits `participantLeft` and `trackUnpublished`, so that ordinary listeners clean up the page. It does not emit `localTrackUnpublished`: applications stop a source there, and may need it for their next session.

An unmute could enable the source only once it is saved. During an outage, a toggle button would then send a second unmute where the user meant to mute again. It therefore enables the source at once, and a rejection restores it unless a later choice exists.

## The saved mute

| Option | Verdict |
| --- | --- |
| Fix the example, and document it | Every other application keeps the fault. Not built |
| The node carries the mute into the replacing session | It is lost once the session has expired, and the page captures before it knows. Not built |
| `localStorage`, by room and identity | It covers a new tab too. But it needs the token before the track, grows without bound, and misses a breakout room. Not built |
| `sessionStorage`, by kind, read by the `LocalTrack` constructor | Built. `track.muted` is right before the first render. It also keeps the mute through a change of microphone |

The cost: an application that turns a camera on by publishing a new track must now pass `muted: false`. A newly opened tab knows nothing of another tab's mute.

## Remote tracks after a move

A `MediaStreamTrack` that outlives its transport needs an `AudioContext` for each audio track, and for video a copy of each frame. We exposed the current track and emit `trackUpdated` instead.
An unsubscription also disables that track, because a Web Audio graph would otherwise play on until the node stops sending.

## Tests

`stopping.test.js` compares 38 pairs of a state and a stop with a model. All 7 states fail with the previous SDK. The suspend is imitated by closing the page's peer connections: the headless shell was not given a system suspend.
