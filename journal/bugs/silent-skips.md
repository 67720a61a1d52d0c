# CI printed `ok` for tests that did not run

**Found by** the review of the tests.

**Symptom.** The upgrade, network, disk and interoperability tests skip without their prerequisites, and CI did not show it. No process test ran a node under the race detector.

**Fix.** `.ci/run` fails for a skipped test that `.ci/skipped-tests` does not list. It also runs one crash and moderation test with the race detector in the servers.
One run each of `tests/admin`, `tests/promises` and `tests/clients` in that way reported no race. The demo failed in it, on an overloaded machine; all three take 6 minutes, too long for CI.

`TestLiveChromium` had always skipped, and failed when it ran. It expected an answer to a track without VP8, which the protocol rejects. It now asserts that rejection, and runs by default.
It also left Chromium running, because Debian's command is a script that does not pass signals on.
