# A full store did not exclude the images from before a forced start

Found by an independent reviewer of the store's fixes, and reproduced on processes.

## Symptom
The start of a full store was forced, and the absent member rejoined. A minute later it had not extended its exclusion to the other members, so [an image of a forced member](store-forced-member-image.md) was not excluded as documented.

## Cause
That step ran only while the member was ready, which none is during a space alarm.

## Fix
It needs only a linearizable read. It writes a file of the member and nothing to the store.

## Cost
One more read after a forced start.

## Test
`TestRejoinedMemberOfAFullStoreExcludesEveryEarlierImage`.
