# One full disk and one restart stopped most shards

**Found by** an independent tester (a model) of storage.

**How it showed.** Node 1 had under 16 MiB. After a restart of node 2, most shards committed nothing, although all nodes ran.

**Cause.** A follower without space dropped appends whenever the other nodes were reachable and had space. The restarted replica could rejoin only by an entry that needed that follower.

**Fix.** Only a learner refuses entries. The leader demotes a voter without space, or hands over first if its own disk is the full one. Until the demotion, that disk limits the shard's prewrites.
See [the decision](exhausted-voters.md).

**What failed.** The first fix left out the metadata group, which never refuses entries. On real processes the full node then blocked in a sync as one of its two voters, and no write committed.

**Tests.** `TestRestartBesideAnExhaustedDiskResumesCommits`, `TestExhaustedVoterAcceptsTheEntriesThatPromoteAnother` and `TestRestartBesideANodeThatIsBlockedOnItsFullDisk`.

**Cost.** Writes are refused between the exhaustion and the demotion. Afterward a group of three needs both other nodes, also for reads.

**A later rerun** of the tester's scenario failed in 3 of 4 runs, because [the node had no ballast yet](bug-first-second-has-no-ballast.md).
