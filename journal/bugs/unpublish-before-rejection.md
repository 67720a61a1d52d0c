# A Go track was unusable after an `Unpublish` that preceded its rejection

**Found by** the independent tester of the clients, from the code.

**Symptom.** After `Publish`, `Unpublish` and the rejection of the publish, the next `Publish` failed with "has been published before", although a rejected track can be published again.

**Cause.** The rejection looked for the track in the session's map, from which `Unpublish` had removed it.

**Fix.** It finds the track by its id, and releases it if this session has claimed it. A mute between the `Unpublish` and the rejection stays in force.
The browser SDK is unchanged: it documents that a track is published once, and refuses this one with `track_exists` and the advice to create another.

**Cost.** None.

**Test.** `TestTrackThatWasUnpublishedBeforeItsRejectionCanBePublishedAgain`.
