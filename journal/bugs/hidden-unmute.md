# A queued unmute was shown as muted

**Found by** the independent tester of the clients.

**Symptom.** After a moderator's mute, a student clicked the microphone button twice during an outage. The page showed "muted" throughout, and the microphone went live when the outage ended.

**Cause.** `LocalTrack.muted` stayed true until the `unmuted` event, so a button that toggles it sent a second unmute.

**Fix.** `muted` is false from the call, as after the user's own mute. The track is still not sent before the event. A rejection or another mute by a moderator restores it, with `localTrackUpdated`.

**Cost.** A page shows the microphone as on while the unmute waits.

**Test.** web/test/unit/publications.test.js.
