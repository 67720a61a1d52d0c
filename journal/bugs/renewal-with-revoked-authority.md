# The documented renewal used a revoked authority

**Found by** the independent tester of the operator's tools.

**Symptom.** After a replacement of the authority, the documented renewal installed certificates of the old one. `rsfu store-status` failed on every host, and a restarted node reached no member.

**Cause.** The replacement writes to `new-secrets`, and the renewal reads `rsfu-secrets/ca`. No step retired the latter.

**Options.** Using `new-secrets` from then on would give added nodes another cluster key.

**Fix.** A fifth step moves the new authority and hosts into `rsfu-secrets`, and deletes the rest.

**Cost.** None.

**Test.** Only the manual changed, so there is no regression test. The steps were run on three hosts, followed by a renewal, a restart and an added node.

The same tester found four untrue statements, which are corrected: `rsfu keygen` needs a host name, a value that is checked after parsing gets no line number,
sessions in a restored backup do get a `participant.left`, and finalization ends rollback only to a release that reads only format 1.
