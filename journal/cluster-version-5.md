# Cluster version 5

## Problem

c4ec086 promises upgrades without an outage, and a rollback until the finalization. Several fixes store new fields, at which that release stops.

## Choice

All stored changes belong to one version. `internal/wire/testdata/stored_schema.txt` lists them. At version 4, a new binary stores none, so those fixes wait for `upgrade finalize`.

Fields that are only sent, and that c4ec086 ignores, are not gated: the evidence of a leader's rollback, the hints of the wait queue, and some details of reports and tokens. Gating them
would have delayed fixes for lost data until the finalization. An old leader does refuse new fields of requests that it may log, so `recover` [omits them or refuses to start](bug-recover-fails-on-the-previous-release.md).

## Test

`TestRollingUpgrade` builds c4ec086 from the Git history, and runs an upgrade, a rollback, a second upgrade and the finalization under load, with and without crashes.
Its first runs failed with `no job is due`, which is a bug of the old nodes, so it tolerates that answer while one may run.

An independent tester (a model) opened directories of e702103, 2bce71a, 4a1791b and c4ec086 with the new binary: 12 of 12 were whole.
