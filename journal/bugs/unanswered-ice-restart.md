# An unanswered ICE restart ended a live session

**Found by** the independent tester of the browser's ICE restart. It was a regression of 910d34d.

**Symptom.** A media outage of 5 to 8 s made the SDK offer an ICE restart. Before it applied the answer, its WebSocket failed or its page was blocked for 50 s. The path worked again, but the page was never heard.
Without a standby the session expired, in 5 of 5 runs. With the SDK before that commit it was heard throughout.

**Cause.** The node replaced its ICE credentials when the offer arrived, and then dropped the browser's checks, which use the old ones until the answer is applied.

**Fix.** 910d34d was reverted first. A node now [answers checks for its previous credentials](ice-restart-drops-previous-credentials.md), and the SDK [restarts a disconnected path](broken-media-flow.md) only at a node that says so.
With the answer lost and no signaling for 50 s, and with a page blocked for 50 s, the session stayed and was heard from the end of the media outage on, in one run each.

**Cost.** At a node of a57428b a broken flow still recovers slowly, and the unanswered restart of a resume can still end a session.

**Tests.** `TestICERestartAnswersChecksWithPreviousCredentials`. A test of web/test/unit/transport.test.js fails if a disconnected path restarts ICE at a node without the capability.
