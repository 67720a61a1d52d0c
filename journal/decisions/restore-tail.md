# The restore tail on lossy links

**Problem.** With replicas, `field-crash` had a p99 of about 570 ms and `field-pause` about 650, against targets of 520 and 600. A member of a class waits for nine keyframes
of six packets over two legs. At 2% loss, 89% of them need a repair, which costs another round trip of 170 ms.

## Result

Alternating runs of `rsfu load run SCENARIO --seed N` for N from 1 to 3, on 32 cores. Times are p50; p99 in ms.

| Scenario | Before (51bba2f) | After (05a1515) |
| --- | --- | --- |
| `field-crash` | invalid, 176; 565, 199; 583 | 170; 502, 172; 390, 186; 386 |
| `field-pause` | invalid, 271; 642, 261; 674 | 212; 435, 250; 465, 243; 453 |
| `hd-limited-crash` | 657; 1,408, 654; 1,528, 634; 1,132 | 628; 1,532, 617; 1,171, 555; 1,688 |
| Its 8 Mbit/s rooms alone | 412; 452, 416; 435, 414; 430 | 401; 422, 397; 423, 416; 432 |

The host was starved during the first "before" run: its field runs failed and timed only 40 participants. `hd-limited-crash` also failed in that run and in the third "before" run,
and we did not examine why. All "after" runs had 0 violations. Node CPU is unchanged.

The p99 of `hd-limited-crash` is the slowest of 50 participants. It was higher in two of three pairs. On 8 Mbit/s, more packets were
withheld by pauses: 3,000 to 6,700 against 1,800 to 4,100, of a million.

## Each change

Commit 560e4a7 has a switch for each change, and a test that runs the real engine and clients on a virtual clock, with a detection time of 35 ms:

    RSFU_EXPERIMENT=rtt,parity go test ./internal/forward -run RestoreTail -v -tail.runs 25 -tail.cases poor,bursty,hd-8m

The rooms are those of the field load on poor links, in 15 to 25 faults. "Field" is the percentile that corresponds to the field load's p99. Most rows were measured on
earlier drafts of that commit. The single changes were not measured on real processes.

| Change | p50 | p99 | Field |
| --- | --- | --- | --- |
| None | 522 | 727 | 596 |
| Retries timed by the handshake's RTT | 532 | 922 | 727 |
| And a keyframe's NACK at once | 522 | 911 | 712 |
| And twice | 518 | 698 | 593 |
| And its last packet twice | 510 | 672 | 552 |
| And its first and late packets twice | 507 | 576 | 551 |
| The same, with every packet twice on the uplink | 378 | 558 | 544 |
| The same, with every packet twice on both legs | 363 | 535 | 386 |
| The RTT and parity alone | 362 | 518 | 383 |
| **The RTT, both NACK changes, late packets twice and parity** | **361** | **393** | **382** |

**The correct RTT alone made the tail worse.** The default of 80 ms had caused 1.74 keyframes per camera, and the second one was accidental redundancy.
NACKs alone cannot get below about 550 ms, because nearly everyone needs one.

**Bursts of loss defeat it.** When half of the lost packets take the next one with them, the median falls from 503 to 367 ms, but the field figure goes from 562 to 577.
A browser as a subscriber gets copies of the first and last packets instead of parity. With those on both legs, the figure is 551, or 592 with bursts. No real browser was measured.

## Copies or parity

The plan was to send the first keyframe twice, within the link's known capacity. A standby link has carried nothing, so its capacity is unknown.

| Way to learn it | Why we did not build it |
| --- | --- |
| The old link's steady rate | It does not tell a full link from an empty one |
| The spacing of a frame's packets | 20 ms of jitter hides it for frames of a few kB |
| A probe on each standby link | About 100 kB per phone, and stale after a change of network |

p50/p90/p99 on limited links, in 6 faults:

| Link | None | NACKs, first and last twice | Every packet twice | Parity per 16 packets |
| --- | --- | --- | --- | --- |
| Poor, 3 Mbit/s | 647/753/871 | 675/740/887 | 770/866/1,066 | 685/756/996 |
| Poor, 5 Mbit/s | 583/666/777 | 563/626/658 | 513/708/871 | 442/620/653 |
| Poor, 10 Mbit/s | 543/581/767 | 527/567/592 | 407/426/583 | 381/397/407 |
| Four 720p cameras on 8 Mbit/s | 423/441/445 | 418/432/873 | 1,082/3,926/4,035 | See below |

Two Reed-Solomon datagrams recover any two losses for a third to a tenth of the bytes, which is little enough to send without knowing the capacity. They cover the encrypted
datagrams, so SRTP authenticates the result. The price is a format that only the Go SDK and the node speak, and about 40 ms on 3 Mbit/s.

## The cliff at 8 Mbit/s

Four keyframes overflow that link even without redundancy, and their repair keeps it full for 500 ms. In 60 faults:

| Variant | p50/p90/p99 | Pauses per participant |
| --- | --- | --- |
| None | 422/438/453 | 0.020 |
| Only the first frame left out of a stream's bitrate | 422/438/451 | 0.005 |
| Parity per 16 packets, and retransmissions twice | 432/612/3,788 | 0.638 |
| Retransmissions once, and the first frame left out | 426/438/1,058 | 0.168 |
| And a higher loss threshold in the first window | 426/440/1,058 | 0.170 |
| **Parity per 32 packets instead** | **418/431/442** | 0.045 |
| And the higher rate of two congested windows as the capacity | 418/431/442 | 0.037 |

We guessed that the first window caused the verdict. A trace showed that the loss falls in the second, and that the capacity is then underestimated because retransmitted
bytes are not counted. Neither change to the detector was kept.

## The ends of a moved stream

`field-restart` lost 113 packets. No later packet reveals a lost last one on the old link, and downlinks on the new link start at the first audio packet that arrives.
The publisher now repeats both packets, and a deactivated replica repeats its last one to each subscriber.

In alternating runs with seeds 1 to 3, it lost 127, 203 and 105 packets before, and 59, 9 and 10 after, of 5.6 million. The SDKs dropped about 20,000 more duplicates.
We did not attribute the remaining losses.
