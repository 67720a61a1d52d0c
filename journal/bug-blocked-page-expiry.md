# A blocked page expired after a move

[media-presence.md](media-presence.md) recorded that a page that a dialog blocks loses its transport in a crash or a drain, and then expires.

Such a page cannot make a new link, but it has one to the standby, on which the browser continues its connectivity checks. The standby discarded that transport 20 s after the last ping.
It now keeps a transport while packets arrive, so they count as presence once it owns the room. A drain prefers the standby for a room with such a page, even if a classmate cannot link there.
Forbidding every relocation meanwhile left whole classes without media, as an independent tester showed. The room may move to its standby, and elsewhere for more clients than it has blocked pages.

The page still sends its media to the previous owner until the dialog closes. It expires if the room moves to a node to which it has no transport, because no node can then tell it from a closed page.

Tests: `TestBlockedPageKeepsItsSessionOnThePromotedStandby` and `TestDrainPrefersTheStandbyForARoomWithABlockedPage`.
In Chromium, a page that had been blocked for 25 s kept its session through a restart of its owner, and through a crash (one run each, with a resume window of 5 s).
