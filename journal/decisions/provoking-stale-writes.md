# Making a paused owner attempt a stale write

## Problem

The demo pauses an owner while its clients make changes. The guess was that the requests wait in its sockets, and that it tries
to commit them when it wakes. The first demo run counted 5 takeovers and 0 refused stale writes, so it had not exercised the fence.

## Options

Three rooms of 6 on one node, paused for 2 s, with a change burst 100 ms into the pause:

| Variant | Stale writes refused, per run |
| --- | --- |
| The pause alone | 0, 0, 0, 0, 0 |
| A store partition from 500 ms before the wake until 200 ms after it | 0, 0, 0, 0, 2 |
| A store partition from 200 ms before the pause, and another burst inside those 200 ms | 3 |

In the one log of the first variant that was read, the woken node logged the move of all three rooms and no refused write. It
appears to handle the store's watch event, which waits in a socket too, before the requests. The second variant was meant to
delay that event; why it mostly failed was not established. The last run of each of these two used a later server build.

## Decision

The demo uses the third variant. Each room's commit is already in transit when the owner stops, so no race at the wake decides the
result. The demo then refused 3 stale writes, one per seminar room.
