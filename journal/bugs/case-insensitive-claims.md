# A claim `Room` replaced the claim `room`

**Found by** the independent tester of the backend's interfaces.

**Symptom.** A signed token with `"room":"algebra","Room":"B 12"` joined `B 12`, in 3 of 3 runs. `Sub` replaced the identity, and `Subscribe` the grant. A claim `Name` with an object made the token invalid. Only the signer can add a claim.

**Cause.** golang-jwt decodes with encoding/json, which matches names without regard to case and keeps the last match. RFC 7519 compares names by code point.

**Fix.** `jwtClaims.UnmarshalJSON` uses the case-sensitive decoder of the signaling protocol. It still accepts repeated names and unpaired surrogates, which a backend produces by truncating a display name.
Preferring the exact name and falling back to another case was rejected: a backend's own `Node` or `Name` would still be read if the token has no `node` or `name`.

**Cost.** A backend that capitalizes its claims, against the manual, must change them.

**Related.** The same run showed that an empty `aud` list is accepted. It names no other audience, and some libraries write it by default, so the manual now says so.

**Test.** `TestClaimNamesAreCaseSensitive`.
