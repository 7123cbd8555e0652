# Parsers rounded the command line's timestamps after several recoveries

**Found by** a reader of the code (a model), as a lead.

**Cause.** Each recovery of the metadata group skips 2^50 timestamps, so they exceed 2^53 after eight. `commit_ts` and `snapshot_ts` were JSON numbers, which
JavaScript rounds there. The gateway and `primakv status` print 64-bit integers as strings, and the status page has timestamps only within IDs.

**Fix.** Both fields are strings from 2^53 on. Lower values stay numbers, so that existing scripts keep working.

**Test.** `TestJSONTimestampsSurviveAFloatParser` in `cmd/primakv` failed with `expected: "string 9007199254740993", actual: "float64 9.007199254740992e+15"`.
