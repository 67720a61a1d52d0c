# Running the checks side by side

## Problem
`.ci/run` took 46 minutes, nearly all of it in waits for real-time faults, one package after another. Removing `-p 1` was no option: tests with real-time limits fail on saturated cores.

## Measurement
On 32 shared cores, the Go packages of 22e1635 added up to about 750 s and the 22 browser files to 370 s. The longest single package was `tests/faults`, with 200 s. No package had to be split.

## Options
| Option | Verdict |
| --- | --- |
| Five fixed groups with fixed cores | It needs tuning after every new test, and a second layout for two cores |
| `go test -p N` without pinning | A simulator or a race build takes the cores of a fault test |
| A queue of jobs over slots of four pinned cores | Built, on `xargs` and `taskset`. Two cores are one slot, which is the former serial run |

Everything is compiled first, with all cores, so that a job mostly links and runs. The long packages start first.

## Results
| Tree | Jobs | Time | Machine |
| --- | --- | --- | --- |
| The release's tests | 48 | 5 min 38 s | Load of about 50 from other work |
| With the overload model, messages and ten files in Firefox | 67 | 8 min 20 s | Load of about 60 |
| b48b347 | 68 | 7 min 4 s | Idle, with a warm build cache |

The overload model is the longest job, with 700 s of CPU time. In a third run it shared its four cores with other work, and had not ended after 9 minutes.

The first `.ci/quick` took 147 s, because all unit tests were one serial job. As five jobs they take 60 s on the idle machine, with a warm lint cache.

## The data of older releases
The upgrade test built 7e82ea8 and a57428b. Each has now left a cluster directory of 200 kB in `tests/upgrade/testdata`.
Bans expire after 48 hours, so those releases wrote them with a clock that is 100 years ahead, through a build overlay of `time.Now`. A member's data holds its peer address, so that test uses fixed ports under a file lock.

## On two cores
With two cores per job, the 68 jobs added up to 60 minutes, without the build. That run found a real regression [in Firefox](browser-redialing.md), and a test that relied on SIGSTOP being synchronous.
