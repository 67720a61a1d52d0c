# Two recorders overlap in a planned change

## Problem

A room admitted one recorder, so one that got SIGTERM had to leave before the next could join. Every upgrade of the recorders cost each lesson 0.5 to 0.9 s at the median and up to 2.6 s,
plus the wait for keyframes.

## Options

| Option | Verdict |
| --- | --- |
| Always two recorders | Doubles their cost and the nodes' downlinks, for a change that is rare. It would cover a crash too |
| The first recorder polls the admin API until its room is no longer pending | `--room` has no admin token, and a room would still have to admit the second |
| The successor reports that it has every keyframe, and the room then ends the first | A still screen or a muted camera never gives that proof, so it needs a timeout anyway |
| **The first asks for a successor, learns of its join by an event, and stays for 3 s** | Chosen. One request and one event, which only that recorder sees |

The wait for a successor is 4 s, so that both together end before Docker's SIGKILL at 10 s. The recorder keeps recording while it waits, so a stop without a successor loses nothing more than before.
[The measured overlap](../../docs/performance.md#recording) covers the successor's wait for keyframes.

## What the overlap broke

- `rsfu compose` mixed every file, so the overlap would have been an echo. It now takes each time from one part, and changes half a second before the first one's end, where that is complete.
- Both timelines have the events of the overlap. The merged one drops the second copies by their sequence.
- A new part wrote a `not_recorded` gap from the last progress that it found on disk, which trails a running recorder by a flush. A successor knows from its own roster entry that there is none.

## Breakout groups in the video

The recorder hears every group, and their mix is unintelligible. A video therefore has one group's view. `--group` falls back to the main group while its group has no member, which gives that
group's whole lesson without cutting and shifting the clips.
