# A browser waits for `failed` before it replaces a broken media flow

**Found by** the independent tester of the backend interfaces.

**Symptom.** The media flows of a page broke while its WebSocket stayed: coturn restarted, or a firewall dropped them. New flows would have worked, but media returned only after 6 to 30 s.

**Cause.** Only a resume restarted ICE. `disconnected` was merely reported to the owner, and the transport was replaced at `failed`.
The Go SDK does not have this bug, because it replaces a socket after 2 s of silence.

**Attempt.** With 910d34d, every link restarted ICE once when its path became `disconnected`. It first waited for the node's next message and for the end of a pending offer.
So no offer was sent during an outage or to a stalled node, where it would time out and close the link.

| Browser, path, fault | Before | After |
| --- | --- | --- |
| Chromium, TURN over UDP, coturn restart | 12 to 18 s | 5.9 to 6.9 s, 4 runs |
| Chromium, ICE-TCP, flows dropped | 13 to 16 s | 7.1 s, 1 run |
| Chromium, UDP becomes blocked | 13.5 s | 7.5 s, 1 run |
| Firefox, TURN over UDP, coturn restart | 9 to 15 s | 11.2 s, 1 run |
| Firefox, ICE-TCP, reset | 27 to 30 s | 30.3 s, 1 run |

It was reverted, because [it could end a live session](bug-unanswered-ice-restart.md), which is worse than a slow recovery. It can return once a node keeps answering checks for its previous credentials.
It also depended on the browser to notice. That takes Chromium about 5 s, so the owner has moved the room by then. Firefox was not helped: over TCP its page stays `connected` until about `failed`.

**Options, not tried.** The owner's `degraded` could trigger the restart, but a store outage sets it too, and would restart ICE in every browser.
The SDK could watch the counters of the candidate pair, but a transport without media receives only every few seconds, so that needs timeouts measured for each browser.

**Tests.** web/test/unit/transport.test.js, whose known-issue test shows that the SDK keeps a disconnected transport.
