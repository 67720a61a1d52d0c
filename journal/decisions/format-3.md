# The gate for stored format 3

## Problem
A node of 22e1635 fails on a record that it does not know, and its next snapshot erases fields that it does not know. It shares a cluster with this release during an upgrade, and returns in a rollback.
`rsfu upgrade finalize` existed, but no room knew its result.

## How a room learns of the finalization
| Option | Result |
| --- | --- |
| From its claim | A running room would never learn |
| From the watch | The identity is outside the watched range, and moving it would break 22e1635 |
| **From the lease renewal** | One more read in a transaction that runs every 100 ms anyway, and only until the answer is yes. The command waits 300 ms before it answers |

## What is written
Marking only the batches that use a new field would have made each feature responsible for the marking. Instead every batch and snapshot has version 3 from the finalization on.
The room's state remembers that, so a new owner knows it even before its node does.

That also covers the one node that the finalization can miss: a process of 22e1635 that has opened the store, but has no node record at that instant. It refuses the room instead of erasing fields.

Grants to send are stored before the finalization, because losing them only denies. The cost is that a session which a node of 22e1635 has stored cannot send until it joins again.

Store members are not checked. They treat values as bytes with a checksum, so one of 22e1635 holds format 3 correctly; `TestMessagesStartAtTheFinalizationBesideTheReleasedSDK` runs with one.

## What clients are told
A node of 22e1635 ends a connection on an unknown action, and a pending request follows its client to the next owner. Nodes therefore announce the capability only after the finalization, and the SDKs refuse a message locally until then.
The alternative, replacing a pending request with one that is sure to be rejected, needed a rule in both SDKs for a case that this order excludes.
