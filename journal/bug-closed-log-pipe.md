# A node died when the reader of its log had exited

**Found by** an independent tester (a model) who followed bug reports of similar stores.

**How it showed.** After one node failed, the survivors logged their elections and ended with SIGPIPE.

**Cause.** The Go runtime ends a process at EPIPE on standard error unless it ignores the signal.

**Fix.** `server` and `local` ignore SIGPIPE.

**Test.** `TestNodeServesWithoutAReaderOfItsLog`, subtest "broken".
