# How much of an outage to resend, and how fast

## Problem

A standby that [continues a transport](moving-transport.md) has the publishers resend the outage. Its restore time on the field load had grown from 466 ms at p99 to about 1 s, and nobody had tried it on a link with little spare capacity.
Unless stated, each figure is one run on 5 cores of a machine whose load average was 60 to 180, so it only ranks the options.

## The regression

The rules for scarce capacity were the suspect, and the cause was one step further. A node takes the hedged audio of any large takeover as a warning, and [reduces all cameras](camera-reduction.md) by 60% in advance.
That reduction ended the duplicates, and left each subscriber 5 repairs of video, on an idle machine with 32 cores. It needs 30,000 hedged packets a second, which is why runs with 100 clients never showed it.

The engine now ignores such precautions for the 600 ms of a resend, and reacts only to loss or shedding. The agent decides beforehand instead: a node that reduced or shed in its last two samples, or that has seen a second node fail, uses the second links.
On the field load, one pause then had a p99 of 462 ms, against 1,033 ms at d28a6f7.

## The size of the burst

That run still filtered 116,000 duplicates, six times as many as on two links, and the generator's lag rose with them.

| Part | Change | Effect |
| --- | --- | --- |
| Six to nine advance packets per stream | The Go SDK tries the next two rollover counters when a packet fails authentication, and gets none | A lost advance can no longer waste a burst, or stall a stream after a reclaim |
| The outage's audio, which the copies had delivered | It is cached, and sent only on request. The SDK cancels the requests for what it has merged | |
| Both together, with 116 clients | | 11,100 to 12,800 duplicates in three crashes, against 18,800 in one |

## Links with little spare capacity

`tight-links-crash` has paced cameras of 1.2 Mbit/s on links of 1.8 to 8 Mbit/s with a queue of 100 ms. They carry their streams, so they have no limit, and no pacer. The outage arrived at once and twice, most of it was lost, and so were its repairs.
The second column is a pause instead, with 20 ms of jitter and 0.5% loss. Each cell is the restore's p50 and maximum in ms, of 37 participants.

| Step | Crash | Pause |
| --- | --- | --- |
| Two links | 379; 576 | 629; 853 |
| Resend at once | 412; 4,425 | |
| Pace where a burst has queued for 40 ms, at that burst's rate. New video bypasses the SDK's pacer | 220; 1,203 | |
| New video waits behind the outage, and the rate is at least 1.5 times the streams' | 253; 1,422 | 574; 4,091 |
| Always pace the uplink, and a downlink above 2.6 Mbit/s | 238; 2,047 | 451; 1,704 |
| **The same, without the bug below** | **239; 437** | **437; 789** |

- **No queue is no evidence of capacity.** A camera that paces its keyframes never tests a link of 4 Mbit/s, and a pause's outage with its duplicates is 180 kB. So an uplink gets only the rate that its bursts have shown.
- **The same rule does not fit a downlink.** A class's small cameras start one by one, so by calculation its bursts show only about twice its rate, and pacing would end the duplicates on the field load's slowest links. A downlink of up to 2.6 Mbit/s that has never queued therefore still gets one burst, of up to 200 kB with the duplicates. That is the weakest rule here.
- **A probe** would measure the capacity, but overflow the same links at every join. Not built.
- **The SDK sends the outage's last packet first.** The node would otherwise take a pause of the pacer for the end of the outage, and start other downlinks inside it.
- **Two bugs of ours.** The SDK marks every packet as a random access point, so the pacer took each one for a keyframe and dropped its backlog; we first blamed the measurement of the rate.
  And 1.5 times a tiny payload is less than its headers, which failed 4 of 72 runs of the tests of moves under stress. The rate is now at least 500 kbit/s, and 200 such runs passed.
- A move also used to forget the uplink's limit, as a change of networks does. It now keeps it.
