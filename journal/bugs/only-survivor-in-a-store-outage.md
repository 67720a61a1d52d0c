# The only survivor of three nodes stops forwarding in a store outage (open)

**Found by** the load tool. `soak` with seed 701 fails check 8 in every run, with 183 to 187 violations.

**Symptom.** Two of three nodes were killed at 157.2 s, and all store members were paused from 159.0 to 164.8 s. The third node forwarded nothing from 160.7 to 164.9 s, and its clients stayed connected.

A scenario of 25 s with two rooms of four on the survivor separates the causes. These runs used bbc96e9:

| Faults | Runs with violations |
| --- | --- |
| Two kills, and a pause of the store 4 s after the second | 3 of 3. Media stopped 1.9 s into the pause, and returned 0.2 s after it |
| One kill and the pause | 0 of 3 |
| Two kills and no pause | 0 of 3 |
| Two kills, and the pause 26 s after the second | 0 of 1 |

**Cause.** Without the store, a [permit](../decisions/forwarding-permit.md) needs the votes of half of the nodes. The two dead nodes count until the sweep marks them, which needs the store. So the survivor has one vote of the two that it needs.

**Why no fix is possible.** The survivor sees no store, and no answer or a refused connection from both peers. It sees the same if it is cut off, by a firewall that drops or rejects its packets.
In that case the other two reach the store, claim the room for a ban, and confirm the ban once the survivor's permit has ended. A survivor that forwards in the first case also forwards in the second, and makes that confirmation untrue.

| Option | Problem |
| --- | --- |
| Take a refused connection for a crash | A rejecting firewall then gives an [untrue confirmation](false-confirmation.md) |
| Forward while every client of the room stays connected | A ban needs no client at the new owner |
| Confirm nothing while any node is silent | Every single crash makes bans `unconfirmed`, to keep media in a triple fault |
| Let check 8 allow the gap | It hides a real outage, and changes nothing for users |

None was built. The scenario, its seed and the checker are unchanged.

**Test.** `TestKnownIssueOnlySurvivorOfThreeStopsForwardingInAStoreOutage`.
