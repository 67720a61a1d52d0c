# The browser SDK lost a pause that preceded its track's event

**Found by** the independent tester of the clients, from the code. Only a unit test has shown it.

**Symptom.** `track.paused` stayed false for a video that the node did not send.

**Cause.** The SDK applied the list of paused tracks only to those that it knew. The list comes from the active link, and events come from the owner's, so either can be first.

**Fix.** The view keeps the last list and applies it to each new track. The Go SDK passes the whole list to the application, and was not affected.

**Cost.** None.

**Test.** "a track follows the last pause before its event" in `web/test/unit/room-view.test.js`.
