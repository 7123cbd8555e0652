# The cost of applying a command

Problem: the first profile of `claim` showed 300 µs of server CPU per transaction, against an estimate
of 80-150 µs from unit costs. Applying commands was 38% of it, and single pointer dereferences stood
out: reading one field of a prepared transaction took 3.7% of all CPU.

## Wrong guess: cross-core traffic

Nodes with `GOMAXPROCS=1` and one loop cost 327 µs per transaction, the same as with 6 CPUs (321). A
pointer-chasing loop then gave the cause. On this hardware (shared AMD EPYC guests):

| working set | per dependent load, 4 KiB pages | huge pages |
| --- | ---: | ---: |
| 512 KiB | 5-18 ns | 5-16 ns |
| 4 MiB | 165-191 ns | 155-189 ns |
| 256 MiB | 224-375 ns | 195-249 ns |

The third-level cache is shared with other guests and holds nothing of ours. A first touch of a page
costs 2-15 µs. So the unit of cost is the dependent cache miss, about 250 ns.

## Changes

End to end: `claim` uniform, 512 workers, servers on 6 CPUs and the client on 2, 8 s, alternately.
Microbenchmark: `BenchmarkWrite` in `internal/shard`, one key's prewrite and commit on a leader and a
follower, the three variants at once on a busy machine.

| change | server µs per transaction, 3 runs | microbenchmark µs, 3 runs |
| --- | --- | --- |
| before | 382, 434, 382 | 8.6, 7.7, 8.7 |
| prefetch: take each step of 32 commands' lookups together | 315, 374, 338 | 6.0, 4.3, 6.0 |
| followers apply in bursts of 128 KiB or 80 ms | 301, 348, 298 | not exercised |
| before the next change, on a later base | 265, 217, 259 | 6.0, 4.3, 6.0 |
| intrusive lock tables, commands encoded on admission, reused responses | 278, 316, 290 | 5.8, 3.2, 3.2 |

Go has no prefetch instruction, but independent loads in a tight loop overlap just as well.

The last row is contradictory. The microbenchmark improved and allocations fell from 28 to 22, but all
three end-to-end runs were worse. In those runs the client's unchanged code also cost 82-93 µs
against 71-83, so the host was noisier, which explains part of the difference only. It was kept on
the evidence of the microbenchmark, and no end-to-end gain is claimed for it.

The generated pooled messages were not used: `ResetVT` keeps byte slices that alias old frames, which
a later safe decode would append to. [cache-misses.md](cache-misses.md) continues with a decoder of our own.
