# A ban created a room named `..`

**Found by** an independent tester, as a lead, and then reproduced on real processes.

**Symptom.** `PUT /v1/rooms/%2E%2E/bans/x` returned 200, and the list of rooms then had `..`. No token can name that room, and an HTTP client that normalizes paths cannot address it.

**Cause.** Only tokens were checked for the names `/`, `.` and `..`. Grants, a removal and a ban create their room.

**Fix.** These commands get `invalid_request` instead of opening such a room. Refusing the names in every path would leave no way to inspect or delete a room that is already stored, which `rsfu room` can.

**Cost.** None for a room that a token can name.

**Test.** `TestBadRequestsAreRefusedBeforeAnyCommand`.
