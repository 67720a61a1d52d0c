# A `jti` or `iss` that is not a string invalidated a token

**Found by** the independent tester of the clients.

**Symptom.** A token with `"jti": 17` got `invalid_token`, although the protocol says that other claims are ignored.

**Cause and fix.** The embedded claims of the JWT library decode both as strings. Two fields that accept any JSON value now hide them.

**Cost.** None. Nodes of the previous release still refuse such a token.

**Test.** `TestIssuerAndIDOfAnyTypeAreIgnored`.
