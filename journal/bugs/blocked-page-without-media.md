# A blocked page without media loses its WebSocket (open)

**Found by** the developer who fixed [the same for pages with media](blocked-page-connection.md), from the code.

**Symptom.** A page that has no connected transport is blocked for 3 s. The owner closes its WebSocket, and the page resumes when it runs again. Nothing is lost within the resume window.

**Cause.** Pings come from the page's main thread. Without media packets, the owner has no other sign of the page.

**Options.** None was built. A browser answers WebSocket ping frames outside the page, but so can a proxy, so a pong cannot count as presence. It would only save the redial,
at the price of a second liveness mechanism. A longer timeout would delay the detection of every dead connection.

**Test.** `TestKnownIssueBlockedPageWithoutMediaLosesItsConnection`.
