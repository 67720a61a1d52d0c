# Clients of the previous release moved a room back and forth

The independent tester of the operator's tools ran the previous SDK against new nodes. Two clients reached only the owner, and a third only the other nodes. The room moved 13 times in 30 s.
Such clients make no second link, and the owner took the absence of a missing link as proof that a move disconnects nobody.

Letting each of them block the move would end the loop. But a student who cannot reach the owner would then have no media even if the whole class reaches another node, which is the likelier case.

The first fix risked one move, which the next owner could undo. That interrupted the served clients for 3 s, where the previous release had not moved the room.

Supporting that release's standby tickets would verify them, but is a second failover path. Instead the owner sends them `degraded` heartbeats during an attempt. Both SDKs of that release then keep their connection
and also resume at their fallback nodes, which report that. A move must connect more clients than stay unreported. The same verifies a target that accepts no feed.

This verifies signaling only. A client that ignores `degraded` keeps its room in place unless it is outnumbered. The restore for one broken route took 3.3 s instead of 2.6 s (one run each, on a busy machine).

Test: `TestClientThatCannotLinkMustReachTheTargetWithAHello`. The tester's case now has no move in 30 s.
