# Joining again after an expiry

## Problem

A browser that was frozen for 45 s, as a locked phone is, ended with `session_expired`. Every application had to create a new session, tracks and elements.

## Who may join again

A new token passes every check that is based on `iat`, and a join replaces the identity's session. A plain retry therefore has two faults, although the resume's own error covers
a removal or replacement *before* the expiry:

- The student has moved to a laptop after the phone's session expired. The phone wakes up and ends the laptop's session.
- A moderator removes the absent student, or closes the room. The phone's new token is issued after that.

| Option | Result |
| --- | --- |
| Leave both to the backend's token endpoint | It would have to mirror the room from webhooks, which lag |
| Try the old token first | It has usually expired, and it would still replace the laptop |
| Name the previous session's secret | The room forgets ended sessions after minutes |
| **Send the previous token's `iat`** | Nothing new is stored. A client that lies gains only what its valid new token allows anyway |

`session_not_found` also starts a rejoin, because a phone that is locked for minutes gets that. `store_lost` does not, because the bans are lost too, and `session_too_old` is a limit that the operator has set.

## Changes during the gap

The next driver exists at once, and queues inputs until the token arrives, so a mute or a publish in the gap is the same as one that follows a join. The join describes the tracks as they are once
every pending change has failed, so a pending unmute stays muted. Pending changes are not repeated: a message could be delivered twice.
