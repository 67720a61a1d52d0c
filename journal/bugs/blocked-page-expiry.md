# A blocked page expired after a move

[../decisions/media-presence.md](../decisions/media-presence.md) recorded that a page that a dialog blocks loses its transport in a crash or a drain, and then expires.

Such a page cannot make a new link, but it has one to the standby, on which the browser continues its connectivity checks. The standby discarded that transport 20 s after the last ping.
It now keeps a transport while packets arrive, so they count as presence once it owns the room. A drain prefers the standby for a room with such a page, even if a classmate cannot link there.
Forbidding every relocation meanwhile left whole classes without media, as an independent tester showed. The room may move to its standby, and elsewhere for more clients than it has blocked pages.

The page still sends its media to the previous owner until the dialog closes.

It still expired on a node to which it had no transport. We had taken that as unavoidable, but its earlier nodes still receive its checks.

| Option | Problem |
| --- | --- |
| A longer resume window for a page that is blocked at the move | A page that is closed meanwhile leaves late, and a dialog under 3 s old is not known |
| Refuse such moves | Failures and drains cannot be refused |
| Every replica reports such packets, also after it has stopped | Chosen. The node record already carries reports of waiting sessions, also to an owner of the previous release |

A stopped replica keeps those transports without streams, so it cannot bypass a moderation. The cost is that the transports of a stopped replica close up to 7 s later, and that a page
that is closed in this state leaves up to 6.5 s later. The limit of an hour keeps a removed client from accumulating replicas.
The page expires if both of its nodes exit, as in a rolling restart. Its browser then sends nothing to any running process, exactly as a closed page does, so no rule can keep one and expire the other.

Tests: `linger_test.go`, `TestMediaOnlySessionIsReportedToItsOwner`, `TestBlockedPageKeepsItsSessionOnThePromotedStandby` and `TestDrainPrefersTheStandbyForARoomWithABlockedPage`.
In Chromium, a page that had been blocked for 25 s kept its session through a restart of its owner, and through a crash (one run each, with a resume window of 5 s).
With that window, a blocked page whose room an operator moved twice expired before the change, and now kept its session for the 45 s of the run.
`TestKnownIssueBlockedPageExpiresOnceItsNodesHaveStopped` shows the case that remains open.
