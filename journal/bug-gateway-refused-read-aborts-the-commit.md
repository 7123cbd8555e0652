# A refused gateway `Read` made every commit of its transaction abort

**Found by** an independent tester (a model) of the gateway.

**Symptom.** A gRPC `Read` got `resource_exhausted`. The caller read the keys in two halves and sent both tokens, and each attempt aborted.

**Cause.** The token was registered before the response's size was checked, so the registry had a token that the caller never got. Above 64 KiB of tokens, the leader cannot supply it.
A holder of contended keys had the same mistake: it registers in parallel with its read, also one that is then refused.

**Fix.** The response is complete and checked before the registration. A holder registers early only if no values could exceed a limit.

**Test.** `TestRefusedReadDoesNotAbortTheCommit` failed before, and covers both paths.

**Cost.** A holder that reads more than 3 keys at once over gRPC, or 9 over JSON, waits for the registration after the read: one more replication round in its turn. Not benchmarked.
