# Five ways around moderation

Each was found by using the release as a backend would. None of the rejected options was built.

## A token from a fast clock survived its removal
A removal revoked the tokens whose `iat` was not after the node's time. With the backend 30 s ahead, the token in use was still "new".

1. **Revoke up to the allowed skew of 5 minutes.** A synchronized backend could not readmit the student for that long.
2. **Store the session's `iat`, and revoke up to it.** The first idea. It misses a token whose session was replaced or had left before the command.
3. **Also keep the `iat` of an ended session while it is in the future.** Chosen. It stores a 16-byte digest of the identity, because 1,024 names of
   256 bytes exceed the 195 kB that the largest commit had to spare.

A token that the room has never seen is still judged by the node's clock.

## The microphone came back as `screen_audio`
1. **Apply the rule to tokens too.** It would break tokens that allow a screen but no camera.
2. **Withdraw the screen kind only if the identity had the device kind.** The same `PUT`, sent twice, would grant it again.
3. **Reject such a command.** The student would stay audible while the moderator reads the error.
4. **In a command, `audio` covers `screen_audio` and `video` covers `screen`.** Chosen. The stored event lists the resulting kinds, so older nodes and SDKs
   enforce the same. The cost: the admin API cannot grant `screen` without `video`.

## A widened grant reached the next day's lesson
Intersecting with every later token would take the microphone away at a reload. Comparing only `iat` misses tokens that were signed in advance for the whole
week. Added grants therefore apply to tokens that are neither newer than the command nor longer-lived than the session's. If an older node erases the two fields,
the range falls back to the tokens from before the identity's last command.

## 1,000 restrictions protected everyone else
Evicting the oldest restriction would lift a confirmed ban, and exempting present participants alone leaves the snapshot unbounded. A join now reserves its entry:
at 1,200 present or restricted identities, new ones get `room_full`.

## A retried ban undid a later unban
The unban left nothing to remember, so the room was deleted with its idempotency keys. A key now keeps the room stored for 48 hours. A mute's key keeps it for one
hour, because most lessons have a mute and a mute ends with its room anyway.
