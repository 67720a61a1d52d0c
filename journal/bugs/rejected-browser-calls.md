# Rejected calls had effects in the browser SDK

**Found by** the independent tester of the browser SDK, and a review of the differences between the SDKs.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `publish(mediaStreamTrack)`, no change settled and `leave` told no node | The object was stored before the call threw. Polling it then threw at the start of every step, before the next timer was set | Every method checks the class of its track first. A failed poll is a warning, and the step runs |
| `setSubscribed(participant, false)` ended the session | The node refused a request without a track id | The same check |
| One URL that the `WebSocket` constructor refuses ended a session | Any exception of an effect aborted it | The dial fails, with one warning. Only a join without any usable URL ends |
| A session that was left silenced the next session's microphone 3 s later | It undid its pending unmute when it ended, on a source that it had released | It never does so on a source that another session has added since |
| A rejected unmute undid a saved one, and a rejected publish used up its track | Twins of the Go SDK's bugs | The rejection restores the last saved state |

**Cost.** A track must come from the same copy of the SDK as its session.

**Tests.** web/test/unit/publications.test.js and sockets.test.js.
