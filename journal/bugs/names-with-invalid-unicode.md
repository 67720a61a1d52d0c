# Two identities with invalid Unicode became one

**Found by** an independent tester, as a lead, and then reproduced on real processes.

**Symptom.** Tokens for `a\ud83d` and `a\ud83e` joined as the same identity, and the second ended the first with `session_replaced`. A backend produces such names by truncating text, or by writing Latin-1. Room names were decoded in the same way.

**Cause.** The token's decoder replaced unpaired surrogates and invalid UTF-8 with U+FFFD, before the names were validated.

**Fix.** A token is invalid if the JSON of its `room` or `sub` has either. Strict decoding of the whole token would refuse truncated display names, which are no keys. Refusing U+FFFD itself would refuse valid names.
The other text that becomes a key was read, and needed no change: admin paths, idempotency keys and signaling messages refuse invalid UTF-8, track ids and node names are ASCII, and the store escapes room names.

**Cost.** Such a token, which used to join, is refused. A backend whose own JSON encoder writes U+FFFD still merges the names, which a node cannot see.

**Test.** `TestRoomAndIdentityWithInvalidUnicodeAreRefused`.
