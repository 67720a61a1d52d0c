# A member never rejoined after its address was spelled differently

Found by the independent tester of operations, in 2 of 2 runs, and in the previous release too. After `--members` changed from an address to a host name, a restarted member erased its disk, and then waited for good.

## Cause
Another address makes the member its own replacement. The leader refuses a replacement while the old address answers, and here the applicant itself answered there.

## Fix
The leader compares the nonce in that answer with the applicant's. The member still erases its disk, which is safe under a leader that commits without it.

## Under a leader of a57428b
A review suspected that the wait remained under such a leader, which compares no nonce, and a run on processes confirmed it. While an applicant asks that leader to join, it now refuses the status requests whose `Host` is its predecessor's address.
Such a request reaches it only if that address is its own, so a predecessor on another machine still answers. The member then became ready.

## Cost
None.

## Tests
`TestMemberRejoinsUnderAnotherSpellingOfItsAddress` and `TestRespelledMemberDoesNotAnswerThePreviousReleaseAtItsOldAddress`.
