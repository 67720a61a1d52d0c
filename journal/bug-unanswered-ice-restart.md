# An unanswered ICE restart ended a live session

**Found by** the independent tester of the browser's ICE restart. It was a regression of 910d34d.

**Symptom.** A media outage of 5 to 8 s made the SDK offer an ICE restart. Before it applied the answer, its WebSocket failed or its page was blocked for 50 s. The path worked again, but the page was never heard.
Without a standby the session expired, in 5 of 5 runs. With the SDK before that commit it was heard throughout.

**Cause.** The node replaces its ICE credentials when the offer arrives, and then drops the browser's checks, which use the old ones until the answer is applied.

**Fix.** 910d34d is reverted. The cost is that [a broken media flow recovers slowly](bug-broken-media-flow.md) again.

**Not tried.** The node could answer checks for its previous credentials until one arrives with the new ones. [The restart of a resume](bug-ice-restart-drops-previous-credentials.md) has the same window of one round trip.

**Test.** The known-issue test of web/test/unit/transport.test.js fails if a disconnected path restarts ICE.
