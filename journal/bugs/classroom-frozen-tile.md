# The classroom showed a frozen classmate without the `subscribe` grant

**Found by** the independent tester of the clients, in Chromium and Firefox.

**Symptom.** After a moderator withdrew the grant, each tile kept its last frame.

**Cause and fix.** A tile showed its video unless the track was muted or paused. It now also requires `track.subscribed`.

**Cost.** None.

**Test.** "a tile hides its video while the subscribe grant is withdrawn" in `web/test/browser/classroom.test.js`.
