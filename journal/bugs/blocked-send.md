# An unreachable neighbor blocked a media worker

**Found by** a review of our assumptions about the kernel. Three unreachable addresses on the node's own link blocked one flush for 2.7 s with a buffer of 208 KiB.

**Cause.** Datagrams that wait for an ARP reply count against the socket's send buffer, and a full buffer led to a blocking send.

**Fix.** No send blocks. That alone would have dropped everybody's packets for those seconds, so a datagram tries the port's other seven sockets first.

**Cost.** If all eight buffers are full, datagrams are dropped and counted as send failures, where the worker used to wait.

**Test.** `TestUnreachableNeighborDoesNotDelayOtherDestinations`, in a network namespace.
