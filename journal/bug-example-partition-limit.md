# The example workers crashed above 1,024 partitions

**Found by** an independent tester (a model) of the clients.

**How it showed.** Both exited with `resource_exhausted` for a tenant with 1,025 partitions.

**Cause.** `Wait` allowed 1,024 watches, and `jobqueue` 10,000 partitions.

**Fix.** `Wait` allows 10,000 watches. Its memory budget already counts each.

**Test.** `TestExampleWorkersServeTheHighestPartitionCount`.
