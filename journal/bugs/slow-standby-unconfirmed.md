# A standby that answered in 350 ms made every moderation unconfirmed

Found by the independent tester of operations. Two bans caused 66 claims, and each ended with 503 after 15 s.

The owner claims the room again if its standby has not installed a moderation within 300 ms. It then named the same standby, and waited for it again under the new epoch.

A standby whose first feed of an epoch includes the moderation's event cannot bypass it, so the owner no longer waits for it. The exchange of owner records still waits for its
table of the earlier epoch. Comparing batch indexes would not do, because a repeated command gets the room's current index. Each moderation still costs such a room one claim.

Test: `TestSlowStandbyDelaysNoModerationThatItsFirstFeedIncludes`.
