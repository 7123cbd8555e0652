# Confining a damaged table to its replica

## Problem

With 3 nodes, 4 shards, 1.2 million keys and `--memory-limit 256MiB`, one flipped bit per node, each in another shard,
destroyed a cluster of e702103. Any checksum error moved the node's whole store aside, although every key had two intact
copies. Nothing read cold tables, so `status` said healthy until a backup did.

## How a failed read reaches the replica

| option | verdict |
| --- | --- |
| Return errors from the engine. | About every function of `mvcc` and `shard` would gain a result that it can only pass on: a half-applied entry leaves nothing to continue with. Not built. |
| Return "not found" and set a flag on the space. | Every reply and checkpoint must check the flag first, and a missed check is a wrong answer. Not built. |
| Panic with a typed error, and recover where the replica calls its state machine (**kept**). | A missed entry point crashes the process, which is safe. The entry points are `guardedMachine`, `MachineLoop`, the checkpoint, the snapshot reader and the checksum request. |

An interrupted reader must close its iterators with `defer`. `mvcc.Open` did not, and a repaired node then kept all of its obsolete tables.

## What a damaged replica does

| option | verdict |
| --- | --- |
| Remove it and add a learner, as after a lost disk. | It discards a good log and vote, and needs both other replicas meanwhile. Not built. |
| Stop applying, and never campaign. | If its log is the longest and one peer is down, it refuses its vote to the only intact replica. Raft also refuses to campaign with an unapplied configuration change. Not built. |
| Apply entries to a closed state machine, and take no checkpoint (**kept**). | Raft sees an ordinary member, so no election rule changes. As a leader it only passes on its log and the leadership. |

Log records name their space, and a snapshot goes to a new space. Copying the entries above the snapshot could mean a gigabyte, so
the new checkpoint names the old space as `log_space` instead. The snapshot must lie at or above the replica's own checkpoint. It then
is, to a restart, an ordinary checkpoint.

Damage is not persisted. Every read is verified, so a restarted replica can give no wrong answer, and the scrub starts at once.

The only replica of a shard ignores the scrub's findings, which would turn one unreadable block into an outage. After a failed
read it restarts from its checkpoint. The file `ONLY_COPY` keeps such a store in place even if Pebble cannot open it.

## Small tables

A store has one table for the flush count, two for the node's identity and tombstones, and one for each replica's ID, term and
vote. They hold few bytes, but many of the files, and no peer can replace them. A copy in a file would lag behind Pebble's own
flushes, so each batch writes these keys twice, under prefixes that fall into different tables.

## What I had wrong about Pebble

- **A failing compaction stalls all writes.** Pebble avoids the spans of a failed compaction, but not in level 0, and extends each
  level 0 compaction over neighbouring files. With one damaged file there, a test that wrote to another space hung at 40 sublevels. A repair
  needs writes, so that is a deadlock. The engine now applies that stall itself, and lifts it while a space is damaged.
- **An excision cancels flushes.** `DropSpace` excises, because a compaction would read the damaged table under a range deletion. Pebble hides a
  cancelled compaction from `BackgroundError`, but not a cancelled flush, which stopped rebuilding nodes.
- **Iterating does not verify a table.** It skips the filter, which the next `Get` reads. The small tables are therefore verified whole when the engine opens.

## Checks

- `go test ./e2e -run FlippedBitOnEveryNode -damage-keys 1200000 -damage-memory-limit 256MiB` is the case above. It passed in 16 s, load included.
  With 300,000 keys, a repair ended 0.3 and 0.6 s after the damage was found.
- A flipped bit in every third byte of a table, footer included, was found by the scrub and affected no other space.
- The simulator damages tables in an eighth of its runs. In a trial of 1,000 seeds, 422 did, and 2 did not recover. Both also
  rolled back another node's disk: see `bug-damage-beside-lost-disk.md`.

## What remains

- A damaged leader sends no snapshot, so it needs one peer that can catch up from its log. If that peer had restarted, it at first waited for a commit
  that could not happen. Making the leader step down did not help, because its log is the longest and it won again. Since 8443103, it needs no commit.
- Replicas that are all damaged combine their readable parts, within the limits in `bug-damage-beside-lost-disk.md`.
- For the compactions and the log of a replica that cannot be repaired, see `bug-damaged-table-stops-compactions.md` and `bug-damaged-replica-pins-log.md`.
- The scrub reads through the page cache, so it does not see damage beneath a cached page.
