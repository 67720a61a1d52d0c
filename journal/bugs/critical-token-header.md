# A token's `crit` header was ignored

**Found by** the independent tester of the backend's interfaces.

**Symptom.** A token whose `crit` header named an unknown extension was accepted. RFC 7515, section 4.1.11, makes it invalid, because the signer relies on a restriction that the node does not apply.

**Cause.** golang-jwt leaves the header to its caller.

**Fix.** `verifyToken` refuses any `crit` header, as it supports no extension. There is no cost for a token that follows the manual.

**Test.** `TestCriticalHeaderIsRefused`.
