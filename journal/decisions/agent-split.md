# The parts of the agent

## Problem
`cluster.Agent` had 199 methods in 41 files, and each could change any of its 55 fields. Small files hid that coupling. For example, seven files wrote a route's requested claim, and the state of a drain was spread over the agent, its moves and its rooms.

## Decision
State that needs none of the agent's inputs and effects became a package, so that the compiler guards it. The rest became **parts**: types in package `cluster` that own their fields, and name the other parts that they call.

| Package or part | Owns |
| --- | --- |
| `lease` | The node's renewals, the store clock and the other leases' ages |
| `command` | The order of admin commands |
| `planner` | Every decision about an optional move, now with the targets and the pace of a drain, and the budget |
| `router` | Held `hello`s, and the reads and claims of owner records |
| `takeovers` | The probes of owners, and the decision to take a room from one |
| `mover` | The moves in progress, at their source and their target |
| `standbyChooser` | The partners, and each one's share of the standbys |
| `loadTracker`, `registrar` | The load and the pace of joins; the node's record |
| `reporter` | Waiting sessions, notices and canceled joins |
| `voter`, `confirmer` | Votes and exchanges; the confirmation of moderations |
| `sweeper` | The removal of lapsed nodes |

All parts share a `view`: the time, the directory, the leases and the table of replicas. The `Agent` keeps the life cycle of replicas and the feeds, and has 55 methods.

| Option | Why not |
| --- | --- |
| A package for each part | `router` and `takeovers` call each other, and all need the directory's entries, whose fields several mechanisms write. Exporting those would have guarded nothing |
| Parts that only return effects to the agent | The order of effects within a step matters, as for a claim and the deadline of a retiring replica. Direct calls kept it provably the same |

The simulator's counts for 300 seeds were identical before and after the split into parts.

## Rules and timers
The aim was fewer of both than release 0.3.0 has, and **it was missed.** A timer is a constant of the type `time.Duration` under `internal/cluster`, outside tests.

| | Release 0.3.0 | Before this work | With regions | After it |
| --- | --- | --- | --- | --- |
| Methods of `Agent` | 189 | 199 | | 55 |
| Timers | 77 | 124 | 134 | 130 |

The relay, the budget, measured load, hedged audio and regions have each brought their own, for behavior that the release lacks. The rules that went were the pairs and rounds of rebalancing, the target's second check of a move,
and four of the [five head starts](stored-standby.md). Offers and returns added two.
