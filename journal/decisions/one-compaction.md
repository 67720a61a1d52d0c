# One compaction in flight

etcd scans all live keys in each compaction and queues periodic ones, so 48 hours of closed rooms made the database grow without limit.

Waiting (`Physical`) in each source alone would still let members and nodes queue behind each other. Both now run `store/compactor`, which
rewrites one key while it waits. A released room also keeps two keys instead of three. One key would need a scan of all logs to find the expired ones.

`go run ./bench/store --leases-per-node 1 --commit-rate 3720 --closed-rooms 360000`, one run each, both with two keys per room:

| Members | `--duration` | MiB in use | Peak RSS, MiB |
| --- | --- | --- | --- |
| 7e82ea8, periodic | 8m | 644, rising to 1,039 | 3,148 |
| One in flight | 30m | 641 to 708 in the first five minutes, 659 to 712 in the last five | 2,235 |

The gain of the third key's removal was not measured by itself. The 32-core machine also ran other load tests (load average above 40), so the
renewal p99 of 877 and 827 ms needs a quiet machine before it means anything.
