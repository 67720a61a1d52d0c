# Skipping a refused webhook

## Problem
A receiver answered one `participant.joined` with 400. The 21 later webhooks expired with it after an hour, and were never attempted. But receivers also answer 400
to a wrong signature, and that mistake must lose nothing for an hour.

## Options
1. **Skip after several 4xx answers.** A wrong secret would discard every webhook within seconds.
2. **Skip if another room's webhook was accepted recently.** A node with one room never learns anything.
3. **Send a later webhook as a probe, and skip only once one is accepted.** Chosen; the others were not built.

The receiver may have been repaired between the refusal and the probe, so each earlier webhook gets one more attempt. Every webhook is tried once as a probe, which
passes a run of 100 refused ones within 10 s in the test. After that, each retry adds one probe, so a wrong secret at most doubles the retries.

The cost is that a probe arrives early, and again in its turn. A refused webhook without a successor is retried for the hour, and blocks nothing.
