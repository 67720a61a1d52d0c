# An unmute of a session that was left erased a later mute

**Found by** the independent tester of the clients.

**Symptom.** A user unmuted, and the page left and joined the next room with `new LocalTrack(source, { muted: true })` before that unmute had its outcome. After a reload the microphone was heard. With the unmute awaited, it stayed muted.

**Cause.** An unmute is saved in `sessionStorage` at its outcome, unless a later `setMuted` has muted that kind. The option `muted` also saves a mute, and so does the publish of a disabled source, but neither counted.

| Option | Problem |
| --- | --- |
| Let the option count as a `setMuted` | It would also mute a second microphone that was created earlier, and it misses the disabled source |
| Count the saved mutes of each kind, and save an unmute only if there was none since | Chosen |

**Fix.** `getSavedMuteCount` in the browser SDK. The Go SDK saves no mute across a restart.

**Cost.** If a muted track of that kind is published and removed during one unmute, the next track starts muted.

**Tests.** "an unmute that is saved after leave keeps a later mute by ..." in `web/test/unit/publications.test.js`. Both failed without the fix.
