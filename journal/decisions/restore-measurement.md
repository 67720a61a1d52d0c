# Measuring and checking what users see

## Problem

The checker printed `HELD` for a run with 19 s of silence, and for one in which 4 of 10 viewers never got the screen back. Every pause excused a stream,
a restore had no deadline, and a handover was exempt as soon as it was slow. Only the newest keyframe could end a restore, and a switch ignored the client's own tracks.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Finding freezes | From packet runs, which now also end when the delay rises by 100 ms | Ending a run at every gap of 150 ms gives thinned media one record per packet. A decoder model in the generator is invisible to `load check` |
| Timing changes | The scenario's own changes between the fault and the restore | Probe requests would change the load of existing files. The cost is few samples: 14 in three runs of `field-switch` |
| Whether a link can carry a stream | Recorded rate limits against the recorded bytes of all subscriptions, with 25% headroom | The node's own estimate, which is what is under test |
| Whether a node can | An allowance of 20 s on lossless links and 5 s on lossy ones, counted as an exemption | The history has no evidence of a node's CPU. This remains a gap |
| A node that stalls in cycles | One pause, so the restore deadline requires a move | A new action, which every check would have to learn |

## The release on the field load

`rsfu load run NAME --runs 3 --seed 201 --server-binary RELEASE` with the server and the Go SDK of 7e82ea8, on a 32-core AMD EPYC that also ran other tests.
Times are p50; p99; max in ms. Frozen and missing are seconds per participant-hour, with one fault in 15 s. Lag is the generator's p99 in ms. These runs precede the stricter checks, and had 0 violations.

| Scenario | All media | Audio | Change | Frozen | Missing | Lag |
| --- | --- | --- | --- | --- | --- | --- |
| `field-crash` | 384; 1,107; 1,357 | 345; 897; 1,286 | 443; 1,031; 1,031 | 995 | 190 | **14.7** |
| `field-pause` | 714; 1,483; 1,865 | 663; 1,275; 1,596 | 617; 1,133; 1,133 | 1,252 | 339 | 1.5 |
| `field-host-loss` | 2,206; 2,843; 3,119 | 2,165; 2,702; 3,034 | 2,142; 2,655; 2,822 | 2,553 | 1,049 | 2.0 |
| `field-store-down` | 6,633; 7,743; 7,910 | 6,583; 7,446; 7,746 | 6,435; 7,013; 7,501 | 6,418 | 3,048 | **28.9** |
| `field-unreachable` | 1,518; 2,345; 2,626 | 1,440; 2,154; 2,409 | 2,312; 3,078; 3,078 | 1,944 | 706 | 2.3 |
| `field-switch` | 144; 874; 1,154 | 57; 269; 609 | 376; 739; 739 | 967 | 180 | 1.7 |
| `field-restart`, until moved | 1,162; 2,892; 2,973 | 1,130; 2,699; 2,827 | 187; 2,062; 2,062 | 646 | 34 | 3.3 |

The two rows with a high lag are inflated. The two corrections leave the switch where it was (142; 870). Their separate effects were not measured.
A first attempt ran two series at once beside other tests, at a load average of up to 147 and a lag of about 100 ms, and was discarded.

## The release under the stricter checks

One run each, six at a time, with a lag of 14 to 17 ms.

| Scenario | Violations | Longest restore |
| --- | --- | --- |
| `flap-client-link` | 167 of check 3 | 17.0 s |
| `slow-disk-pauses` | 131 of check 3 | 19.4 s |
| `large-keyframes` | 1 of check 3, 15 of check 8 | 5.7 s |
| `screen-limited` | 13 of check 8 | |
| `phone-steady` | 22 of check 8, 16 of check 19 | |
| `slow-node-350-50` | None, against the expectation: the rooms moved on this busy machine | 4.0 s |

On a quieter machine, with a lag of at most 3.2 ms, the slow node kept its rooms. Its result therefore depends on the machine's load.

| Scenario | Violations | Longest restore |
| --- | --- | --- |
| `slow-node-350-50` | 1,117 of check 3 | 28.1 s |
| `host-power-loss` | None | 2.2 s |
| `zone-power-loss` | None | 2.8 s |
| `hd-limited-crash` | None | 1.2 s |

## Not built

A browser encoder model; TLS, DNS, lost SYNs and a TCP congestion window; burst loss, radio stalls, different networks in one room and one-way partitions; a cheaper generator.
`two-core-*` limit `GOMAXPROCS` and do not pin CPUs. In its 28 s the demo takes 16.5 CPU-s in clients, 10.9 in nodes and 8.3 in the store, so the generator alone cannot halve it.
