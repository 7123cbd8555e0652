# The command line and the local cluster

## Keys and values in output

Keys and values are arbitrary bytes, and a terminal executes some byte sequences. `get` into a pipe or file
writes the exact bytes. Every other text output quotes what is not printable, in the syntax that `txn` reads;
a property test checks the round trip. JSON cannot hold invalid UTF-8, and `encoding/json` would replace it
with U+FFFD, so such data goes into `key_base64` or `value_base64`. `strconv.Unquote` makes the same
replacement, so `txn` refuses raw invalid bytes inside quotes.

`put KEY` reads its value from standard input. The first version stored empty input, so `put key $UNSET` in
a script erased the value. Empty input is now a usage error.

## Exit code of `status`

A non-zero code for any problem would make a health check fail during each rolling restart. The code is 4
only if a shard or the metadata group has no leader. `--json` has `ready` for the strict check.

## Nodes that do not outlive `local`

The options were a pipe that each node watches, and Linux's parent-death signal. The pipe is portable, but
needs a server flag and cannot end a paused node. `localcluster` uses the signal. Linux sends it when the
forking thread ends, so each child keeps a locked thread. On other systems, `kill -9` of `local` leaves the
nodes running.

## Measurements

On a 32-CPU machine that ran other work at the same time, one run each:

| case | result |
| --- | --- |
| `local --nodes 384 --shards 128`: ready when new, ready when resumed, stop | 3.4 s, 1.9 s, 0.9 s |
| the same cluster idle, `GOMAXPROCS=2` per node | 3.4 cores (2.1 in the kernel), 9.5 GiB summed RSS, 175-217 voluntary context switches per second in 3 sampled nodes |
| `demo` at 4,000 txn/s | 12.0 s, no failed transaction, slowest 105 ms |
| `demo` on 2 CPUs at 1,000 txn/s | 12.4 s, no failed transaction, slowest 125 ms |

## Wrong guesses

- Node IDs were assumed to follow the order of `--endpoints`. They follow the order of the addresses, so with
  free ports `node-1/` held node 3, and a test drained one node and stopped another. Free ports are now sorted.
- The command line had its own 3 s connection timeout. It would have expired before the client's 5 s one, whose
  error names the cause, such as a refused certificate, so it was removed.
