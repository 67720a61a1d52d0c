# The figures of the releases without replicas

These were the published figures of release 0.1.0 (commit 7e82ea8). [Replicas](replicas.md) changed both the cost and the restore time, so they no longer describe rsfu.
Those marked † were last measured on commit cf95007 or earlier. The store with closed rooms was measured later, for commit fc453e4.
[Performance](../../docs/performance.md) has the method, the terms and the current figures. Every run had 0 violations unless stated.

## Beside LiveKit

Three alternating rounds at the comparison load, against LiveKit 1.13.11 in its better healthy configuration for each row. rsfu's figures include the node that holds
the standbys, but not the store, which uses about 0.2 cores and 130 MiB. With the store, the memory ratio is about 1/10. The restore time compares a warm standby with a restart of LiveKit's process. [bench/livekit](../../bench/livekit/README.md) has the command and the method.

| Median (range) | rsfu | LiveKit | Ratio | On three other hosts † | Target |
| --- | --- | --- | --- | --- | --- |
| Restore time after a crash, p99 | 115 ms (107–158) | 3,560 ms (3,437–3,574) | **31×** | 23–36× | 20× |
| `left` events after a crash | 0 | 4,344 | | | 0 |
| Packets per CPU-second | 177,900 (177,400–188,200) | 40,200 (38,900–40,200) | **4.4×** | 3.9–4.9× | 4× |
| The same with varying frame sizes | 147,100 (139,900–148,000) | 32,900 (31,900–34,000) | **4.5×** | | |
| MiB per participant | 0.47 (0.46–0.48) | 10.0 (9.5–10.1) | **1/21** | 1/20.6–1/21 | 1/20 |
| One-way delay, p50 | 3.7 ms (3.6–3.8) | 0.7 ms | | | |
| One-way delay, p99 | 7.2 ms (7.0–7.3) | 2.5 ms (2.4–3.4) | | Up to 14.6 and 10.1 ms | |

rsfu lost no packet. Its delay is higher because it batches for up to 5 ms. Its clients ran in several processes and LiveKit's in one, which favors rsfu's restore time and delay.
The roofline, from the profiled cost of `sendmmsg` and AES-GCM alone, is about 225,000 packets per CPU-second on a host where rsfu reaches 125,000.

## Failures

| Case | Scenario | Runs | p50 | p99 | Max | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Crash | `reference-crash` | 10 | 137 ms | **200 ms** | 213 ms | p99 250 ms |
| Crash, in rooms of 23×2, 31×4, 17×7, 9×11, 7×19, 4×29, 2×37, 43 and 47 | | 3 | 137–147 ms | 190–203 ms | 204 ms | |
| Crash while rooms make changes † | `reference-crash-changes` | 2 | 143 ms | 184 ms | 184 ms | |
| Crash, 80 ms RTT | `reference-crash-rtt` | 10 | 316 ms | **352 ms** | 368 ms | p99 500 ms |
| Pause | `reference-pause` | 10 | 565 ms | **686 ms** | 720 ms | p99 800 ms |
| Full partition | `reference-partition` | 10 | 573 ms | **675 ms** | 692 ms | p99 800 ms |
| Pause, 80 ms RTT | `reference-pause-rtt` | 10 | 708 ms | **802 ms** | 809 ms | p99 1 s |
| Crash; pause, with 80 ms RTT and 1% loss | `reference-crash-loss`, `reference-pause-loss` | 5 each | 421; 806 ms | 700; 1,115 ms | **915; 1,389 ms** | max 2 s |
| Crash; pause, without standbys | `reference-crash-cold`, `reference-pause-cold` | 5 each | 221; 655 ms | 299; 749 ms | **312; 758 ms** | max 2 s |

Of a crash's median, 63 ms are the wait for the next video frame. Its [floor](restore-time.md) is 89 ms. In three alternating runs, the tag `baseline` had a p99 of 436–552 ms against 180–219 ms, and 404–527 ms in the other rooms.
The machine is about three quarters busy during a restore, mostly with clients, so **a contended host misses the target**: two runs gave 273 and 299 ms, and ten gave 339 ms while 9% of the CPU time was withheld †.

The survivors' own rooms lost no packet, and their acknowledgements in the 2 s after a crash had a p99 of **35 ms** † (target 100 ms).

## Upgrades, network switches and collisions

| Measure | Scenario | Runs | Result | Target |
| --- | --- | --- | --- | --- |
| SIGTERM: packets lost; added gap | `reference-restart` | 5 | **0**; max **52 ms** | 0; 100 ms |
| SIGTERM until the next process is ready | `reference-restart` | 5 | **3.5–3.6 s** | Exit in 5 s |
| Rolling restart of 4 nodes † | `reference-rolling` | 1 | **0**; max **42 ms** | 0; 100 ms |
| New address until media; until resumed, at 80 ms RTT | `reference-switch` | 320 switches | p99 **245; 251 ms** | 250; 500 ms |
| The same, with waits for a publisher that is switching too | | 2 | p99 272 ms | |
| Collisions in a class at 80 ms RTT | `class-storm` | 73 collisions | max **198 ms**, 0 rebuilds | 1 s |
| Takeovers in 10 fault-free minutes | `reference-busy` | 1 | **0** with the machine 87% busy, counting up to 8 busy loops. None of a billion packets was lost | 0 at 85% |

The added gap is a stream's largest one-way delay during the restart minus its median.

## One node

| Load | Scenario | Runs | Result |
| --- | --- | --- | --- |
| Reference load, without standbys | `reference-steady` | 3 | 174,000–193,000 packets per CPU-second and 155 MiB, against 95,000–107,000 and 305 MiB for `baseline`. Delay p99 **8.4–9.9 ms** (target 10), against 3.0–3.7 ms. A host that withheld 2% of the CPU time gave **11.1 ms** † |
| 1,600 participants | `reference-double` | 1 | 5.0 cores and 334 MiB with the standbys, delay p99 12.9 ms, nothing lost |
| 3,200 participants who join within 15 s † | Four times the reference load | 2 | 10 cores, 490 MiB, delay p99 20–37 ms, nothing lost |
| A class with every camera at 600 kbit/s † | `class-cameras` | 1 | Nothing lost. Delay p99 of small rooms: 5.5 ms, both beside it and on another node |
| 40 publish at once | `class-publish` | 10 | All media in p99 **128 ms** (target 200). Acknowledgement p50 17 ms and p99 **45 ms**, which misses 25 ms. The slowest run decides that: eight more had a p99 of 12 to 34 ms |
| Joining a class as it fills to 40 | `class-join` | 3 | All media in p99 **103 ms** (target 130); acknowledgement p99 **21.4 ms** (target 25) at 20 changes per person and minute |
| A class on 1 Mbit/s links, on 8 cores † | `class-weak-link` | 1 | 156 of 1.46 million packets lost in the measured minute, or **0.01%** (target: 1% of audio) |
| Capacity returns, on 8 cores † | `class-bandwidth-drop` | 1 | The packet rate is back after about 9 s |
| 400 two-person rooms † | `pairs` | 1 | 47,000 packets per CPU-second, because few packets share a GSO message |
| 2,500 two-person rooms with every camera on † | | 1 | 7.4 cores, delay p99 20 ms |
| Reference load at 80 ms RTT with 5% loss † | | 1 | 124,000 packets per CPU-second; of 8.5 million packets, 1 was lost and 357 arrived twice |
| Reference load with keyframe bursts † | `reference-keyframes` | 1 | 197,000 packets per CPU-second, delay p99 9.0 ms |
| Reference load on the plain socket path † | A build that calls `udp.ListenPlain` | 1 | 81,000 packets per CPU-second and delay p99 21 ms, on a contended host |
| One two-person room † | | 1 | 0.08 cores, 38 MiB |

A node with 4 cores carries 800 participants of the reference mix, and pauses some video at 1,200. With 2,000 it delivered all audio, at a delay p99 of 116 ms, paused much of the video and disconnected nobody †.
Checks 8 and 19 report such long pauses as violations. On 32 cores, the load generator saturates the machine before the node does.

## The peak with thinned media

60 nodes, 6,000 rooms and 45,000 participants ran once per scenario on 143 virtual machines, most with 3 cores, with TLS to the store. Their network is a tunnel that carries little traffic, with a one-way delay p99 of
29 to 52 ms, so **all media was thinned**: one sender per room, at 2.5 packets a second per track, and at 15 on the 800 pinned participants. The built-in scenarios keep full media on those 800.
Outside those 800, join and restore times thus include up to 400 ms of waiting for a packet. All restore times include a deliberate lag of 20 ms plus clock skew. The targets are those for loopback.

| Scenario | Result | Target |
| --- | --- | --- |
| `peak-faults` | All joined in 60 s, at p99 **510 ms** | 1 s |
| | The node with 800 killed: p50 138 ms; p99 **229 to 292 ms** by room size for its 800, and 448 ms with its thinned rooms | 250 ms, missed |
| | One paused: max **800 ms** for its 800, and p99 922 ms with its thinned rooms | 800 ms |
| | Six killed at once: p99 598 ms, and 234 until negotiated | |
| `peak-rolling` | 60 restarts in **4 minutes**. **127** of 32 million deliveries lost, 126 of them by one client machine, whose packets through one node were up to 7 s late over a minute after that node's restart | 5 minutes; 0, missed |
| | Acknowledgement p50 18 ms, p99 **80 ms** | 25 ms, missed |
| Busiest node over the mean | **1.10** both 18 s after losing six and after the restarts | 1.3 |

One 32-core machine runs the 60 nodes on loopback with fewer participants:

| Scenario | Runs | Result | Target |
| --- | --- | --- | --- |
| `peak-changes`: 5,180 thinned participants make 1,700 requests a second, where the peak has 1,800 | 2 | Acknowledgement p50 5 ms, p99 **11.8 ms** | 25 ms |
| `peak-single-faults`: the full reference load on the failing node, beside 2,200 thinned participants | 3 | For the 800, at most **247 ms** after a crash and **671 ms** after a pause. With the node's thinned rooms, p99 322 and 671 ms. On a slower host, the crash's p99 in the 40-person rooms was 239–270 ms | p99 250; 800 ms |

| Nodes, on 74 machines at most † | Cores per 1,000 participants: nodes; store | MiB per participant | Acknowledgement p50; p99 |
| --- | --- | --- | --- |
| 6 | 0.78; 0.35 | 0.17 | 16; 44 ms |
| 20 | 0.84; 0.19 | 0.16 | 15; 47 ms |
| 60 | 0.78; 0.09 | 0.17 | 28; 132 ms |

## An hour of churn

`churn` ran 10,080 rooms, with 1,600 thinned participants at a time, on 12 cores. It had no takeover and lost no packet. The first three rows are sums over its three nodes.

| Mean from minute | 0 | 10 | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- | --- | --- |
| Memory, MiB | 333 | 380 | 419 | 411 | 413 | 403 |
| Descriptors | 3,150 | 3,247 | 3,250 | 3,245 | 3,248 | 3,252 |
| Goroutines | 3,630 | 3,762 | 3,770 | 3,759 | 3,761 | 3,771 |
| Peak store database; with etcd's log files, MiB | 16; 138 | 16; 199 | 16; 199 | 16; 260 | 16; 260 | 16; 321 |

etcd deletes all but its last five log files of 61 MiB, a limit that the hour did not reach.

With three times the joins on a saturated 8-core machine, joins took up to 12 s at p99. Nodes that were starved of CPU time for seconds lost packets, which gave up to **17 violations** of check 8 in 8 minutes ([details](overload.md)).

## Store benchmark

[The benchmark](../../docs/contributing.md#store-benchmark) with the members and all 60 nodes on one 32-core virtual machine, one run each. The rows marked † used TLS.

| Flags | Offered, achieved per second | `commit call` p50, p99 | `commit` p99 | Renewal p99, max | Cores per member |
| --- | --- | --- | --- | --- | --- |
| `--leases-per-node 1 --commit-rate 3720 --duration 25s` (45,000 participants) † | 4,320, 4,290 | 3.5, 16 ms | 19 ms | 18, 50 ms | 2.3 to 2.7 |
| `--duration 60s` | 13,000, 12,943 | 28, 260 ms | 647 ms | 287, 438 ms | 2.3 to 3.4 |
| The same † | 13,000, 12,988 | 11, 217 ms | 360 ms | 236, 367 ms | 3.3 to 4.0 |
| `--duration 65s --member-rtt 2ms --fsync-delay 5ms` † | 13,000, 12,884 | 69, 283 ms | 1,753 ms | 295, 385 ms | 2.4 to 2.6 |
| `--commit-rate 40000 --duration 10s` (saturated, before any compaction) † | 41,800, 29,033 | 77, 385 ms | 5,898 ms | 393, 462 ms | 3.3 to 3.4 |

After a minute at 13,000 per second, a member has a database of 200 MiB, 630 MiB on disk with the log files that etcd has not deleted, and up to 850 MiB of resident memory.

## A store with closed rooms

`go run ./bench/store --leases-per-node 1 --commit-rate 3720 --closed-rooms 360000 --duration 30m` stayed between 641 and 718 MiB in use, with a peak RSS of 2,235 MiB per member.
This is one run of the current compaction, on a 32-core machine that other tests overloaded for part of the time. Its lease renewals had a p99 of 827 ms, which is above the lease timeout.
