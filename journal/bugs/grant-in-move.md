# A subscribe grant during a planned move lost packets

**Found by** an independent tester, as a lead beside the [new track in a move](new-track-in-move.md), and then reproduced on real processes.

**Symptom.** Two clients had a round trip of 800 ms to the target of a move only. The target was waiting for one of them when the other was granted `subscribe`. That client received the owner's packets at once, and then lost 54 of them.

**Cause.** The owner held publish and subscribe requests before the claim, but not the grants that restore a session's automatic subscriptions.

**Fix.** It holds those grants too. The admin API repeats them at the new owner. Holding all grants would delay withdrawals for no gain.
Later moderations stay behind a held one, because a grant must not undo a ban's or a withdrawal's effect by following it.

**Cost.** Such a grant, and the room's moderations behind it, wait for the claim, or at most 1.5 s. That includes a mute or a ban of someone else. None is answered before it is enforced.

**Test.** `TestPlannedMoveHoldsAGrantThatSubscribes`.
