# A gateway `Commit` behind the lock of an add blocked unrelated calls

**Found by** an independent tester (a model) of the gateway.

**How it showed.** A prepared transaction had added to a counter, and 40 callers put that counter in commits of 1 MB. 5 of 26 calls on other keys took over 2 s or got `unavailable`.

**Cause.** The gate asks the leaders for the locks that a large call would wait for. They left out the locks of adds for every written key, but only another add passes them. The blocked commits counted as checked, and held all memory for requests.

**Fix.** The gateway lists only added keys in that way. For a put or delete it asks for every lock, as for a read. The wire format is unchanged.

**Test.** `TestPutsBehindTheLockOfAnAddDelayNoOtherCommit` failed with `deadline_exceeded`.
