# Features that were built but not released

This entry describes release 6de2e5db. The next release merged that work.

A queue service, online splits, tenants, key expiry and a new load control were built after c4ec086, and never passed CI. Commit 951f97ec has their last
files, without their individual commits. It is in the history through a merge that changes no file, so that a later release can port from it.

That work has none of the later fixes, and uses version numbers that now mean something else. Its `docs/known-issues.md` and its journal describe its own bugs.

Its bug entries, checks and expected failures were compared with the product:

| finding | state |
| --- | --- |
| `recover` beside an old copy, stale reads after a restore, `ErrEmpty` in outages | Fixed independently. |
| The history checker's repeated `Commit` | [Ported](bug-checker-dates-a-repeated-failure-wrongly.md). |
| No margin below the memory limit | Shared; see [memory-limit](memory-limit.md). |
| A router that finds a leader before its first map | Already fixed here. |
| Fewer dials per `Open` | Not ported. It changes the protocol, and some runs of [thousands of clients](bug-thousands-of-clients-on-few-cpus.md) still failed. |
| A leader's searches grow with its backlog | Not ported, as a matter of speed. It may contribute to the [fleet's decline under overload](fleet-time-breakdown.md). |
| All others | They concern code that the product lacks. |
