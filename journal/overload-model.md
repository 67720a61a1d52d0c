# A model of 60 nodes in which work takes time

## Problem
22e1635 [collapsed at the peak](peak-with-media.md), and no test could show why. `internal/tools/sim` has 2 to 4 nodes, and its steps take no time.
The collapse needs both size and cost: lateness causes work, and that work causes more lateness.

## First version
`internal/tools/overloadsim` runs the real agents, replicas, failure detectors and SDK state machines of 60 nodes and 45,000 clients on a virtual clock.
An agent's step lasts three times its measured thread CPU time. After 12 nodes lose the store for 3 s, 43,900 clients are unserved at 12 s, and the cluster recovers at 22 s.

## What still fails
The known issues list the longer faults that exceed the limits.
