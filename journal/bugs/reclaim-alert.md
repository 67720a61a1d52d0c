# A moderation after a standby's planned restart counted as a failover

Found by the independent tester of operations. The owner's last feed to the exiting standby fails, so the next moderation starts a new epoch, and `RsfuFailover` counted that claim.

The claim is needed whenever a feed's outcome is unknown. The room stays on its node, so the alert now ignores the reason `reclaim`.

Test: the healthy cluster in `deploy/monitoring/alerts_test.yaml`.
