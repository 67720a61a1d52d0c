# Slow commits starved joins and moderation

The independent tester of rooms made each commit take 1.1 s, and let one student mute twice a second. Bans got 503, mostly without being saved, and joins timed out.

A write that was 1 s old removed the queued joins and moderations, but kept the requests. Only a command that arrived in a write's last 100 ms entered the next batch.
The repetition of a saved command also waited for two writes, which is longer than one attempt of the admin API.

Never refusing a join would keep its client at an owner that has lost the store. The 1 s now count from the duration of the room's recent writes, at most 4 s.
A command whose receipt is saved is answered at once. The cost is that a join waits up to 4 s longer for `retry` if a slow store then fails.

Tests: `TestJoinAndModerationCommitBehindSlowWrites` and `TestRepeatedModerationDoesNotWaitForTheWriteInFlight`.
In a rerun of the tester's case, the join took 1.5 s, and two bans 5.5 and 3.3 s.
