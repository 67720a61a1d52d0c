# The documented upgrade steps looped forever in a rollback

Found by the independent tester of operations. The steps install a binary and then call its `store-status` with three addresses. That of an earlier release takes one, so the wait never ended.

The steps now call it once per address. `tests/upgrade` reads that shell function from the manual, and runs it with this release and the two before it.
