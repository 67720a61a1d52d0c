# Merging the reports of many generators

## Problem

The first run of the peak on 125 machines gave reports for 26,700 of 45,000 participants, and they could not be merged.

- Each machine ran the rooms of its own node, and `load merge` refused files whose scenario names or seeds differed.
- A generator that was not ready at the start time ended without a report. That dropped exactly the slowest machines.
- After a bad run, three waits of a minute each came before the checks, and the scripts stopped waiting.
- Nine violations of check 17 could not be explained, because the scripts had kept only the first 40 violations of each report.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which files belong together? | A digest of the duration and of the node and store events, and start times within a minute, because each includes its clock's offset | No test at all: a file of an earlier run would silently join the tables |
| What does a late generator do? | It starts the measured phase on time, while its joins continue. The rooms that were not connected are left out of the tables and counted | Starting its phase late: the faults are injected by another program |
| When is a room ready? | When all of its participants were connected at one instant before the start, or else at the start | Waiting until media has settled: on a noisy machine, some participant is always unsettled |
| Where are rooms selected? | In the merge. The checker gives each sample its room and the fault's scheduled time | In the checker: readiness and starvation are not in the history |
| Participants that never return | A sample for each participant of a failing node, beside those of the restores | Percentiles of the restores alone, which look better the more participants are lost |
| Starved machine | Over 15% steal time in the measured phase, fixed before any run | The generator's own lag: a generator that is overloaded by the cluster's retransmissions would then hide the cluster's fault. The report counts those separately |
| Violations | 8 per check and file, and 50 per check when merged, one from each generator first | The first N of all: a frequent check displaces a rare one. The first version took them in file order, and showed one generator's 50 |

The rule covers only the generator's machine. A room on a starved node counts as healthy if its clients' machine is.

## Results

The next peak merged 180 generators. The largest file had 51 kB. In five logs that were examined, the waits and the audit took 6 to 10 s and the checks 3 to 5 s.
So the minutes had been the waits, which `--settle-timeout` now bounds, and not the checker.

The checker needs about 3 CPU-seconds for a history of 98 MB, from 60 participants with 20% loss. Two thirds of that is reading JSON.
The `v1` package of `go-json-experiment` saved a fifth of the total, which was not worth a second decoder.

That peak also showed that random changes shift the load: each toggle is as likely in either direction, so the muted share moves toward a half, and the packet
rate rose from 7.7 to 12 million a second in 110 s. With `undo_changes_after`, 80 participants with 15 changes a minute stayed between 8,850 and 9,110 packets a second.
