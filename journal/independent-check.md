# An independent check of the promises

The load tool's checker knows nothing of moderation, webhooks or damaged disks, so `tests/promises` has its own recorder and model.
Only an injected fault excuses a gap there. The SDK's `reconnecting` state does not, because a stuck SDK would excuse itself.

Against 7e82ea8 it found the known faults. A disk rollback gave 387 violations of durability and 192 of the single order. Another
run gave 13 of moderation, 2 of admission, and a lost ban in a series with bit flips.

Loaded runs had 6 nodes, 12 rooms of 3 to 24 participants and 120 s of faults, with about 4,500 events and 1.5 million packets each.
Their violations traced to four wrong assumptions of the checker:

| Report | Cause |
| --- | --- |
| Rosters differed | The model moved a repeated subscription to the end of `exceptions`, which is ordered oldest first |
| A session ended with `leave_timeout` | That is documented. It is now accepted only if outages cover the wait |
| Audio stopped while the store was down | One end had called `Leave`, which stops media before it commits |
| A session was replaced without a cause | A moderator removed the replacing session before its welcome |
