# In Firefox, every video froze at a move

**Found by** the independent tester of the clients.

**Symptom.** After a restart or a crash of the owner, remote tiles kept one picture although the new receiver decoded frames.

**Cause.** With links, the SDK adds the next video track to an element's stream before it removes the previous one. Firefox never renders a track that is added beside another.
[../decisions/browser-transports.md](../decisions/browser-transports.md#what-failed) had recorded that, but Firefox was not run with links.

**Fix.** In Firefox the SDK removes first, as the release did. No feature test reveals the behavior, so it reads the user agent. Assigning `srcObject` again works too, but reloads the element.

**Cost.** The element can fire `pause` and `ended` at a move.

**Test.** web/test/unit/firefox.test.js, on a model, because CI has no Firefox.
