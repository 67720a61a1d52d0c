# A browser waits for `failed` before it replaces a broken media flow

**Found by** the independent tester of the backend interfaces.

**Symptom.** The media flows of a page broke while its WebSocket stayed: coturn restarted, or a firewall dropped them. New flows would have worked, but media returned only after 6 to 30 s.

**Cause.** Only a resume restarted ICE. `disconnected` was merely reported to the owner, and the transport was replaced at `failed`.
The Go SDK does not have this bug, because it replaces a socket after 2 s of silence.

**Fix.** Every link restarts ICE once when its path becomes `disconnected`. It first waits for the node's next message and for the end of a pending offer.
So no offer is sent during an outage or to a stalled node, where it would time out and close the link. The first version, 910d34d, gave:

| Browser, path, fault | Before | After |
| --- | --- | --- |
| Chromium, TURN over UDP, coturn restart | 12 to 18 s | 5.9 to 6.9 s, 4 runs |
| Chromium, ICE-TCP, flows dropped | 13 to 16 s | 7.1 s, 1 run |
| Chromium, UDP becomes blocked | 13.5 s | 7.5 s, 1 run |
| Firefox, TURN over UDP, coturn restart | 9 to 15 s | 11.2 s, 1 run |
| Firefox, ICE-TCP, reset | 27 to 30 s | 30.3 s, 1 run |

It was reverted, because [it could end a live session](unanswered-ice-restart.md). It returned once nodes [kept their previous credentials](ice-restart-drops-previous-credentials.md).
They announce that as the capability `previous_credentials`, and a link to any other node makes no such restart. These runs had Chromium, a standby and a busy machine:

| Fault | Longest gap without the restart | With it |
| --- | --- | --- |
| UDP flows dropped, also while offers cross | 14.0 and 14.4 s | 5.6 to 7.8 s, 4 runs |
| All UDP blocked for 12, 20 or 35 s | At most 0.2 s more than that | The same |

**Firefox makes no such restart.** With it, media was back 6 to 10 s after the UDP flows were dropped. But the independent tester of this fix found that a restart during an outage of UDP makes the path `failed` after about 11 s,
whereas the previous path recovers by itself for about 20 s. If signaling then failed for 50 s, the session ended in 2 of 2 runs, and in 0 of 3 without the restart. A slow recovery is the lesser bug. `web/test/unit/media.test.js` tests this.

**Cost.** One more offer, and new ports, for each link whose path is `disconnected`.

**What remains.** The browser must notice the break. That takes Chromium about 5 s, so the owner has moved the room by then. Firefox over TCP stays `connected` until about `failed`.

**Options, not tried.** The owner's `degraded` could trigger the restart, but a store outage sets it too, and would restart ICE in every browser.
The SDK could watch the counters of the candidate pair, but a transport without media receives only every few seconds, so that needs timeouts measured for each browser.

**Tests.** web/test/unit/transport.test.js, whose known-issue test shows what remains.

## An ICE session without a candidate

Under the policy `relay`, the one restart could fall into an outage of the TURN server. It then gathered no candidate, so no pair could fail, and Chromium stayed `disconnected`.
My first test passed without a fix (media after 3.4 s over TCP and 1.4 s over UDP): the owner had moved the room, which gave the page new transports. With one node, TURN over TCP had no media after 30 s.

The SDK now restarts ICE every 2.5 s while there is neither a path nor a candidate. Replacing the transport would also work, but it closes the WebSocket and changes the presence each time. Only a client without any
candidate pays, with one offer per link. On a busy machine, media played 0.2 to 0.4 s after coturn's return from an outage of 5 s, 1.0 to 1.2 s after one of 8 s (14.1 s and 1.5 s before), and 0.8 to 3.8 s after one of 20 s (6.6 s and 1.1 s before).
