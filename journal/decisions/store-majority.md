# Believing only a majority of members

One foreign, stale or corrupt member ended every session. Its reply is now a refusal like any other, and the hedger tries the next member.

- Excluding members by cluster id would miss a corrupt store id and a stale read. Trusting only the revision of a write would miss a diverged member.
- A member that contradicts earlier replies gets only reads. Retried writes would raise a rolled-back revision and hide the rollback.
- A member can also report a revision that is too high. A majority below it counts as a rollback only if a connection was opened since.
- The checksum precedes the fields. As a trailer, it could be confused with the last data bytes of a record from 7e82ea8.
- Epochs and webhook numbers repeat after a loss. Deleting restored rooms would lose their bans, so each generation adds its start time to room instances.
