# After a rollback, a node with `zone` did not start

Found by the independent tester of operations. The previous release refuses the keys `zone` and `host`, and no page said so. The rollback steps now remove them first.
That release cannot be changed, and no test covers this sentence of the manual.
