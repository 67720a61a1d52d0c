# A mute during the next Join could crash a Go process

**Found by** the independent tester of the Go SDK's fixes. It was a regression of the fix for [a mute of a track in no session](mute-of-a-track-in-no-session.md).

**Symptom.** A mute through an ended session, repeated during the next `Join`, ended the process with `concurrent map read and map write` within 300 joins. A mute concurrent with the next session's `Publish` could silence a track that the roster showed as unmuted.

**Cause.** `Join` added its tracks without the session's mutex, although the track already exposed the session to forwarded mutes. The check that a track had no session was also not atomic with the store of its mute.

**Fix.** `Join` holds the session's mutex to add or release a track. A mutex of the track orders the check and the store with `addTrack`. If the session releases the track before a forwarded mute arrives, the mute follows the track.

**Cost.** One mutex for each track, which no packet takes.

**Tests.** `TestMuteIsSafeWhileJoinAddsTheTrack`, under the race detector. `TestPublishAnnouncesAConcurrentMute` and `TestMuteFollowsAConcurrentPublish` force both orders of the race with `Publish`: each holds the track's mutex in place of one side, while the other side runs.
