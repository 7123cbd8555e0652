# A table that was truncated while open stopped the node

- Found by an independent tester (a model) of the storage. In 4 of 4 runs, the node exited with `engine DIRECTORY: EOF`. A restart recovered all data.
- Cause: a read past the new end returned `io.EOF`, which is neither `pebble.ErrCorruption` nor EIO, so the engine treated it as a failure of the whole disk.
- Fix: `readableTable.ReadAt`, through which reads and compactions pass, returns `pebble.ErrCorruption` for it. The replica is then repaired like one with a checksum mismatch.
- Test: `TestTruncationOfAnOpenTableIsDamageOfItsSpace` failed before the fix. The tester's script passes in 3 of 3 runs.
