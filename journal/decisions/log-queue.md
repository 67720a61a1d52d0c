# Logging without waiting

## Problem
A node wrote its log through a queue that blocked when it was full. With a standard error that nobody read, rooms froze at their next line after about 16,400 lines, and 68 of
100 new rooms could not be joined. The node kept renewing its lease, so no room moved, `/readyz` returned 200, and it still ran 30 s after SIGTERM. A closed standard error ended
the process with SIGPIPE.

## Options
Only the last was built, and none was timed.

1. **An unbounded queue.** It turns a blocked pipe into an out-of-memory kill.
2. **A non-blocking descriptor.** The flag belongs to the open file, which the parent shares. It has no effect on a regular file, and a short write splits a JSON line.
3. **Fail the readiness check, or exit.** A stuck log collector would then move or end lessons on every node at once.
4. **Drop lines in our own logger.** etcd and other libraries write to `os.Stderr` themselves, and would still block.
5. **Replace `os.Stderr` with a pipe that a goroutine always empties into a bounded queue.** It covers every logger, in nodes and in store members.

The queue holds 16,384 lines. When it is full, new lines are dropped, because the oldest ones tell how an incident began. `rsfu_dropped_log_lines_total` counts them, and one line
reports their number once the destination has caught up. SIGPIPE is ignored, and an exit waits for the queue for at most 1 s.

## Costs
Each line passes through one more pipe. The runtime writes a crash directly to the original descriptor, so it is never dropped, but the lines that are still queued are lost.
The bound is in lines and not in bytes.
