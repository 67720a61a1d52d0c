# Breakout groups as one map in the roster

## Problem

A tutor splits a class into groups several times a lesson. With one room per group, every student left and joined: about 1 s to a camera and 2 s to a screen,
and a moderator's mute and the recorder stayed behind. A muted child's microphone went live.

## Decision

`RoomInfo.Groups` maps an identity to a group, and one event changes any number of entries. `Roster.Subscriptions` is the subscriber's choice and the groups together.
The media engine did not change: it forwards, repairs and hedges only for the downlinks of its table, on both replicas.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the group is stored | In a map of the room | A field of the participant ends with its session, so a leave and a join would escape into the main group. It also cannot assign a student who is late |
| Addressing all | The reserved group `*`, which is heard everywhere and hears `main` | A flag beside the group doubles every rule and API. Hearing all groups at once is noise, and a tutor of 40 would decode 80 streams |
| Who assigns others | Only the backend | A participant's request has no confirmation. Its acknowledgement would not exclude a standby that lags, activates during a store outage and keeps the old groups. The admin API already has confirmation, preconditions and idempotency keys |
| The tutor's own visit | A request with the grant `groups`, acknowledged like its own mute | A call of the backend for each visit works too, but needs an endpoint in every application |
| The audience of a message | Its `group`, compared with the reader's | Listing the members in `to` needs no new rule, but a visiting tutor could not read the group's whiteboard, and a message in a main group of 200 would store 7 kB of identities |
| A replay | The event stores each `previous_group`, and `RedactEvents` walks backward from the current group | Judging by the current group discloses a group's earlier messages as live ones, and loses those of the previous group |
| A message in flight during an assignment | The SDK names its group, and the owner refuses it if the sender has been moved | With the group taken at the commit, a remark of a reconnecting student reaches the whole class once the groups have ended |
| A private message to another group | Refused, unless one side could enter the other's group | Allowing it is a channel between groups. Refusing all would keep a student from asking the tutor |
| An empty room | Keeps its groups for an hour | Clearing them at the last leave fails open in an exam whose first student leaves and returns |

## What it costs

A room without groups pays one `len` per publisher. `TestLargestFinalizedSnapshotFitsTheStoreRequestLimit` includes the groups and their grants.

## A mistake that the design invites

A removed session gets the events of its batch only up to its own end. Cutting the events first and redacting them afterward starts the backward walk from the wrong group
if a later event of that batch assigns the same identity. `sendEvents` redacts first.

## What the checks can find

| Mutation | Found by |
| --- | --- |
| `Roster.Subscriptions` ignores the groups | The `groups` scenario: 517 violations in 45 s, of checks 8 and 19 among others |
| A standby does not apply a change of the groups | `TestConfirmedGroupsHoldOnEveryReplica` |
| A replay is judged by the reader's current group | The unit tests of `messages`, and check 24 in one of two runs of `tests/promises -groups` of 40 s |

The scenario missed the last one in two runs. It has no backend, so nobody is assigned while offline. Run `tests/promises -groups` after a change to replays.
