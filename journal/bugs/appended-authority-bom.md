# A byte order mark hid an appended authority

**Found by** the independent tester of operations.

**Symptom.** A second authority was appended to `ca.pem` from a file with a byte order mark. Everything started, and refused that authority's certificates later.

**Cause.** Only a mark at the start of the file was removed. The member compares its own pool with etcd's, but both skipped the same certificate.

**Options.** Counting `BEGIN` lines would also refuse an authority that an operator has commented out.

**Fix.** `ReadAuthorities` removes every mark. A node therefore accepts the authority, and a member sees that etcd skips it and refuses to start.

**Cost.** A member with such a file no longer starts until the mark is removed.

**Test.** `TestByteOrderMarkHidesNoAppendedAuthority`.
