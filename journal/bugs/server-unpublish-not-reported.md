# A track that the server had unpublished stayed published in the SDKs

**Found by** the independent tester of the clients, from the code of the browser SDK. The Go SDK had the same gap.

**Symptom.** The server rejected a track's offer while the connection failed, and [unpublished the track](../decisions/rejected-tracks.md) 3 s later. The application got the room's event, but no `localTrackUnpublished` or `OnTrackRejected`.

**Cause.** Both SDKs ended the track only on the reply to the offer, and ignored that reply for a track that the roster no longer had.

**Fix.** An `unpublished` event with a reason also ends the local track. The Go SDK skips that while its own unpublish is pending, so that it reports a rejection once.

**Cost.** None.

**Tests.** `TestTrackThatTheServerUnpublishedIsReportedUnlessAnUnpublishIsPending`, and "a track that the server has unpublished is removed, although no reply has rejected it" in `web/test/unit/client.test.js`.
