# A drained node of the previous release stayed unlisted after a short outage

Found by the independent tester of operations. After 9 s without a network it was missing from `node list` for good, and could not be undrained.

A sweep set `swept`, which that release does not read, and `draining`, which was already set. The node saw no reason to write its record again. A sweep now also clears the capacity.

Test: `node sweep` in the store's contract.
