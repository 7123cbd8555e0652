# Features that were built but not released

A queue service, online splits, tenants, key expiry and a new load control were built after c4ec086, and never passed CI. Commit 951f97ec has their last
files, without their individual commits. It is in the history through a merge that changes no file, so that a later release can port from it.

That work has none of the later fixes, and uses version numbers that now mean something else. Its `docs/known-issues.md` and its journal describe its own bugs.
