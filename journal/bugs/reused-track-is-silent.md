# A track that the next session reused appeared unmuted, and was not sent

**Found by** the independent tester of the clients.

**Symptom.** A moderator muted a microphone. The user unmuted, and the page left before the outcome and joined another room with the same `LocalTrack`. `track.muted` was false, and nobody heard it.

**Cause.** The track waited for the end of the moderator's mute, which only the first session could report. That session had already dropped its tracks.

| Option | Problem |
| --- | --- |
| Refuse a track that another session has published | Pages that reuse one work today |
| End the moderator's mute at the unmute's outcome | That can follow the next join |
| End it when a session adds a track that appears unmuted | Chosen. That session's room reports its own moderator's mute, as for a new track |

**Fix.** One line in `addTrack` of the browser SDK. The Go SDK refuses a track that was published before.

The independent tester of that fix found a twin: an unmute through the next session before its `join` resolved, and left the track muted. It now counts as a requested unmute too, and has its own test.

**Cost.** None is known.

**Test.** "the next session sends a track that a moderator had muted only if it appears unmuted" in `web/test/unit/publications.test.js`, which failed without the fix.
