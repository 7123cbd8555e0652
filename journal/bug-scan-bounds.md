# `Scan` kept the caller's bounds

- Found by an independent tester (a model) of the clients: iterators that were created from one key buffer returned another tenant's data.
- Cause: the bounds were copied when the loop started, not at the call.
- Fix: `Txn.Scan` copies them at the call. A review of the other public methods found no further case.
- Test: `TestMethodsCopyTheirArguments`.
