# Canceled joins and leaves

## Problem

A leave only queued a request. A join that was still being retried went out anyway, and could replace the user's later session. A Go `Join` that timed out
during a store stall closed its sockets, its commit landed, and others saw a silent participant for 33 s. `Leave` and an unsubscribe let media flow until their commit.

## Options

| Option | Result |
| --- | --- |
| Close the sockets | It withdraws a queued join, but not one whose commit is in flight |
| Retry the join, then leave | The retry can replace a newer session |
| Close, then resume with a leave | A resume cannot create a session, but it can overtake the join on another connection and find nothing |
| A new message that cancels a secret | It needs a stored record that released nodes do not know |
| **Wait for the join's reply, then leave or resume** | Chosen, and the only one built. It needs no new message. The room's name comes from the token |

During a store stall the owner answers a join with `retry` after 1 s, so the resume is the usual path. The owner must then not say `session_not_found`
while the join's commit is unresolved. A released node still does, so there the session can be left to expire.

The first version looked for the join among the write's commands. That was wrong: closing the connection removes the command and keeps its event.
`TestResumeOfACanceledJoinWaitsForItsCommit` caught it after 150 simulator seeds had not. The owner now asks the batch's state.

## The timeout

A leave is tried for 30 s, the default resume window. A few seconds would have dropped the changes queued before it in any longer outage.
Media stops at the call, so only the confirmation waits.

Queued changes are not merged. A mute, an unmute and a mute made offline give three events, as documented, and no packet leaves.

`TestEveryStopTakesEffectInEveryState` runs 11 sequences in 5 states on real clusters. The released SDK fails it in all 5.

The simulator accepted any `leave_timeout`. It now fails if the client had reached a node that could commit the leave for 5 s without interruption. In 12,000 seeds, 25 leaves
timed out, and none had had that for 2 s.
