# A user's mute was lost

**Found by** the independent tester of the browser SDK.

**Symptom.** The tutor heard a microphone that the user had muted: during a change of device, with the option `muted` in a lobby and then a reload,
or with a full `sessionStorage` and then a reload.

**Cause.** A `LocalTrack` read the saved mute only in its constructor, and its publish saved that outdated default as a choice. The option was not saved.
A missing key counted as unmuted, although the storage may have refused it.

**Options.** Reading the saved mute again at every publish would override a later explicit choice, and couple independent sessions in one page.
Muting every track of a kind would break applications with two cameras.

**Fix.** A join or publish applies a mute that is newer than the track's own state. A mute also covers a track of its kind whose publish is pending, and every one
if the muted track is already unpublished. A track with the option `muted` yields only in the last case. `muted: true` is saved at once; the first version saved `false` too,
and the tester of this fix showed that a microphone test then erased a mute. The first read reserves the key, a full storage counts as a blocked one, and a refused write is repeated at `pagehide`.

**Cost.** An application that mutes the old device while it publishes the new one gets both muted, with `localTrackUpdated`, unless it passes `muted: false`.

**Test.** web/test/unit/publications.test.js.
