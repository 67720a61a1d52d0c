# Intact store members counted as copies after a rollback to 7e82ea8

Found by the independent tester of operations: after an upgrade, a replacement at a new address and a rollback, two intact members could not restore a quorum.

That release compares the change time of the file `seal` with a field of the manifest. Each rewrite of the manifest truncated the file and dropped the field.
A member now creates the file only if it is missing, records its change time, and keeps the field. This costs nothing, and does not repair a manifest that a57428b
has rewritten. The test is `TestManifestKeepsTheChangeTimeOfItsSeal`.
