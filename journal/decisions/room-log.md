# The room as an immutable value over a fenced log

## Problem
A batch must be decided before it commits and must leave no trace if the commit is refused. Its events must be replayable on any later owner.

## Options for the uncommitted state
1. **Apply and undo.** Every command needs an inverse, and an error in one is a half-applied change.
2. **Deep copy per batch.** 40 sessions with 32 outcomes each, for a batch that usually has one mute.
3. **Immutable values with shared structure.** An event copies two slices of pointers and the one participant that it changes. Committing is an
   assignment, and queued messages and SDK callers can share the data without locks. Chosen. The first two were not built.

## Decisions
- **A snapshot and a trim ride in an ordinary commit**, so there is one kind of fenced write and one way to resolve an unknown outcome.
- **Exceptions are stored as track indexes.** With ids, a room at its limits (100 sessions × 792 exceptions × 64 bytes) needs 5 MB, and etcd
  refuses requests above 1.5 MiB. The room would have been unable to commit forever.
- **A refused join is committed**, like a rejected request. Otherwise a duplicate of the join on another socket could succeed after the client was told "no".
- **An expired token is passed to the owner.** A join can commit, lose its reply and be retried after the expiry. Refusing that at the socket
  would report a final refusal of a join that took effect.
- **A resume for an unknown session needs no commit.** The hello carries the client's highest epoch. A node that knows only a lower one first
  reads the owner record, so a stale owner never answers `session_not_found`.
- **A transport's id is the generation of the hello that created it.** Every resume carries a first offer and names the transport that it would
  rather keep. A network switch, a takeover and a rebuild are then one mechanism, and negotiation messages need no transport id.

## Wrong guesses
- The replay began at the higher of the resume's sequence and the last ping's, to save a few events. The client's state was right, but the
  checker saw a gap on the wire (sequence 40 after 35) in the first 32-core run, and the protocol document promised otherwise. It now starts at the resume's sequence.
- The SDK traced a whole batch of received messages before their effects. An answer then appeared before the welcome that put its transport in use,
  and the first demo run reported 157 violations that were not real.
