# A session expired while its client waited at a node without the store

The independent tester of the core let a student reach only a node without the store, and then drained the owner. The student expired 33 s later.

That node's owner record still named the drained node, which answered its probes and dropped the report. Any answer counted as delivery, so the node did not report through its peers.
It failed in only some runs, and passed one rerun with replicas. A node that still has a replica of the room learns the new owner from its peers' votes.

The tester proposed a list of rooms in the probe's reply. Nodes of the previous release send none, so the fix is in the sender: an answer counts only while its own owner records are at most 600 ms old.

Two twins came from reading. An owner whose watch lags cannot read a report in a node record, and now expires nobody meanwhile. Invented resumes could keep a real session out of every report of 2,000.
Sessions that do not fit now come first in the next one.

The cost is a report to each peer every 500 ms from a node that holds resumes during a store outage.

Tests: `TestNodeWithAnOutdatedDirectoryReportsAlthoughItsProbesAreAnswered`, `TestNoSessionExpiresWhileTheWatchLags` and `TestSessionsThatDoNotFitInAReportAreInTheNext`.
