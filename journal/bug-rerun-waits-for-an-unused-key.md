# A rerun waited for a lock on a key that it did not use

**Found by** an independent tester (a model) of the transaction core.

**How it showed.** An `Update` read a queue's head and then the job that it named. In the rerun, the read of the head blocked for 20 s behind a prepared write of the previous job.

**Cause.** A holder's first read also fetched the keys that the previous attempt had read, in the same request.

**Fix.** The prefetch is deleted.

**Cost.** A holder that reads several keys one after another takes a round trip for each, as any other attempt does. `BatchGet` avoids that.

**Test.** `TestHolderReadsOnlyTheKeysOfItsCaller`. It replaces the two tests of the prefetch.
