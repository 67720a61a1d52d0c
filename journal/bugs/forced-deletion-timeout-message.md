# A forced deletion that a busy room refused blamed the store

**Found by** the independent tester of the store.

**Symptom.** A forced deletion of a busy room on a node of a57428b failed after 15 s with `no store member answered: context deadline exceeded`, although the store was healthy.

**Cause.** The response had only the last attempt's error, and the request's timeout can end that attempt in a store call.

**Fix.** The message begins with the number of attempts that changes of the room refused. It keeps the last error, because the store can also fail after a refusal.

**Cost.** None. The status and the code are the same.

**Test.** `TestTimeoutOfAForcedDeletionNamesItsRefusals`.
