# The test of refused stale writes failed now and then

**Found by** repeated runs of `paused-owner`: 13 of 32 counted no refused write, although no promise was broken.

**Cause.** The owner was paused for 7 s, which exceeds the timeout of a commit. When it woke, the expired timer raced with the store's refusal, and only a refusal is counted.
A trace of a failed run showed all three commits ending with `context deadline exceeded`.

**Fix.** `paused-owner` keeps its faults and its other assertions. The count is asserted by `stale-writes`, in which the woken owner is still isolated and retries its commits. The retries reach the store well within their timeout.
