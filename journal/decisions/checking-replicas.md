# Checking replicas, links and layers

With replicas a client has several negotiated links, and a node that is not the owner may forward. The load tool's checker assumed one connection, one
transport and one forwarder. Its author did not write the server or the SDK.

## What replaced each assumption

| Assumption | Replacement |
| --- | --- |
| A session is served again at its next welcome | At a welcome of an owner or at an activation. The old deadline still applies to the welcome, as a second check |
| No restore is due while the store is down | It is due if both ends had a link to the named standby. The clients' records decide that, not the server |
| An outage excuses gaps until the next welcome | For media it ends at the activation, so a standby that loses packets during a store outage fails check 8 |
| Only the new owner's packets count | Any node's, except those that the failed node got during its fault. A kill is recorded just before it takes effect, so they would give a time of 0 |
| Only one transport negotiates | Checks 15 to 17 and 19 cover every link. The SDK traces only the owner's, so rollbacks on the others are inferred from the messages |
| A handover may lose packets above 350 ms RTT, or when a client negotiates late | Both exemptions are gone. `phone-restart` lost 0 of 215,697 packets on its lossless links of 400 ms |

The release names no standby link to this SDK, so its planned restarts are cold and lose packets (25 in `owner-restart`). Exempting every owner that names none would
let a broken server excuse itself. The exemption therefore also needs `--server-binary` or `--url`.

## Restore samples that ended early

- **The subscriber goes offline.** That ended the wait, and gave a short sample for a stream that had not come back. The wait now continues. When a switching client's
  own track waits for a classmate, that classmate's offline time is deducted; otherwise a 10 s outage of one student would be reported as another's switch.
- **A pause on a congested link.** "Congested" included the 15 s in which a node may probe for new capacity. A sample now ends only while the link lacks it.
- **The publisher goes offline.** Kept: it sends nothing, and has a sample of its own.

## Simulcast

| Option | Verdict |
| --- | --- |
| One stream per layer in the history | Rejected on paper. Every layer switch is then a gap, and the checks of gaps, restores and freezes would each need to join the layers again |
| Number the frames, and record a frame once one of its layers is complete | Built. All checks apply unchanged. Two are new: a switch needs a keyframe, and each layer comes through one node |

A subscriber may get two layers of one frame at a switch. The second is not a duplicate, so its keyframe flag moves to the next frame of that layer. Temporal layers
are not modeled, because a dropped frame would look like loss.

## The browser encoder model

Its constants come from libwebrtc's source and from one capture of a slide in Chromium. They were not fitted to a camera. It lacks encoding time, a bitrate that follows
feedback, audio levels and DTX.

## Do the checks catch real defects?

Besides the synthetic histories of the unit tests, two defects were put into a build.

| Defect | Run | Result |
| --- | --- | --- |
| The SDK sends the packet at which a track moves on both links | `owner-restart` | 46 violations; the listed ones are duplicates under check 8 |
| The owner confirms moderation without waiting for its standby | `tests/promises -faults standby-isolated`, two seeds of 70 s | 16 and 4 violations of `moderation` |
