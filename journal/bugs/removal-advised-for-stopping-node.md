# A ban during a restart advised removing the restarting node

**Found by** the independent tester of the operator's tools, as a lead.

**Symptom.** A ban that was sent to a stopping node got `unconfirmed`, with the advice to run `rsfu node remove`. That happened 11 times in 9 restarts. Each repetition at another node succeeded.

**Cause.** The new owner cannot confirm a saved command while the stopping node may still forward the room. The admin server repeats the command, but returns that answer if its own node exits first. The advice was written for a lost node.

**Options.** The code `unconfirmed` is true, and `retry` would hide that the command is saved. Keeping the node running for its requests would let a backend delay a restart.

A first attempt changed the advice only for an owner that names itself. Its unit test passed, but real restarts gave the old advice 9 times in 9 restarts.

**Fix.** The advice is to repeat the command, and to remove only a node that has crashed and will not restart.

**Cost.** None. A request to a stopping node can still fail, and must be repeated.

**Test.** `TestUnconfirmedModerationAdvisesARepetitionBeforeARemoval`.
