# The welcome of a second join skips events

**Found by** the independent tester of recorded histories, who read it in the code.

**Symptom.** A client joined through a load balancer and also at the owner's own URL. The first connection broke just after its `welcome`, someone muted, and the delayed second `hello` arrived.
The next event ended the session with "broke the protocol".

**Cause.** The client keeps a later `hello` at the owner pending, because it may displace the first connection. The owner answers a join with its current roster and no replay.
The client already had a roster and kept it, so it lacked the events in between.

**Options.** Taking the new roster would hide those events from the application. The owner cannot replay them, because a join does not tell what the client has applied.

**Fix.** Both SDKs close a connection whose join is welcomed at a sequence beyond their roster, and resume. That also works with the nodes of a57428b.

**Cost.** One more connection and transport in that case.

**Tests.** `TestSecondJoinWelcomeAtALaterSequenceLeadsToAResume`, and its twin in `web/test/unit/client.test.js`.
