# A truncated Pebble `OPTIONS` file kept a single node from starting

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** `pebble.Open` parses the previous options file, and fails on a partial line or name. The engine took that for a damaged store, although the file holds no data.

**Fix.** The engine presents the file as empty. In Pebble v2.1.7, `CheckCompatibility` uses only the log directories and the names of the comparer and the merger, which no release has changed.
Each opening writes a new file.

**Cost.** Pebble no longer notices a changed merger. The engine writes no merge operands.

**Test.** `TestDamagedOptionsFileDoesNotPreventOpening` failed before the fix.
