# Where a restore's time went in release 22e1635

This is the starting point of [hedged audio](hedged-audio.md). It was measured on otherwise idle 32-core AMD EPYC virtual machines, on loopback, in three rounds of
`rsfu load run field-NAME --seed SEED`. Times are in ms. CPU is CPU-seconds in 15 s, and a run delivers 5.1 to 5.7 million packets. No run had a violation.
The host withheld CPU time in the second round.

Detection and media are the phases' p50, and then their mean over the slowest 1%. The claim, the resume and the negotiation took 0, because the standby's link needs none. For a switch, the detection column has the p50 and p99 of signaling.

| Scenario | Seed | Restore p50/p99/max | Audio p50/p99 | Detection | Media | Packets lost | CPU nodes/store/clients |
| --- | --- | --- | --- | --- | --- | --- | --- |
| crash | 3814 | 166/373/374 | 118/328 | 53, 118 | 115, 255 | 28,232 | 60/5.7/160 |
|  | 5773 | 174/379/380 | 168/329 | 71, 117 | 120, 263 | 29,573 | 74/7.1/186 |
|  | 15656 | 159/369/561 | 120/323 | 64, 110 | 110, 319 | 27,635 | 58/5.4/153 |
| pause | 16616 | 379/606/679 | 379/543 | 275, 334 | 111, 281 | 86,333 | 63/6.2/171 |
|  | 17988 | 414/600/604 | 390/558 | 289, 347 | 119, 256 | 87,753 | 77/6.5/191 |
|  | 11596 | 406/607/705 | 383/548 | 287, 351 | 108, 269 | 85,981 | 64/6.1/172 |
| host-loss | 32113 | 393/622/774 | 357/560 | 292, 351 | 112, 318 | 92,717 | 62/4.7/164 |
|  | 28450 | 383/602/715 | 332/559 | 267, 331 | 117, 286 | 87,087 | 76/5.8/195 |
|  | 2215 | 398/612/787 | 400/569 | 292, 352 | 111, 283 | 90,734 | 69/5.5/185 |
| switch | 29286 | 140/440/456 | 58/217 | 73/358 |  | 79,280 | 60/6.4/162 |
|  | 6230 | 146/629/719 | 59/372 | 77/594 |  | 84,321 | 73/7.5/186 |
|  | 10723 | 142/446/450 | 58/217 | 73/354 |  | 76,959 | 69/7.0/185 |

## The limit

A restore was detection, one trip to the publisher, the wait for its next frame (up to 33, 40 or 67 ms), one trip up and one down. A trip takes 15 to 18, 40 to 50 or 75 to 95 ms.
Detection at the standby takes 260 ms for a silence, and about 30 ms for a crash. These limits are calculated from those values, without loss or CPU time.

| p50/p99, ms | Crash | Pause, host loss | The same, detected in 100 ms |
| --- | --- | --- | --- |
| Measured | 159–174/369–379 | 379–414/600–622 | |
| Limit of that design | 148/370 | 379/601 | 218/442 |
| With an immediate keyframe | 101/317 | 331/547 | 171/387 |
| The standby has the packets | 99/243 | 300/355 | 140/243 |
| Both nodes always forward | 100/244 | 100/245 | 100/243 |

The machines were waiting, not computing: the measured times equal the limit. The slowest 1% were all on the 150 ms links. They waited 110 to 118 ms (crash) or
331 to 352 ms (silence) to be told, and 255 to 319 ms for a frame and two trips. Only another design could do better.
