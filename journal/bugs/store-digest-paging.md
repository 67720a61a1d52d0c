# The digest of a large database depended on etcd's read buffer

Found by the independent tester of the store: with 2,100 rooms, 51 of 200 plain restarts logged `store databases differ`, and once an intact member was outvoted.

The scan read pages of 4,000 revisions and continued after the last one. etcd appends its buffered revisions to each result, and keeps a cached buffer after a commit
until the next write. The first page then ended with the newest revision, and the scan skipped everything between.

The scan now reads 4,096 intervals of revisions without a limit. Buffered revisions only repeat the end of an interval in order, which changes nothing. It costs
48 bytes of memory for each revision of one interval. The test is `TestSummaryDoesNotDependOnBuffersOrCompaction`.
