# A member never rejoined after its address was spelled differently

Found by the independent tester of operations, in 2 of 2 runs, and in the previous release too. After `--members` changed from an address to a host name, a restarted member erased its disk, and then waited for good.

## Cause
Another address makes the member its own replacement. The leader refuses a replacement while the old address answers, and here the applicant itself answered there.

## Fix
The leader compares the nonce in that answer with the applicant's. The member still erases its disk, which is safe under a leader that commits without it, and is the only path that changes a member's address.

## Cost
None.

## Test
`TestMemberRejoinsUnderAnotherSpellingOfItsAddress`.
