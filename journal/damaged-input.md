# Damaged IDs, omitted read tokens and unfinished restores

Each of these gave a wrong answer on e702103 with default settings.

## Transaction IDs

**Problem.** `primakv abort` with a committed transaction's ID, less its last four characters, printed "aborted". The shortened
primary key hashed to another shard, which had no record and wrote a rollback marker. `ErrWrongPrimary` helps only where the
damaged key lies on a participant.

| option | result |
| --- | --- |
| ask every shard for the start timestamp | 128 requests per call, fails while any shard is down, and misses a damaged timestamp |
| always require a record | breaks `Abort` after a lost `Commit`, whose purpose is to fence a prewrite that has not arrived |
| a CRC-32 in the text form | chosen: 5 or 6 more characters, and no request |

An ID of the earlier form can be stored by a program, so it is accepted where its primary record exists, at the cost of one
`GetStatus`. It keeps that form when it is printed again: adding a checksum would certify a damaged ID. `PreparedTxn` already
had a checksum. Read tokens and cursors got one. Their earlier forms are refused, since a snapshot lasts only 10 s.

The test tries every truncation and every edit of one character. Its first run found that a leading zero in the timestamp
was accepted. That was harmless, and is now refused too.

## Isolation in the gateway

A stateless gateway cannot know whether a transaction has read, so `Commit` must say so. Putting a "has read" bit in the returned
`txn` fails for callers that keep the ID from `Begin`. Omitting only some tokens remains undetectable for the same reason.

A `Commit` with a stale token and no mutation skipped validation, as a read-only transaction of the Go client does. The first fix
only enabled the validation, and its test still got `COMMITTED`: the commit timestamp came from the primary's shard, lay below the
other transaction's write, and so was valid. Such a commit now takes its timestamp from the oracle.

## Unfinished restores

| option | result |
| --- | --- |
| the client reads the marker key in `Open` | misses clients and gateways that are already connected |
| a marker on each shard, checked by each read and prewrite | atomic with the data, but adds a versioned lookup to every request of every cluster |
| a flag in the metadata group that the restore sets and clears | costs nothing per transaction, but a paused run or a delayed request can set it after a rerun has finished |
| the metadata group keeps a copy of "the marker exists", with the timestamp of the read that found it | chosen |

The oracle refuses timestamps while the copy is set, so no snapshot can contain a part of the data. The highest timestamp wins, which
makes the request safe to delay and repeat, and the marker key remains the only fence. The marker is deleted before the copy is
cleared. In the other order, a crash in between would let a rerun overwrite the applications' writes.
