# After a restart of a whole cluster in containers, every moderation was unconfirmed

Found by the tester of the [stricter confirmation](false-confirmation.md), which caused it. The store stopped first, so no node deleted its record. The successors had new network
namespaces, so their sockets proved nothing, and the old records formed a quorum.

Taking the same boot and URL as proof would bring back an untrue 200. A file that records the exit needs a disk, and misses a crash. A node now holds a kernel lock on one byte of its
key file, selected by its URL. A successor that gets the same lock in the same boot knows that the earlier holder has exited. The file may be a read-only mount.

Test: `TestLockExcludesAnEarlierHolderInAnotherNamespace`.
