# A name that was added to `--members` counted as a member

**Found by** the independent tester of the operator's tools, by reading.

**Symptom.** The manual says that the set of names is fixed. After a fourth name was added to every member's flag, a fourth member joined. Worse, its answer stood in for that of an absent member in the restart rule.

**Cause.** The leader, and a member that polls its peers, compared names with their own flag.

**Fix.** Both compare them with the manifest and etcd's membership. An empty member has only its flag, and saves it when it joins, so it sends those names and the leader refuses an unknown one.

**Cost.** The join request has a new field, which a57428b ignores. An emptied member whose flag has a surplus name waits until that is removed.

**Test.** `TestNameThatIsAddedToTheFlagIsNoMember`.
