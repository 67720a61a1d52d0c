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

## Review of those four corrections

They were made by the checker's author after failures, so someone else compared each with its promise.

| Correction | As strict as the promise? | Change |
| --- | --- | --- |
| Order of `exceptions` | Yes. Rosters are still compared exactly | None |
| `leave_timeout` | No. An SDK that gave up after 1 s of an outage passed, and so did a session that then stayed in the room forever | The timeout must last 30 s, and the session must end within 45 s of stable time |
| Media ends at `Leave` | Yes for delivery, but nothing checked the behavior that it relied on | No packet may be sent or received 1 s after the call |
| Join removed before its welcome | No. One failed join excused any number of `joined` events, even if their sessions stayed | It excuses one, and the log must end that session for the reason that `Join` returned |

Each change has a history in `checker_test.go` that the earlier checker accepted.

## A fifth correction

One loaded run with replicas reported that an unmute had lifted a moderator's mute. The student had reloaded the page, seen the mute in the roster of its welcome, and
unmuted 1.1 s later. The check compared the request with the first time at which any client got the mute's *event*, and the other clients got it later.
It now asks whether that session itself had the mute, from its welcome or from an event. That also rejects an unmute made after only another client saw the mute.
