# Making a plain admin write safe

## Problem
A backend's unban timed out in a 2 s network outage, and the backend banned the student again through another node. Its kernel then retransmitted the unban, which lifted the confirmed ban in 10 of 10 rounds.
No proxy was involved. [Preconditions](../bugs/late-admin-commands.md#a-request-that-is-delayed-before-the-node) prevented this, but only for a sender that added a header.

No rule can execute such a request as it arrives. In one run the backend sends an unban, abandons it and sends a ban; in another it sends the ban and then the unban. The nodes receive the same bytes at the same times.
A safe unban needs a round trip to a sender that is still waiting.

## Options
| Option | Verdict |
| --- | --- |
| Require the header, and answer 428 without it | Safe, but every backend must be rewritten before the upgrade, also one that only closes rooms |
| Require a deadline | It compares two clocks, and a request can be abandoned before its deadline |
| Take the connection's previous response as the precondition, or send `102 Processing` and wait for a reset | Exact only without a proxy |
| Execute a plain write unless the room's state shows a conflict | Fewest refusals, but a backend would pass its tests and then fail on the first close after a mute. A late close would still end the next lesson |
| **Answer with a 307 to the same URL with the precondition** | Chosen. Most HTTP clients repeat the method, headers and body by themselves, and none does for a request that it has canceled |

## Details
- A mute, a removal and a ban are still executed at once. A late one only restricts, and `curl` without `-L` exits with 0 on a 307, which must not hide a failed ban.
- A late ban can undo an unban. The room's receipts already have a digest of each command, so the owner finds the unban without a new stored field, and asks for a precondition.
  The first design checked this on the node that receives the request, which misses an unban whose commit is in flight. An unban now opens an absent room, so that there is a receipt.
- A node cannot repeat an attempt with a newer revision, so each retry is a redirect. Go follows 9. The delay doubles from 125 ms, which covers the 15 s with exactly 9.
- The redirect carries the generated idempotency key. It is not set as the header, because each 404 would then write a receipt to the store.

## A version per identity
A stored version with compare-and-set would make a precondition survive a failover, and would replace the owner's history of moderations. It was not built, because it deletes nothing yet.
22e1635 erases the field and orders by revision, so both rules would run until finalization. Moves and drains would keep the history, and frequent commands would still starve a distant sender, so the reservations would stay too.

## Cost and limits
One more round trip and store read for such a write. After a failover it can return up to twice as late. A client that follows no redirects must change.
A proxy that follows redirects itself is a sender that never gives up. A plain ban can undo an unban once the room has had 1,000 later commands.

## Tests
`TestAbandonedPlainRequestDoesNotUndoALaterOne` delays the first request and the redirected one on real nodes. `redirect_test.go` covers every route.
