# A damaged FORMAT file stopped a node at every start

**Suspected by** an independent tester (a model) of disk faults, from the code. The node reported `not a PrimaKV data directory` beside an intact store.

**Fix.** A directory with `store/wal` and `store/engine` whose `FORMAT` is missing or unparsable counts as version 1, so the upgrade rewrites the file.
The log and the engine check their own versions. A rebuild from the peers would have discarded an intact replica. Damage that leaves a valid, higher number is still refused as a newer version.

**Test.** `TestDamagedFormatFileIsRewritten`.
