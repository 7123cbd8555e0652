# Rolling upgrades

## Problem

Each release stopped all nodes and clients, and could not be undone. Three observations showed that mixed versions were also unsafe:

- A follower that applied a mutation with an unknown operation committed the transaction without the write. It ignored unknown
  fields, and dereferenced nil on an unknown command.
- The handshake compared one string, so `status` took a node of another release for a dead one, and advised `recover`.
- Opening a data directory raised its `FORMAT` at once.

## One version

One number covers the wire protocol, the logs and the directory. The cluster map has it, and each shard copies it into its own log, because
replicas reach one log index with different maps and binaries.

| finalization | result |
| --- | --- |
| Automatic once all nodes are new | Not built: it leaves no time for a rollback. |
| Check the reports, then raise the version | A node that is rolled back after its last report stops at the next metadata entry. With this variant, `TestRollbackAndJoinDuringFinalizationSeeNoNewFormat` fails that way. A rollback of several nodes would end a quorum. |
| **A pending version, which each node records in `FORMAT`, and then the raise** | Chosen. The rolled-back node keeps serving and only delays the raise. The command took 2.0 s on 3 nodes under load, and 2.6 s with a kill of the metadata leader and then of all nodes (one run each). |

A pending version is [cancelled](bug-pending-upgrade-cannot-be-cancelled.md) if that node keeps its binary.

A finalized cluster refuses old clients too. Serving them would keep the irreversible step away from applications, but every later feature
would need a rule per connection, and a client is a coordinator. So `finalize` refuses while an old client is connected.

Versions 1 to 3 name their version only in the text of their refusal, which the handshake parses. The metadata leader takes that result from
its own probes, so the status page needs no connection to each node.

## Unknown content

The generated decoders already keep unknown fields, so the check reads what they left. Hand-written methods cover the frequent messages, and
reflection all others. A test puts an unknown field or enum value at every position of the schema, so the two cannot drift apart.

| check, on a loaded 4-core share | time |
| --- | --- |
| a prewrite command with two mutations | 6 to 10 ns |
| a log record at a restart, by reflection | 1,576 ns |
| the same with a hand-written method | 151 ns |

`BenchmarkWrite` could not resolve the cost. Alternating runs took 8.3, 9.4, 14.7 and 13.2 µs without the follower's check, and 7.6, 12.6, 12.2 and
11.6 µs with it, with 16 allocations in both.

The whole node stops, as after a failed sync. Treating the replica as damaged would start a repair, whose copy has the same content.
A reserved number marks a retired field, so the `.proto` files remain the only list.

## Tests, and wrong guesses

The tag `nextversion` builds a version 5 that replicates each entry as one compressed command, and stops if it meets one below version 5.
It overrides methods of `hostedShard`, so the normal build has no hook.

- The first scenario without crashes used the open loop of the other scenarios: 200 txn/s on 16 lists, with abandoned locks and a timeout of 2 s.
  Transactions failed as overloaded or timed out. On that loaded machine, the same mix without any restart had a p99 of 161 ms, and of 493 ms at
  4a1791b. The scenario now uses closed loops without abandoned locks, and forbids any failure in the old and the new client. It passed
  8 seeds of 8. The scenario with crashes keeps the open loop, and had no violation in 8 seeds.
- A claim right after an acknowledged enqueue returned `ErrEmpty` in 4 runs of 8. A claim skips entries that are not free, so the worker now polls,
  and still requires that very job and exact counts.
- The branch of `status` for incompatible nodes was lost in a rewrite of the diagnosis, and a run beside real 4a1791b nodes advised
  `recover --lost` again. It now has a unit test, and `recover` itself refuses while such a node answers.

Directories of e702103, 2bce71a and 4a1791b were killed under load with 48 prepared locks: of one node, of three, and of three after that release's
`recover`. All opened with every acknowledged transaction. The single node of e702103 needs `recover`, which aborts its prepared transactions. The others kept their locks.
