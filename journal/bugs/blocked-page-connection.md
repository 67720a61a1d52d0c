# A page that was blocked for 3 s lost its WebSocket

**Found by** the independent tester of the browser SDK.

**Symptom.** After a dialog or a long task, the page had to resume and restart ICE, although its media had never stopped.

**Cause.** Pings come from the page's main thread, and the owner closed every connection after 3 s without a message.

**Options.** A socket in a worker helps only a new browser SDK, and needs a content security policy that allows it. WebSocket ping frames would add a second liveness mechanism. Neither was built.

**Fix.** The owner keeps a silent connection while [media shows that the client is present](../decisions/media-presence.md). Presence, expiry and handovers treat the session as one without a connection meanwhile, as before.

**Cost.** A dead connection of a client with working media stays open until the client resumes or its queue overflows. A page without any media still loses its connection, and a standby closes its own after 10 s.

**Tests.** `TestBlockedPageKeepsItsConnectionWhileItsMediaArrives` and web/test/browser/presence.test.js. `TestKnownIssueBlockedPageWithoutMediaLosesItsConnection` shows [what remains](blocked-page-without-media.md).
