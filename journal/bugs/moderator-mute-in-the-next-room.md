# A moderator's mute ended in the next room

**Symptom.** A moderator muted a student's microphone and camera. She left, and joined a breakout room with new tracks of the same sources. Both went live without a click.

**Cause.** A node's restriction belongs to one room. The browser SDK saved only the user's own mute, and kept a moderator's as a flag of the `LocalTrack`, whose source stayed enabled.

**Browser.** A moderator's mute now does what the user's does: it disables the source and is saved for the tab. That deleted the second meaning of `LocalTrack.muted` and its two sets.
A flag remains in the session, because a track must not be sent until the node has saved the unmute. One order needs care: a publish that the node mutes can be followed by an unmute
that it accepts, so an unmute that is pending at the mute enables the source again when it is saved.

**Go.** The SDK has no object for a source, and the user's own mute never reached a new track either.

| Option | Result |
| --- | --- |
| Remember the mute for the identity, in the process | One process runs many sessions of one identity, such as a recorder's. A mute in one room would silence all later ones |
| Let a `LocalTrack` be published again | Its id would name two tracks, and late requests of the first session would reach the second |
| **`LocalTrack.Clone`** | The application names the source. The clone reads the original's mute again at its publish, so a mute between the two calls holds |

A Go program that calls `NewLocalTrack` for the next room still starts unmuted, as it does after its user's mute.

**What remains.** A mute that is saved while the page is offline, and that it never receives because the user leaves, stays in its room.
