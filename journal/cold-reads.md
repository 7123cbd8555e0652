# Reads and scans beyond the cache

## Problem

All reads had been timed on data that fits the cache. With 14 million random keys of 100 bytes, one caller scanned
313,000 keys/s while the servers used one core of 12, and 64 callers that each asked for 100 keys got 171,000 keys/s from 11 cores.

One run per figure, from a throwaway generator, with the files in the operating system's cache.

## Causes and changes

| cause | change | keys/s before, after |
| --- | --- | --- |
| A preload discarded its results, so the loop read each key from Pebble again. | It caches them, unless a checkpoint has begun since it was planned. | batches of 100: 397,000, 545,000; single keys: 153,000, 169,000 |
| A scan of 100 keys asked each of 16 shards for 32, and each shard loaded 16 and then 64. | A shard is asked for its share plus three standard deviations, and loads what it is asked for. The two were measured together. | 171,000, 249,000 |
| A long scan fetched one shard's page at a time. | It also fetches for each shard that has less than half a page left. | 313,000, 328,000 |
| The reader of a frame ran each idle loop itself, one after the other. | A long batch suspends that for 32 times its duration, instead of 5 ms. | 328,000, 895,000 |
| The merge missed the cache on each key. | It loads 32 keys of a page at once. | 895,000, 1,302,000 |

I expected the third change alone to give most of the gain. It gave 5%, and the next one was not measured without it. The last two
runs had 12 million keys. The longer pause changed `claim` by +2% with 900 workers, +1% with one and +5% on Zipf, all near the noise.

## Together

The suite `cold` of `benchmarks/operations`, in turn on an otherwise idle machine. Its batches read adjacent keys. One caller's p50:

| | ffa3f11 | c104274 |
| --- | --- | --- |
| batch of 100, ms | 1.28, 1.16, 1.34 | 1.23, 1.04, 1.20 |
| batch of 1,000, ms | 4.14, 3.69, 4.23 | 3.32, 3.13, 3.36 |
| scan of 100, ms | 2.00, 1.90, 2.11 | 1.34, 1.30, 1.41 |
| scan of 1,000, ms | 8.88, 8.03, 9.00 | 3.08, 2.68, 2.96 |
| scan of 1 million, s | 3.31, 1.80, 3.59 | 1.19, 1.41, 1.16 |

## Why a preloaded state is current

A key was uncached when the preload was planned, so no checkpoint in progress held it. Only a later checkpoint can change its record in
the engine, apart from purging an expired tombstone. If none has begun, the preloaded record is what the loop would read now. A write in
between is still in the cache, and the preload skips cached keys. `TestPreloadDoesNotHideALaterWrite` fails without the check.

## What remains

- A cold scan still blocks its loop, costs 2.6 µs per key, and replaces the cached items. It could bypass the cache. [cold-scans.md](cold-scans.md) continues this.
- A scan of keys with many different hash tags drains its shards at different times, and gains less.
