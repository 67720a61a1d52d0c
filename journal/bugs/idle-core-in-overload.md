# A node with 2 cores dropped audio while one was mostly idle

**Found by** the load tool. Even with [prompt shedding](late-shedding.md), the nodes of `two-core-hd-crash` dropped 238,798 packets as `overload`, and the survivors used 1.4 cores each.

**Cause.** Such a node had one worker, and its dispatcher forwarded on the other core. But the dispatcher runs only batches of up to 500 packets. Once the node is behind, every large room exceeds that,
so the node loses nearly half of its capacity just when it is overloaded. The one worker could not decrypt the cameras and forward the audio.

| Option | Verdict |
| --- | --- |
| The dispatcher runs large batches | It reads nothing meanwhile, and no shedder sees the delay in the kernel |
| A further worker only while rooms shed video | More state in the pool, for the same effect |
| **Two workers by default** | Built. Utilization still refers to one, so the node refuses new rooms at the same load |

With two workers, the scenario had no such drop and no missing packet, and its largest delay fell from 1.7 s to 0.9 and 0.8 s. That is one run before and two after, on a busy machine.

**Cost.** On 2 cores, no share is left to signaling and lease renewals, which depend on the Go scheduler during an overload. No client lost its connection in these runs. `--media-workers 1` restores the old behavior.

**Test.** `TestTwoCoresGetASecondWorkerWithoutAHigherOverloadThreshold` covers the defaults. Only the scenario shows their effect.
