# The Go SDK's local state outlived its cause

**Found by** the independent testers of the Go SDK and of public bug reports, and a review of the differences between the SDKs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `OnPacket` got nothing of a subscribed track, after a restored grant or a reused track id | A saved unsubscribe dropped packets until the next `SetSubscribed` | It drops them until it has an outcome and the roster has the subscription |
| Video was undecodable after a quick unsubscribe and subscribe | Both were in one commit, so the node kept the downlink, while the SDK had dropped packets | After it drops video, the SDK requests a keyframe and waits for it. This also covers the packets of a lagging replica that the roster refuses |
| `OnPacket` ran after `Done` | Nothing waited for the media goroutines | `Done` does. `Leave` does not, so a callback may still call it |
| A rejected unmute left the track sending, and a rejected publish used up its track | Neither was undone | The last effective mute is restored, and the track is released. A rejected mute stays, as in the browser |
| `Wait` returned a context error for a saved change | `select` chooses at random | The outcome has priority, in `Leave` too |
| `Leave` with an ended context told no node | It closed the session | The leave continues for up to 30 s |

Clearing the filter at the unsubscribe's outcome, as first proposed, would deliver the packets that are still in flight.

**Cost.** A subscribe takes effect when it is saved. After `Leave` has returned a context error, callbacks continue until `Done`.

**Tests.** client/localstate_test.go and client/call_test.go.
