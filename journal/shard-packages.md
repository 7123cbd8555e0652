# Splitting package shard

## Problem

`shard` had 7,100 lines in one namespace. `leader` had 209 methods in 39 files and embedded `Shard`, which had 89. The
rule that replicated state depends on the log alone was only a comment: `storeDecision` tested `s.leader != nil` three
times, and called the admissions, the wait queue, the watches and the lock waiters between its own writes. Every test
of a watch or a TTL needed a leader and a follower.

## Result

| package | lines | owns | sees of the leader |
| --- | --- | --- | --- |
| `state` | 850 | records, versions, watermarks, seal, skipped commands, checkpoints | nothing; `Apply` returns `Events` |
| `locktable` | 839 | prepared transactions, their indexes and their memory | an opaque type parameter |
| `watch` | 807 | sessions, ranges, offers | the interface `Source`, with 8 methods |
| `resolver` | 160 | TTLs, idle times, the meaning of a primary's answer | nothing; it returns requests |
| `shard` | 5,033 | request handlers, lease, proposals, admission | |

`leader` still has 180 methods, and `Shard` 43. Admission and the waiters' memory were not split, because one load
control is to replace them.

## Decisions

The rejected options were judged by reading, not built.

**The leader's state of a transaction** holds parked requests, whose type `locktable` cannot import. A map in the leader
would add a lookup and an allocation per transaction, and an interface field an allocation. With the type parameter
`Txn[A]`, a transaction stays one object of 872 bytes. That size is also its charge in the budget for locks, so admission
did not move. The price: `State` is generic too, and followers still carry fields that they never use.

**Events are a struct per command, not a list per entry.** The leader dispatches the waiters of a lock before the next
command of the same entry, which may take that lock again. A list per entry would have changed that order. An observer
interface would have kept the calls from the state into the leader. The consumer is `observeDecision`, which is a plain
sequence of calls, because their order matters.

**`resolver` returns requests, but `watch` has an interface.** A resolution is one question and one answer. A watch pulls
data during its own searches and timers: reservations, intents, locks and preloads. Returning each of those as an effect
would turn every search into a state machine. `watchSource` therefore wraps the leader, and the tests of `watch` use a fake.

**Parked requests are in one array, indexed by `waitReason`.** `StopLeading` and the waiters' memory each had their own
list of the same queues, so a new queue could be missing from either. Both now use `iterateWaiterLists`. This is the
only change of behaviour: a leader that steps down sends the same `NOT_LEADER` answers in another order.

`State.Store` and `State.Locks` return mutable objects, because reads fill caches and a leader releases locks early.
That only `Apply` writes versions is thus still a convention.

## Verification

The simulator hashes every message with its time. For each of the four extractions, seeds 0 to 39 had the same hashes
before and after. A first comparison differed in 36 of 60 seeds, only because its two builds had different base commits.

`BenchmarkWrite` is a prewrite and a commit on a leader and a follower.

| | before | after |
| --- | --- | --- |
| allocations and bytes per transaction, 4,096 keys | 15; 1,807 | 15; 1,807 |
| instructions per transaction, 4,096 keys | 32,647 | 33,178 |
| µs per transaction, a million keys, after `locktable` and `state` | 10.8, 10.9, 12.0 | 10.9, 11.7, 12.3 |

The times come from a loaded machine and resolve nothing: with `locktable` alone they were 12.1, 12.2 and 13.5. The
instructions are the difference of two Cachegrind runs, of 96,000 and 32,000 transactions, without garbage collection.
They rose by 1.6%, nearly all of it in these packages: the second `switch` over a command, the copy of `Events`,
and small additional calls around the generic table.
