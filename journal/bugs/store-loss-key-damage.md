# After a store loss, every member counted one damaged record for good

Found by the independent tester of operations, in 2 of 2 runs of each case. Once a store had been replaced, `rsfu-replaced` was never deleted, and one inverted bit beside a lagging member left no member ready.
Once a damaged leader [withheld its snapshot](store-diverged-snapshot.md), the same tester showed that one dead and one lagging member then stopped the store.

## Cause
`rsfu/loss` holds a copy of the value of `rsfu/generation`. Its checksum covers that key, so it failed under its own. The repair by checksums needs a member without damaged records, and none was left.

## Fix
Members verify that value under `rsfu/generation`. Writing another value would not cover existing stores, and nodes compare the two byte for byte. No other key holds a copy of a record.

## Cost
None.

## Test
`TestRecordsOfAStoreLossAreNotDamaged`.
