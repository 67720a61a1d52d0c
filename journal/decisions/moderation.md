# Moderation that a reconnect, a reload or a retry cannot undo

## Problem
Everything that makes a session survive works against a moderator. The SDK resends queued requests, a reload joins again with the same token, and
the backend repeats a call whose reply was lost.

## A mute against a queued unmute
1. **Lock the track until a moderator unlocks it.** Simple, but a student could not answer the next question, and withdrawing the grant already does this.
2. **Judge by the sequence in the resume or the last ping.** No protocol change, but the 33rd queued request is sent after the replay and would pass.
3. **The unmute carries the last event that the client had applied when its user asked.** Chosen. The first two were not built.

The mute is stored by identity and kind, not by track id, because a reload publishes new ids.

## Removal against an old token
If the same token could rejoin, a removal would last until the next reload. Comparing `exp` needs no new claim, but refuses a new token with a shorter life.
So the room compares `iat`. The cost: `iat` is required, and a token with whole seconds must be from a later second.
A fraction avoids that. Accepting the same second would admit some revoked tokens, and delaying the response to the next second would limit a sequential backend to one command a second.

A restriction has to keep an empty room stored, for 48 hours at worst. Mutes and closings happen in most lessons, so they keep it only as long
as the tokens that it has seen, which ended sessions already do. Grants, removals and bans keep it for the 48 hours, and closing clears the first two.

That left a hole: an unused token that outlived the used ones could reopen a closed room. Once empty rooms cost only storage (below), a closing got the 48 hours too.
Two days at the peak rate are 288,000 snapshots, which we estimate at 1 KB each, of a quota of 2 GiB.
A review measured them, 3 minutes after the closing: 238 bytes for 2 sessions, 581 for 5 sessions and 2 mutes, 3,470 for 40 sessions, and 138,954 at the limits of 1,024
ended sessions and 1,000 receipts. With rooms of 5, that is 167 MB. It also found a second hole: only `exp` minus the current time was limited, so a token signed days
ahead became valid later and outlived the 48 hours of a closing or removal. `exp` minus `iat` is now limited too. A token without `iat` could not be checked that way and kept the hole, so `iat` became required. `nbf` does not extend the limit.

## Empty rooms
At first a stored room was always a running room, with a goroutine, 10 ticks a second, an owner record in every node's cache, and a handover in every drain.
It showed in a trial upgrade, where 9 of the 11 rooms that moved were empty. At 6,000 lessons an hour, tokens of 24 hours would keep 144,000 such rooms, with no moderation at all.

1. **Shorter retention.** A ban or a closing would end while the tokens that it refuses are valid.
2. **An owner record that names no node.** It needs no new store operation, but every node would still cache each record, and every list would read them.
3. **An etcd lease on the log.** A lease belongs to a key, so the next claim would have to rewrite the log to detach it.
4. **Delete the owner record, keep the log, and index it by expiry.** Chosen; the others were not built. A claim already loads whatever log it finds.

The cost: a resume in a released room gets `session_not_found` instead of the reason, because a request without a token must not cause a claim.
The request that opens a released room for a command also lets a ban precede the first join.

## The API
- **Reads go to the store, not to the owner.** They need no forwarding and work during a failover. Lists read all owner and node records once per page, as the
  first update of a watch, instead of keeping a second copy of the routing cache. `go test ./tests/admin -run '^$' -bench Lists -benchtime 10x`, with 6,000 rooms of 5
  in one store member, run once on 2 cores at a load average above 20: 390 ms for 100 rooms, 1,780 ms for 1,000, 88 ms for the nodes and 4 ms for a room's participants.
  Most of a page's time is the one log read per room that yields `participant_count`. A profile of a second run (190 and 776 ms, at a load average of 15 to 19) showed
  about 6 ms of the node's CPU time to decode the 6,000 records and 0.05 ms to read and restore a room, without gRPC's share, so the reads were not batched.
- **A request without an idempotency key gets a random one**, because the node's own retries could otherwise mute twice.
- **A repeated key waits in the queue like a new command.** Answering it at once during a planned handover would confirm a change that the old owner's frozen table may not enforce.

## The change rate
Requests above the rate are delayed, not answered with `retry`: the window of 32 already bounds the queue, and `retry` would add traffic. The bucket belongs to the
identity, so rejoining does not refill it. In one run each of `change-storm` and `class-storm`, no identity used more than 1 s of its 10 s burst. A new owner starts with full buckets.

Delaying everything was a mistake, which the simulator showed: the SDK's own queue has no bound, so a flood of publishes kept a later mute waiting for minutes. A publish is now rejected from 8 s
of burst, and a rejection costs 1 unit. Rejecting every action was no option, because a mute or an unpublish must succeed.

## Found by the tests
- An owner whose commit was fenced forgot that batch's commands without answering them. Joins had hidden it, because the driver closes their sockets anyway.
- `net/http`'s mux does not match the segment `%2F` to a wildcard, so the name `/` is not addressable. Tokens may not use it, nor `.` and `..`.
- Three defects were inserted to test the simulator: no sequence check on an unmute, no mute on new tracks, and no lookup of idempotency keys. Each failed within 90 seeds.
