# The block cache took many times its size

**Found** while checking the fix of [bug-unbounded-checkpoint.md](bug-unbounded-checkpoint.md). Deleting 200,000 values of 10 KiB still took a node with a limit of 256 MiB
to 426 and 445 MiB. The Go heap stayed below 150 MiB, and the growth came when a checkpoint looked up the deleted keys.

**Cause.** Pebble allocates its blocks with `malloc`. glibc gives each thread an arena and reuses a freed block only there, and a goroutine moves between threads.

**Fix.** The process uses one arena. A C constructor sets that, before the Go runtime starts its threads.

| arenas | growth after 16 threads have each read 32 MiB through a cache of 32 MiB | a read that misses the cache, on 16 goroutines |
| --- | --- | --- |
| default | 371 MiB | 7.2 and 7.3 µs |
| 4 | 96 MiB | 8.7 and 10.7 µs |
| 2 | 49 MiB | 8.7 and 8.7 µs |
| 1 | 25 MiB | 9.3 and 10.4 µs |

**Cost.** The last column, from a shared and busy machine: concurrent reads from the page cache are about a quarter slower.

**Test.** `TestBlockCacheMemoryIsIndependentOfThreadCount`.
