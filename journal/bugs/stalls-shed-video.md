# Two short stalls paused all video

**Found by** the independent tester of the media fixes. It is a regression of the fix for [late shedding](late-shedding.md).

**Symptom.** A node that used under a quarter of its cores was stopped for 300 ms and, 5 to 20 ms later, for 400 ms. It paused all video of some rooms, for over 20 s if that recurred.
If the load generator was stopped too, no packet showed a delay, and check 8 rightly reported the pause.

**Cause.** The shedder took two growing waits for an overload. A second, longer stall during the first one's backlog gives the same waits.

**Options.** Three growing waits would act later in a real overload, and three stalls would still count. The workers' busy time includes a stall that interrupts a batch.

**Fix.** The process must also have used half of its workers' CPU time between the two batches. It reads that time only before a batch that has waited 250 ms. The checker is unchanged.

| The tester's cases, on a busy machine | Runs with pauses | Failed runs |
| --- | --- | --- |
| Without the condition | 9 of 9 | 7 |
| With it | 0 of 9 | 0 |

`two-core-crash` with seed 601 had no violation for missing packets in 2 runs. Both had long pauses, as before, and the generator fell behind.

**Cost.** A node that other processes leave under half of its workers' CPU time sheds video only after a period of four batches, as it did before that fix.

**Test.** `TestShedderDistinguishesConsecutiveStallsFromOverload`.

The [overload controller](../decisions/overload-controller.md) has since replaced the shedder and these tests.
