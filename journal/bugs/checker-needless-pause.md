# The checker passed a needless video pause

**Found by** a comparison of the checks with the promises. A node may pause video only for a congested link or its own overload. On a lossless link, the checker passed any pauses of up to 20 s.

**Cause.** A history had no evidence of overload, so the allowance for it always applied.

| Option | Verdict |
| --- | --- |
| Ask the nodes whether they shed video | The checker would trust what it checks, and a node that was killed does not answer |
| Use the delays at the ends of packet runs | A run can last the whole phase, and a queue that grows slowly does not end it |
| **Let each client record when a stream is delayed** | Built |

**Fix.** A client records when every packet of a stream has been 20 ms late for 100 ms. A node sheds video at 40 ms for 1 s. The allowance on a lossless link now covers only
the 20 s after such a record in the room, or after an outage of the subscriber. A history of an earlier release is judged as before.

The first version reported three pauses in `two-core-crash` that an overload during the joins had caused, before any packet could show it. A pause of a stream that delivered nothing between 3 and 2 s before it therefore has the allowance too.
That includes a stream that starts again after a mute, a new subscription or another pause, so a needless pause passes there. Limiting it to the first start could fail a correct run:
a room whose tracks were all silent during an overload has no packet that could show the delay either.

**Cost.** At most one record a second per client. Earlier releases cannot check a history that has one.

**What remains.** A delay shows that some process or link was slow, but not which. On a busy machine, a needless pause can therefore still pass.

**Test.** The cases `without a delay`, `after one late frame` and `long after a delay` of `TestPauseDoesNotHideDefects`.
