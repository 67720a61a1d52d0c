# Media took 3 s to return when both nodes of a room failed

**Found by** the load test `zone-power-loss`, which pauses 4 of 12 nodes without zones and the store's leader.

**Cause.** After a stall of the store, every node leaves a room to its standby for 1.2 s. It did so for a standby that had failed too, because only the owner and the clients know which node that is.

| Option | Problem |
| --- | --- |
| A shorter head start | A working standby with many claims could lose a room whose media it carries |
| The standby in the owner record | A write for each naming, and a new stored field |
| The standby in the resume | Chosen. Older nodes ignore the field |

**Fix.** A node claims at once if it suspects both nodes. For one that it does not monitor, the evidence is a lease without a renewal in the 400 ms after the stall.
A false `standby_url` can only skip the head start, because the node judges the owner by itself.

**Result.** The longest restore was 2.90 s, and is now 1.73, 1.68 and 1.61 s (three seeds, on 32 shared cores). A slow election of the store's leader adds to this.
An SDK of the previous release does not send the field.

**Tests.** `cluster/doublefailure_test.go`, and the protocol traces for both SDKs.
