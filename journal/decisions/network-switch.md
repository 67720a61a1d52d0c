# A network switch

**Problem.** `field-switch` took 142 ms at p50 and 870 ms at p99. On a link of 150 ms, signaling took three round trips, and media took two plus the repair of a keyframe. Either one alone held the tail.

Times are in ms, from `rsfu load run` on 32 cores, as the range of three runs with new seeds. "Poor" is the field's rooms on 150 ms with 2% loss (124 switches a run). "3 Mbit/s" is 12 rooms of 12
on 80 ms, with 1 Mbit/s up (72 switches). "To 3 Mbit/s" switches those rooms from an unlimited link (44). The gap is 500 ms unless stated.

## Result

Commit 3c142e0 against 3973ce5, alternately. The first has replicas and keyframe parity. Its signaling took 561 to 605 at p50, far above the release's whole restore, for a reason that we did not trace.

| Case | Before | After |
| --- | --- | --- |
| `field-switch`, p50; p99 | 561-605; 1,051-1,324 | 141-143; 444-488 |
| Its media alone | 140-142; 655-716 | 141-143; 438-451 |
| Its signaling alone | 561-605; 1,041-1,304 | 71-73; 357-369 |
| 3 Mbit/s, p50 | 808-844 | 441-510 |
| Its media alone, p50; maximum | 410-438; 732-2,716 | 441-503; 1,096-2,007 |
| 3 Mbit/s without a gap, media p50; maximum | 330-358; 2,112-2,293 | 218-223; 408-415 |
| To 3 Mbit/s, media p50; maximum | 544-656; 1,111-3,257 | 541-551; 808-1,058 |
| Unnotified at 80 ms, p50 of audio; video; signaling | 791-799; 943-958; 661-665 | 448; 703-710; 1,150-1,179 |

The p50 misses its target of 120, and two of three runs miss 450. Two figures got worse:

- The median of media on 3 Mbit/s. An earlier comparison of the same media changes gave 388-390 against 389-392, and we did not find the difference.
- Signaling after an unnotified switch. Media now returns first, and a client whose media flows waits longer before it redials. A move after a probe should start the search at once.

On 3 Mbit/s, check 8 reported a video pause of 7 s in one run before and in two after.

## Replay or keyframe

Nothing is known about the new path until a round trip after the node has started to send.

| Design | Media p50 | Its cost |
| --- | --- | --- |
| Keyframes only | Field 140-142 | |
| Replay up to 192 KiB at 5, 10 or 24 Mbit/s | Not usable: the machine was overloaded | A pair on 2 Mbit/s went from 532 to 1,105-1,260, at every rate |
| Replay at the rate at which the previous path delivered bursts (commit 4a71efe) | Field 102-103. Poor 438-454 against 583-588 | None on a link that was slow before. To 3 Mbit/s: 596-722 against 396-542, and audio 228-236 against 114-122 |
| The same, and request keyframes too | Poor 410-421 | To 3 Mbit/s: 743-791 |
| **Replay a gap that is no larger than the stream's keyframe** | Field unchanged | The same bytes as before, or fewer |

We guessed that pacing would make a large replay safe. It does not, because a rate that beats a keyframe also overflows a slow link. The previous path's rate meets the target for p50,
but a switch from Wi-Fi to a weak cellular link is the case that matters most. The load tool's keyframes are five frames large, so only its short gaps are replayed.

## A browser's first limit

In `npm run benchmark:lessons -- class-switch`, a student in a class of 25 moves from 20 to 1.5 Mbit/s without an `online` event. The node sent 4.7 Mbit/s and 25 keyframes into a queue of 150 ms, and found the limit only after it had lost the tutor's keyframe and the screen's.
The runs shared six cores of a busy machine.

| The new link starts | Runs | Audio lost in 20 s | Tutor's gap | Screen's gap | All cameras after the return to 20 Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Unlimited | 1 | 2.2% | 1.6 s | 4.7 s | 1.4 s |
| At 1.2 Mbit/s, probed after 2 s | 2 | 0% | 1.0 s | 1.6 to 1.7 s | 4.3 to 4.6 s |
| **The same only above 2.4 Mbit/s of video, probed after 700 ms** | 1 | 0.2% | 1.2 s | 1.4 s | 1.3 s |

The return is fast in the last row because the videos were then at their lowest levels, and below the threshold. A class that moves between two fast links pays for the limit: most of its cameras pause until the probes end it.
The tutor's gap is 0.7 to 1.0 s even on the fast link, of which 500 ms are the silence after which the SDK dials. The Go SDK keeps the unlimited start, because it notices a switch at once and its keyframes have parity.

## The publisher's keyframe

| Change | Gain |
| --- | --- |
| A keyframe as soon as the socket is new | On poor links the publisher's video reached its classmates in 196-411 at p50, against 388-565. This run also had the next two changes. On a 2 Mbit/s uplink, p50 rose from 498-507 to 538-539 and p90 fell from about 639 to 556-567; audio's p90 rose from about 140 to 210 |
| After an outage, request the last two packets if it ends inside a frame | Not measured alone. The first version did so after every outage, and the median on 3 Mbit/s rose from about 400 to 473-543 |
| Send keyframe requests twice | Not measured alone. A lost request cost 290 in a trace |
| Repeat the first check after 10 ms instead of 25 | Not measured alone |

We did not try resending the publisher's gap, which would be a burst on every subscriber's link.

## The early hello

In one overloaded run of the poor rooms, signaling's p50 and p90 were 581 and 894 without it, 396 and 698 on one connection, and 371-376 and 421-442 on two. A second connection
therefore starts at once, with any `Dial`. Both get the same replies, because the reply is as likely to be lost as the request.

| Option | Verdict |
| --- | --- |
| The plain hello in a header | Proxies log the secret |
| A proof from the secret's hash | Whoever reads the store could make one. If it only released the welcome, requests would save nothing |
| Frames behind the request, before its response | RFC 6455 forbids it, and a proxy may drop or log them |
| **Encrypt the hello under a key from the secret and the node's incarnation** | The state machines see an ordinary hello |

What a captured request can do:

| Replay | Result |
| --- | --- |
| At the same node, after the confirmation or a later welcome | An ordinary connection that needs the secret |
| While the original is pending | It may take the second connection's slot. It gets ciphertext, and its messages are refused. The client may have to redial |
| At the standby, at another node or after a restart | No such key exists there |
| At the old owner after a move | Refused if the client has had a later welcome there. Otherwise as in the next row |
| The node never received the original | The hello is routed once, like one that the network delayed, and applies only the client's own requests. Nobody can read or write on that connection, which ends after 5 s. It can extend the session by one resume window. The client has closed the connection that it would displace |

The cost is that a node keeps each session's secret in memory, until 30 s after its last connection.

## Not measured

The kernel's network stack, with TLS and DNS.
