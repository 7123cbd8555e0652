# `local` exited with 1 for a memory limit below the minimum

- Found by an independent tester (a model), as a lead. `local --memory-limit 1MiB` also left a cluster directory behind.
- Cause: only the node processes checked the limit.
- Fix: `local` applies the server's check before it creates anything, and exits with 2.
- Test: a case of `TestInvalidInputIsAUsageError`, which failed with `expected: 2, actual: 1`.
