# Ending a track whose offer was rejected

## Problem
Publishing and negotiating are separate. The SDKs unpublish a track whose offer the server rejects, such as one with only H.264. A client without an SDK may not, and others
then saw a track with no media and no reason.

## Options
1. **Unpublish in the batch after the rejection.** The publish may commit later than that, a client could not offer another codec, and the SDKs' own unpublish would fail with
   `track_not_found`.
2. **Unpublish every track that is not negotiated for some time.** It would end the tracks of a client that is reconnecting.
3. **Unpublish 3 s after a rejection, unless the track was negotiated or unpublished meanwhile.** Built. The event has the reason `track_rejected`, in a field that the release stores.

The rejection is not saved. If the room moves within those 3 s and the client does not offer the track again, it stays published.
