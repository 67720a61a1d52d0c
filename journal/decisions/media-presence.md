# Media is presence

## Problem
An open `confirm()` dialog stops a page's pings but not its media. The tutor was shown as `reconnecting` after 4 s and removed after 36 s, while still being heard.

## Options
1. **Ping from a worker.** It helps only the browser SDK, and needs the socket in the worker.
2. **Let the owner poll the engine.** It needs a lock or a task for each room and tick.
3. **The engine reports an authenticated packet, at most twice a second for each transport.** Chosen; the others were not built. The report waits for the room's
   next tick, so it wakes no goroutine. Connectivity checks and RTCP count too, so a muted listener stays.

A report restarts the resume window. The participant is shown as `connected` only if packets arrived at least 2 s after its last signaling message. Without that
margin, the last packets of a client that vanished would delay `reconnecting` by 7 s.

Rebalancing skipped rooms with a `reconnecting` participant, and would have moved this one away from a page that cannot follow. Such sessions now count as
reconnecting for that purpose. A crash or a drain still ends their transport, and the resume window then runs.
